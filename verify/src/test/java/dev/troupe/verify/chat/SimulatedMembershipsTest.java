package dev.troupe.verify.chat;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.view.View;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.node.Node;
import dev.troupe.simulator.TestCluster;
import dev.troupe.simulator.TestPlan;
import dev.troupe.state.Kind;
import dev.troupe.tidewire.lease.Lease;
import dev.troupe.tidewire.membership.Memberships;
import dev.troupe.tidewire.stays.Effect;
import dev.troupe.tidewire.stays.Intent;
import dev.troupe.tidewire.stays.Revision;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.tidewire.stays.Verdict;
import dev.troupe.tidewire.stays.Version;
import dev.troupe.topics.Position;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clerks and leases on the real log, names and shared state, in a simulated cluster. */
class SimulatedMembershipsTest {
  private static final List<String> USERS =
      IntStream.range(0, 8).mapToObj(it -> "user " + it).toList();
  private static final List<String> ROOMS = List.of("hall", "attic");

  /** A node, with the highest version of each user that it has read or heard of. */
  private static final class Site {
    final Node node;
    final Memberships memberships;
    final Map<String, Long> known = new HashMap<>();
    final Map<String, Long> readAt = new HashMap<>();
    final Map<String, CompletableFuture<Boolean>> held = new HashMap<>();
    int heard;

    Site(Node node) {
      this.node = node;
      memberships =
          new Memberships(
              node,
              KeepAliveOptions.DEFAULT.withoutRebalancing(),
              this::onHeard,
              () -> CompletableFuture.completedFuture(null));
      memberships.start();
    }

    private boolean onHeard(Revision revision) {
      heard++;
      known.merge(revision.user(), revision.version(), Math::max);
      return true;
    }

    CompletableFuture<Boolean> hold(String user) {
      return held.computeIfAbsent(user, memberships.leases()::hold);
    }

    void drop(String user) {
      if (held.remove(user) != null) {
        readAt.remove(user);
        memberships.leases().drop(user);
      }
    }

    boolean trustsItsCopyOf(String user) {
      Lease lease = memberships.leases().of(user);
      return readAt.get(user) instanceof Long time
          && lease.isHeldAt(node.nanoTime())
          && lease.covers(time);
    }
  }

  /** The last request for a user and room. It has given up all earlier ones. */
  private static final class Wish {
    final boolean isIn;
    boolean isDone;

    Wish(boolean isIn) {
      this.isIn = isIn;
    }
  }

  private static final class Story {
    final TestCluster<Site> cluster;
    final Map<List<String>, Wish> wishes = new HashMap<>();
    final Map<String, Long> lastDone = new HashMap<>();
    final Map<String, Long> lastEnd = new HashMap<>();
    int done;
    int trusted;

    Story(TestCluster<Site> cluster) {
      this.cluster = cluster;
    }

    String pick(List<String> names) {
      return names.get(cluster.random().nextInt(names.size()));
    }

    void changeAny(Site site) {
      change(site, pick(USERS), pick(ROOMS), cluster.random().nextBoolean());
    }

    boolean change(Site site, String user, String room, boolean isIn) {
      var wish = new Wish(isIn);
      wishes.put(List.of(user, room), wish);
      Effect effect =
          isIn ? new Effect.In(room, new Position(1, 1)) : new Effect.Out(room, null, true);
      Verdict verdict = send(site, user, new Intent(effect, Version.NONE, false));
      while (verdict instanceof Verdict.Stale stale && wishes.get(List.of(user, room)) == wish) {
        verdict = send(site, user, new Intent(effect, stale.touched(), false));
      }
      if (verdict instanceof Verdict.Done(var revision)) {
        wish.isDone = true;
        done++;
        lastDone.merge(user, revision.version(), Math::max);
        lastEnd.merge(user, isIn ? 0 : revision.version(), Math::max);
      }
      return wish.isDone;
    }

    Verdict send(Site site, String user, Intent intent) {
      try {
        return cluster.await(site.memberships.change(user, intent, ofSeconds(3)));
      } catch (CompletionException _) {
        return Verdict.Denied.UNAVAILABLE;
      }
    }

    /** As a forwarder does, it reads only if it cannot trust what it has. */
    void look(Site site) {
      String user = pick(USERS);
      if (site.trustsItsCopyOf(user)) {
        trusted++;
        assertThat(site.known.get(user))
            .as("a trusted copy of %s lacks no end that was answered", user)
            .isGreaterThanOrEqualTo(lastEnd.getOrDefault(user, 0L));
        return;
      }
      CompletableFuture<Boolean> holding = site.hold(user);
      if (!holding.isDone()) {
        return;
      }
      long began = site.node.nanoTime();
      long before = lastDone.getOrDefault(user, 0L);
      Stays stays = cluster.await(site.memberships.read(user).exceptionally(_ -> null));
      if (stays != null) {
        assertThat(stays.version())
            .as("a read has all that was done")
            .isGreaterThanOrEqualTo(before);
        site.known.merge(user, stays.version(), Math::max);
        if (site.held.get(user) == holding) {
          site.readAt.merge(user, began, Math::max);
        }
      }
    }

    void checkAtRest(Site site) {
      for (String user : USERS) {
        Stays stays = cluster.await(site.memberships.read(user));
        for (String room : ROOMS) {
          boolean isIn = stays.open().containsKey(room);
          if (wishes.get(List.of(user, room)) instanceof Wish last && last.isDone) {
            assertThat(isIn).as("the last request of %s stands", user).isEqualTo(last.isIn);
          }
          var list = cluster.await(site.memberships.membersOf(room).readAgreed());
          assertThat(list.value().contains(user)).as("%s in %s", user, room).isEqualTo(isIn);
        }
      }
    }
  }

  @Test
  void recordsCopiesAndListsAgreeThroughFaultsAndAChangeOfTheView() {
    plan(5)
        .forSeeds(
            3,
            cluster -> {
              var story = new Story(cluster);
              try (var _ = cluster.every(ofMillis(100), story::changeAny);
                  var _ = cluster.every(ofMillis(20), story::look);
                  var _ = cluster.every(ofMillis(200), site -> site.drop(story.pick(USERS)))) {
                cluster.advance(ofSeconds(3));
                cluster.addNode();
                cluster.advanceWithFaults(ofSeconds(30));
                int before = story.done;
                cluster.awaitUntil(() -> story.done > before + 20);
              }
              cluster.advance(ofSeconds(30));

              cluster.run(0, story::checkAtRest);
              assertThat(story.trusted).isPositive();
            });
  }

  /** A cluster of four has groups of three. */
  @Test
  void changesGoOnInGroupsThatHaveLostASeatAndTheirSparesGoAfterwards() {
    TestCluster<Site> cluster = plan(4).start(1);
    var story = new Story(cluster);
    cluster.kill(3);
    cluster.advance(ofSeconds(6));

    for (String user : USERS) {
      for (boolean isIn : List.of(true, false, true)) {
        cluster.run(0, site -> assertThat(story.change(site, user, "hall", isIn)).isTrue());
      }
    }
    assertThat(usersWithSpares(cluster)).isNotEmpty();

    cluster.restart(3);
    cluster.advance(ofSeconds(70));
    assertThat(usersWithSpares(cluster)).isEmpty();
    cluster.run(3, story::checkAtRest);
  }

  /** They come in many grants, and none but the last may renew the lease. */
  @ParameterizedTest
  @CsvSource({"60, true", "80, false"})
  void aNodeThatWasAwayHearsAllThatItMissedOrDistrustsItsCopies(int thousands, boolean keepsThem) {
    TestCluster<Site> cluster = plan(3).start(1);
    Site present = cluster.application(0);
    Site absent = cluster.application(2);
    Lease lease = absent.memberships.leases().of("ada");
    cluster.run(2, site -> cluster.await(site.hold("ada")));
    absent.readAt.put("ada", absent.node.nanoTime());

    try (var _ = cluster.isolate(2)) {
      for (long from = 1; from < 1000L * thousands; from += 1000) {
        List<Revision> news =
            LongStream.range(from, from + 1000)
                .mapToObj(version -> new Revision("ada", 0, version, null))
                .toList();
        cluster.run(
            0, _ -> assertThat(cluster.await(present.memberships.leases().spread(news))).isTrue());
      }
    }
    cluster.awaitUntil(() -> lease.isHeldAt(absent.node.nanoTime()));

    assertThat(absent.trustsItsCopyOf("ada")).isEqualTo(keepsThem);
    assertThat(absent.known).containsEntry("ada", 1000L * thousands);
  }

  /** W1201. The clerks spread again what has taken too long. */
  @Test
  void aNodeThatIsLateIsNotSentTheSameRevisionsOverAndOver() {
    TestCluster<Site> cluster = plan(3).start(1);
    Site late = cluster.application(2);
    cluster.run(2, site -> cluster.await(site.hold("ada")));
    cluster.advance(ofSeconds(1));
    List<Revision> news = List.of(new Revision("ada", 0, 1, null));

    cluster.pause(2, ofSeconds(1));
    var spreads = new ArrayList<CompletableFuture<Boolean>>();
    for (int repeat = 0; repeat < 50; repeat++) {
      for (int node = 0; node < 2; node++) {
        cluster.run(node, site -> spreads.add(site.memberships.leases().spread(news)));
      }
      cluster.advance(ofMillis(10));
    }
    spreads.forEach(spread -> assertThat(cluster.await(spread)).isTrue());

    assertThat(late.heard).as("times that it has heard of it").isBetween(2, 12);
  }

  /** W1201. */
  @Test
  void aNodeThatDoesNotHoldAUserNeitherHearsOfItNorHoldsItsChangesUp() {
    TestCluster<Site> cluster = plan(7).start(1);
    cluster.run(1, site -> cluster.await(site.hold("ada")));
    cluster.run(2, site -> cluster.await(site.hold("ada")));
    cluster.run(2, site -> site.drop("ada"));
    cluster.advance(ofSeconds(4));
    cluster.pause(2, ofSeconds(2));

    List<Revision> news = List.of(new Revision("ada", 0, 1, null));
    var spread = new ArrayList<CompletableFuture<Boolean>>();
    cluster.run(0, site -> spread.add(site.memberships.leases().spread(news)));
    cluster.advance(ofMillis(200));
    assertThat(spread.getFirst()).isCompletedWithValue(true);

    cluster.advance(ofSeconds(5));
    assertThat(IntStream.range(0, 7).filter(it -> cluster.application(it).heard > 0))
        .containsExactly(1);
  }

  /** Two seats are cut off while a node begins to hold the user, and only they get the news. */
  @Test
  void aSeatThatLearnsLateOfAHolderMakesUpWhatItHasLeftOut() {
    TestCluster<Site> cluster = plan(7).start(1);
    cluster.advance(ofSeconds(4));
    View view = cluster.node(0).cluster().view().orElseThrow();
    List<String> seats = view.group(view.shardOf(Memberships.STAYS_OF + "ada")).seats();
    int[] seated = IntStream.range(0, 7).filter(it -> seats.contains("n" + it)).toArray();
    int[] others = IntStream.range(0, 7).filter(it -> !seats.contains("n" + it)).toArray();
    List<Revision> news = List.of(new Revision("ada", 0, 1, null));

    try (var _ = cluster.isolate(seated[0], seated[1], others[1])) {
      cluster.run(others[0], site -> cluster.await(site.hold("ada")));
      cluster.run(
          others[1], site -> assertThat(site.memberships.leases().spread(news)).isNotDone());
      cluster.advance(ofMillis(100));
      cluster.kill(others[1]);
    }
    cluster.advance(ofSeconds(2));

    assertThat(cluster.application(others[0]).known).containsEntry("ada", 1L);
  }

  private static List<String> usersWithSpares(TestCluster<Site> cluster) {
    var users = new ArrayList<String>();
    for (String user : USERS) {
      String key = "spare-stays/" + cluster.application(0).memberships.clerkOf(user).id();
      var spares = cluster.node(0).state().map(key, String.class, Kind.set(Revision.class));
      users.addAll(cluster.await(spares.readAgreed()).value().keySet());
    }
    return users;
  }

  private static TestPlan<Site> plan(int nodes) {
    return TestCluster.of(nodes, Site::new).messages(Memberships.MESSAGES.toArray(Class<?>[]::new));
  }
}
