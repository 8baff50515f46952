package dev.troupe.cluster.remote;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.stream.StreamSettings;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.process.Bytes;
import dev.troupe.process.Pid;
import dev.troupe.process.Script;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** C10: senders are held back before they overflow a congested stream, however many they are. */
class BurstOfSendersTest extends TwoNodes {
  private static final int MESSAGES = 800;
  private static final Bytes PIECE = Bytes.copyOf(new byte[200 << 10]);

  @AfterEach
  void release() {
    wire.cut();
  }

  /** The control. */
  @Test
  void aFewSendersStayWithinTheStreamsBudget() {
    sendFrom(8);
  }

  @Test
  @KnownBug("C10")
  void manySendersStayWithinTheStreamsBudget() {
    sendFrom(MESSAGES);
  }

  private void sendFrom(int senders) {
    Pid<Object> receiver = ann.see(bob);
    wire.near().setCongested(true);

    Script<Object> sender =
        _ -> {
          for (int sent = 0; sent < MESSAGES / senders; sent++) {
            receiver.send(PIECE);
          }
        };
    for (int started = 0; started < senders; started++) {
      a.engine.spawn(sender);
    }
    network.rest();

    assertThat((long) wire.near().framesSent() * PIECE.length())
        .as("the bytes that wait on the stream")
        .isLessThan(StreamSettings.of("test", a.self()).peerBudgetBytes());
  }
}
