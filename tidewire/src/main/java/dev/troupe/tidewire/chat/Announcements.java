package dev.troupe.tidewire.chat;

import dev.troupe.cluster.Cluster;
import dev.troupe.cluster.Factory;
import dev.troupe.cluster.view.View;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Processes;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells a user's forwarders, wherever they are, of a change that some home lacks, so that their
 * subscriptions may not bring it. Thread-safe.
 */
final class Announcements {
  /** {@code passOnTo} are the nodes that the users' own does not reach. */
  record Announcement(List<String> users, List<String> passOnTo) {}

  private static final Factory<Announcement, Boolean> HEARER =
      new Factory<>("chat/announcement", Announcement.class, Boolean.class);
  private static final Duration BETWEEN_BATCHES = Duration.ofMillis(250);
  private static final int MOST_USERS = 8192;
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /** It does its work as it starts. */
  private record Hearer(Runnable work) implements Behavior<Boolean> {
    @Override
    public void onStart(Context<Boolean> self) {
      work.run();
      self.pid().send(true);
    }

    @Override
    public void onMessage(Context<Boolean> self, Boolean end) {
      self.stop();
    }
  }

  private final Cluster cluster;
  private final Forwarders forwarders;

  /** A node that is behind has thousands, so they share their messages. */
  private final Set<String> due = ConcurrentHashMap.newKeySet();

  Announcements(Cluster cluster, Forwarders forwarders) {
    this.cluster = cluster;
    this.forwarders = forwarders;
  }

  void serve(Processes node) {
    cluster.define(HEARER, announcement -> new Hearer(() -> hear(announcement)));
    node.spawn(
        new Behavior<Boolean>() {
          @Override
          public void onStart(Context<Boolean> self) {
            self.sendEvery(BETWEEN_BATCHES, true);
          }

          @Override
          public void onMessage(Context<Boolean> self, Boolean isDue) {
            sendBatch();
          }
        });
  }

  void announce(String user) {
    due.add(user);
  }

  /**
   * The user reaches a majority of its name's seats, and so does each forwarder that is not cut
   * off. So some node reaches both.
   */
  private void sendBatch() {
    if (!due.isEmpty() && cluster.view().orElse(null) instanceof View view) {
      List<String> users = due.stream().limit(MOST_USERS).toList();
      users.forEach(due::remove);
      Set<String> inReach = inReach();
      List<String> others =
          view.members().keySet().stream().filter(name -> !inReach.contains(name)).toList();
      inReach.forEach(name -> send(name, new Announcement(users, others)));
    }
  }

  private void hear(Announcement announcement) {
    for (String user : announcement.users()) {
      forwarders.find(user).ifPresent(pid -> pid.send(new KnownRooms.Announced()));
    }
    announcement.passOnTo().stream()
        .filter(inReach()::contains)
        .forEach(name -> send(name, new Announcement(announcement.users(), List.of())));
  }

  private void send(String node, Announcement announcement) {
    var _ = cluster.launch(node, HEARER, announcement, PATIENCE);
  }

  private Set<String> inReach() {
    var names = new HashSet<>(Set.of(cluster.self().name()));
    cluster.reachable().forEach(member -> names.add(member.name()));
    return names;
  }
}
