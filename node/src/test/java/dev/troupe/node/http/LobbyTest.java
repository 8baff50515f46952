package dev.troupe.node.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** W782. */
class LobbyTest {
  private final Lobby lobby = new Lobby(2);
  private final EmbeddedChannel listener = new EmbeddedChannel(lobby);
  private final EmbeddedChannel first = new EmbeddedChannel();
  private final EmbeddedChannel second = new EmbeddedChannel();

  @BeforeEach
  void fill() {
    listener.freezeTime();
    listener.writeInbound(first, second);
  }

  @Test
  void newcomersWaitUntilTheOldestHasHadItsTimeToSpeak() {
    pass(199);
    assertThat(first.isOpen()).isTrue();
    assertThat(listener.config().isAutoRead()).isFalse();

    pass(1);
    assertThat(first.isOpen()).isFalse();
    assertThat(second.isOpen()).isTrue();
    assertThat(listener.config().isAutoRead()).isTrue();
  }

  @Test
  void oneThatHasSpokenStaysAndFreesItsPlace() {
    lobby.release(first);
    assertThat(listener.config().isAutoRead()).isTrue();

    pass(1000);
    assertThat(first.isOpen()).isTrue();
    assertThat(second.isOpen()).isTrue();
  }

  @Test
  void aNewcomerIsKnownToHaveWaitedOnlyWhileThePlacesWereTaken() {
    var queued = new EmbeddedChannel();
    var later = new EmbeddedChannel();

    pass(200);
    listener.writeInbound(queued);
    pass(2000);
    listener.writeInbound(later);

    assertThat(Lobby.longestWaitOf(queued)).isEqualTo(MILLISECONDS.toNanos(200));
    assertThat(Lobby.longestWaitOf(later)).isZero();
  }

  private void pass(int millis) {
    listener.advanceTimeBy(millis, MILLISECONDS);
    listener.runPendingTasks();
  }
}
