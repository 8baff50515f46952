package dev.troupe.state.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.process.Pid;
import dev.troupe.state.SharedSet;
import dev.troupe.state.StateUnavailableException;
import dev.troupe.state.Subscription;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A subscriber that has caught up knows as much as a read would tell it. */
class CatchingUpTest {
  private static final String KEY = "key";

  private final Story story = new Story(1, 5);
  private final Machine follower = story.others(KEY).getFirst();
  private final SharedSet<Integer> written =
      story.on(story.others(KEY).getLast()).set(KEY, Integer.class);
  private final Set<Integer> sent = new HashSet<>();

  @Test
  void aNewSubscriberHasBeenSentAllSlicesOfItsSnapshot() {
    story.await(written.addAll(IntStream.range(0, 3_000).boxed().toList()));

    assertThat(sizeAfterCatchingUp(subscribe())).isEqualTo(3_000);
  }

  @Test
  void itWaitsForAChangeThatIsHeldUpOnItsWay() {
    Subscription subscription = subscribe();
    assertThat(sizeAfterCatchingUp(subscription)).isZero();
    var cut = story.isolate(List.of(follower));
    story.await(written.add(1));

    var size = subscription.catchUp().thenApply(_ -> sent.size());
    story.pass(300);
    assertThat(size).isNotDone();
    cut.heal();

    assertThat(story.await(size)).isEqualTo(1);
  }

  @Test
  void itOutlastsTheLossOfAnyHome() {
    Subscription subscription = subscribe();
    for (Machine home : story.homes(KEY)) {
      int before = sizeAfterCatchingUp(subscription);
      var cut = story.isolate(List.of(home));
      story.await(written.add(before));

      assertThat(sizeAfterCatchingUp(subscription)).isEqualTo(before + 1);
      cut.heal();
      story.awaitRest();
    }
  }

  @Test
  void itFailsIfNoHomeAnswers() {
    Subscription subscription = subscribe();
    story.await(subscription.catchUp());
    story.isolate(List.of(follower));

    var late = subscription.catchUp();
    story.pass(5_200);

    assertThat(late.exceptionNow()).isInstanceOf(StateUnavailableException.class);
  }

  @Test
  void itFailsOnceItsSubscriptionIsClosedAlthoughAnotherGoesOn() {
    story.await(subscribe().catchUp());
    Subscription closed = subscribe();
    closed.close();

    assertThatThrownBy(() -> story.await(closed.catchUp()))
        .hasCauseInstanceOf(StateUnavailableException.class);
  }

  @Test
  void aSubscriberGetsNothingOfTheOneWhoseSlotItHasTaken() {
    List<String> keys =
        IntStream.range(0, 1_000)
            .mapToObj(number -> "other/" + number)
            .filter(key -> story.seating.view().shardOf(key) == story.seating.view().shardOf(KEY))
            .toList();
    story.on(follower).flag(keys.getFirst()).subscribe(_ -> {});
    SharedSet<Integer> large = story.on(follower).set(keys.getLast(), Integer.class);
    story.await(large.addAll(IntStream.range(0, 3_000).boxed().toList()));

    for (int millis = 0; millis < 20; millis++) {
      Subscription before = large.subscribe(_ -> {});
      story.pass(millis);
      before.close();
      try (Subscription after = subscribe()) {
        assertThat(sizeAfterCatchingUp(after)).isZero();
      }
    }
  }

  private Subscription subscribe() {
    Pid<Boolean> process = follower.node().part(StandIns.class).spawn(_ -> {});
    return story
        .on(follower)
        .set(KEY, Integer.class)
        .subscribe(process, change -> sent.addAll(change.added()));
  }

  private int sizeAfterCatchingUp(Subscription subscription) {
    return story.await(subscription.catchUp().thenApply(_ -> sent.size()));
  }
}
