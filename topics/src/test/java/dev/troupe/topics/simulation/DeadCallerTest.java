package dev.troupe.topics.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.troupe.process.KilledError;
import dev.troupe.process.Pid;
import dev.troupe.process.Script;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Subscription;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** N36. A process has been killed, but its handler runs on, and acts for a live subscriber. */
class DeadCallerTest {
  private final BareTopics cluster = new BareTopics(3, TopicCluster.AMPLE);
  private final List<String> events = new ArrayList<>();
  private final Pid<Event<String>> subscriber =
      cluster.processes(1).spawn((_, event) -> events.add(BareTopics.brief(event)));

  @BeforeEach
  void placeTheTopic() {
    cluster.place("lobby", 0);
  }

  @Test
  void itCannotSubscribeIt() {
    assertThatItIsRefused(this::subscribe);

    assertThat(events).isEmpty();
  }

  @Test
  void norCancelItsSubscription() {
    assertThatItIsRefused(subscribe()::cancel);

    assertThat(events).containsExactly("Live", "hello");
  }

  private Subscription subscribe() {
    return cluster.topic(1, "lobby").subscribe(subscriber, From.now(), event -> event);
  }

  private void assertThatItIsRefused(Runnable request) {
    List<Throwable> refusals = new ArrayList<>();
    Script<String> zombie =
        self -> {
          var _ = catchThrowable(() -> self.processes().sleep(ofSeconds(10)));
          refusals.add(catchThrowable(request::run));
        };
    Pid<String> pid = cluster.processes(1).spawn(zombie);
    cluster.runFor(ofSeconds(1));
    cluster.processes(1).kill(pid);
    cluster.runFor(ofSeconds(1));
    cluster.post(0, "lobby", "hello");
    cluster.runFor(ofSeconds(1));

    assertThat(refusals).singleElement().isInstanceOf(KilledError.class);
  }
}
