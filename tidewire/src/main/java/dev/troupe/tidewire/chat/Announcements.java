package dev.troupe.tidewire.chat;

import dev.troupe.cluster.Cluster;
import dev.troupe.cluster.Factory;
import dev.troupe.cluster.view.View;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Tells a user's forwarders, wherever they are, of a change that some home lacks, so that their
 * subscriptions may not bring it. Thread-safe.
 */
final class Announcements {
  /** {@code passOnTo} are the nodes that the user's own does not reach. */
  record Announcement(String user, List<String> passOnTo) {}

  private static final Factory<Announcement, Boolean> HEARER =
      new Factory<>("chat/announcement", Announcement.class, Boolean.class);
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

  Announcements(Cluster cluster, Forwarders forwarders) {
    this.cluster = cluster;
    this.forwarders = forwarders;
  }

  void serve() {
    cluster.define(HEARER, announcement -> new Hearer(() -> hear(announcement)));
  }

  /**
   * The user reaches a majority of its name's seats, and so does each forwarder that is not cut
   * off. So it is enough that the seats pass it on.
   */
  void announce(String user) {
    if (cluster.view().orElse(null) instanceof View view) {
      Set<String> inReach = inReach();
      List<String> seats = view.group(view.shardOf(Chat.USER + "/" + user)).seats();
      List<String> others =
          view.members().keySet().stream().filter(name -> !inReach.contains(name)).toList();
      inReach.forEach(name -> send(name, user, seats.contains(name) ? others : List.of()));
    }
  }

  private void hear(Announcement announcement) {
    String user = announcement.user();
    forwarders.find(user).ifPresent(pid -> pid.send(new KnownRooms.Announced()));
    announcement.passOnTo().stream()
        .filter(inReach()::contains)
        .forEach(name -> send(name, user, List.of()));
  }

  private void send(String node, String user, List<String> passOnTo) {
    var _ = cluster.launch(node, HEARER, new Announcement(user, passOnTo), PATIENCE);
  }

  private Set<String> inReach() {
    var names = new HashSet<>(Set.of(cluster.self().name()));
    cluster.reachable().forEach(member -> names.add(member.name()));
    return names;
  }
}
