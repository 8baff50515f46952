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
  public sealed interface News extends SessionMessage.Internal {
    String user();

    int watch();
  }

  record Changed(String user, int watch, int difference) implements News {}

  /** Its place in the {@link WatchBudget} has gone to a user who had fewer. */
  record Displaced(String user, int watch) implements News {}

  /** While the hook is being asked, it has the place of the watch that it renews, or none. */
  private record Watch(int number, @Nullable Place place, int sessions) {}

  private record Place(Pid<SessionMessage> session, Displaced news, Subscription subscription)
      implements WatchBudget.Holder {
    @Override
    public void onDisplaced() {
      subscription.close();
      session.send(news);
    }
  }

  private final ChatParts chat;
  private final Map<String, Watch> watches = HashMap.newHashMap(1);
  private int made;

  Watches(ChatParts chat) {
    this.chat = chat;
  }

  void add(Context<SessionMessage> self, String user, Client client) {
    Watch earlier = watches.get(user);
    if (Naming.isName(user) && (earlier != null || watches.size() < Chat.MAX_WATCHED)) {
      var asked = new Watch(++made, earlier == null ? null : earlier.place(), 0);
      watches.put(user, asked);
      self.onComplete(
          Verdicts.inTime(() -> chat.hooks().mayWatch(client.user(), user)),
          allowed -> {
            if (!asked.equals(watches.get(user))) {
              return;
            }
            if (!allowed) {
              refuse(user, Refusal.FORBIDDEN, client);
            } else if (!subscribe(self.pid(), client.user(), user, asked.place())) {
              remove(user);
              client.onNotice(new Notice.WatchRefused(user));
            }
          },
          _ -> {
            if (asked.equals(watches.get(user))) {
              refuse(user, Refusal.UNAVAILABLE, client);
            }
          });
    }
  }

  void remove(String user) {
    if (watches.remove(user) instanceof Watch watch && watch.place() instanceof Place place) {
      place.subscription().close();
    }
  }

  void report(News news, Client client) throws Exception {
    Watch watch = watches.get(news.user());
    if (watch == null || watch.number() != news.watch()) {
      return;
    }
    switch (news) {
      case Changed changed -> {
        int sessions = watch.sessions() + changed.difference();
        watches.put(news.user(), new Watch(watch.number(), watch.place(), sessions));
        client.onNotice(new Notice.Online(news.user(), sessions));
      }
      case Displaced _ -> {
        remove(news.user());
        client.onNotice(new Notice.WatchRefused(news.user()));
      }
    }
  }

  private void refuse(String user, Refusal why, Client client) throws Exception {
    remove(user);
    client.onNotice(new Notice.WatchRefused(user, why));
  }

  /** Returns false if the node has no place or no subscription for it. */
  private boolean subscribe(
      Pid<SessionMessage> session, String watcher, String user, @Nullable Place earlier) {
    WatchBudget budget = chat.watchBudget();
    if (earlier == null && !budget.hasRoomFor(watcher)) {
      return false;
    }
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
    var place = new Place(session, new Displaced(user, number), subscription);
    if (!budget.take(watcher, place, earlier)) {
      subscription.close();
      return false;
    }
    // It ends even if its session is killed.
    var _ = subscription.ended().whenComplete((_, _) -> budget.release(watcher, place));
    remove(user);
    watches.put(user, new Watch(number, place, 0));
    return true;
  }
}
