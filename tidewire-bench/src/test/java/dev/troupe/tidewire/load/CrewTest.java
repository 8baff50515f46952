package dev.troupe.tidewire.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

/** L7. The benchmark's own trouble has its own name, so that the system is not blamed for it. */
class CrewTest {
  private final Crew crew = new Crew();

  @Test
  void aThreadThatIsStillAtWorkInTheEndIsAFailure() {
    crew.start("displaced clients", new CountDownLatch(1)::await);

    crew.finish();

    await().until(crew::isDone);
    assertThat(crew.failures())
        .containsExactly("'displaced clients' was still at work when the run ended");
  }

  @Test
  void oneThatHasEndedIsNot() {
    crew.start("posts", () -> {});
    await().until(crew::isDone);

    crew.finish();

    assertThat(crew.failures()).isEmpty();
  }
}
