package dev.troupe.tidewire.chat.session;

import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.state.Subscription;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Client;
import dev.troupe.tidewire.chat.Naming;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.SessionMessage;
import dev.troupe.tidewire.chat.room.Verdicts;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The users whose presence one session watches. Its subscriptions end when the session does. */
public final class Watches {
  /** {@code watch} tells the news of this watch from that of an earlier one of the same user. */
  public record Changed(String user, int watch, int difference)
      implements SessionMessage.Internal {}

  /** It has no subscription while the hook is being asked. */
  private record Watch(int number, @Nullable Subscription subscription, int sessions) {}

  private final ChatParts chat;
  private final Map<String, Watch> watches = HashMap.newHashMap(1);
  private int made;
  private int subscribed;

  Watches(ChatParts chat) {
    this.chat = chat;
  }

  void add(Context<SessionMessage> self, String user, Client client) {
    boolean isRenewal = watches.get(user) instanceof Watch old && old.subscription() != null;
    remove(user);
    if (Naming.isName(user) && watches.size() < Chat.MAX_WATCHED) {
      var asked = new Watch(++made, null, 0);
      watches.put(user, asked);
      self.onComplete(
          Verdicts.inTime(() -> chat.hooks().mayWatch(client.user(), user)),
          allowed -> {
            if (!watches.remove(user, asked)) {
              return;
            }
            boolean hasRoom = isRenewal || chat.watchBudget().hasRoom(subscribed);
            if (!allowed) {
              client.onNotice(new Notice.WatchRefused(user, Refusal.FORBIDDEN));
            } else if (!hasRoom || !subscribe(self.pid(), user)) {
              client.onNotice(new Notice.WatchRefused(user));
            }
          },
          _ -> {
            if (watches.remove(user, asked)) {
              client.onNotice(new Notice.WatchRefused(user, Refusal.UNAVAILABLE));
            }
          });
    }
  }

  /** Returns false if the node has no subscription left. */
  private boolean subscribe(Pid<SessionMessage> session, String user) {
    int number = ++made;
    Subscription subscription;
    try {
      subscription =
          chat.witnesses()
              .presenceOf(user)
              .subscribe(
                  session,
                  news -> new Changed(user, number, news.joined().size() - news.left().size()));
    } catch (IllegalStateException _) {
      return false;
    }
    chat.watchBudget().countUntil(subscription.ended());
    watches.put(user, new Watch(number, subscription, 0));
    subscribed++;
    return true;
  }

  void remove(String user) {
    Watch watch = watches.remove(user);
    if (watch != null && watch.subscription() != null) {
      subscribed--;
      watch.subscription().close();
    }
  }

  void report(Changed changed, Client client) throws Exception {
    Watch watch = watches.get(changed.user());
    if (watch != null && watch.number() == changed.watch()) {
      int sessions = watch.sessions() + changed.difference();
      watches.put(changed.user(), new Watch(watch.number(), watch.subscription(), sessions));
      client.onNotice(new Notice.Online(changed.user(), sessions));
    }
  }
}
