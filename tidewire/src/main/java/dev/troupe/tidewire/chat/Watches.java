package dev.troupe.tidewire.chat;

import dev.troupe.process.Pid;
import dev.troupe.state.Subscription;
import java.util.HashMap;
import java.util.Map;

/** The users whose presence one session watches. Its subscriptions end when the session does. */
final class Watches {
  /** {@code watch} tells the news of this watch from that of an earlier one of the same user. */
  record Changed(String user, int watch, int difference) implements SessionMessage {}

  private record Watch(int number, Subscription subscription, int sessions) {}

  private final Chat chat;
  private final Map<String, Watch> watches = HashMap.newHashMap(1);
  private int made;

  Watches(Chat chat) {
    this.chat = chat;
  }

  void add(Pid<SessionMessage> session, String user, Client client) throws Exception {
    boolean isRenewal = watches.containsKey(user);
    remove(user);
    if (Chat.isName(user) && watches.size() < Chat.MAX_WATCHED) {
      boolean hasRoom = isRenewal || chat.watchBudget().hasRoom(watches.size());
      if (!hasRoom || !subscribe(session, user)) {
        client.onNotice(new Notice.WatchRefused(user));
      }
    }
  }

  /** Returns false if the node has no subscription left. */
  private boolean subscribe(Pid<SessionMessage> session, String user) {
    int number = ++made;
    Subscription subscription;
    try {
      subscription =
          chat.presenceOf(user)
              .subscribe(
                  session,
                  news -> new Changed(user, number, news.joined().size() - news.left().size()));
    } catch (IllegalStateException _) {
      return false;
    }
    chat.watchBudget().countUntil(subscription.ended());
    watches.put(user, new Watch(number, subscription, 0));
    return true;
  }

  void remove(String user) {
    Watch watch = watches.remove(user);
    if (watch != null) {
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
