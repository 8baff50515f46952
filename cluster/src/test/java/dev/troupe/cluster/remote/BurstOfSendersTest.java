package dev.troupe.cluster.remote;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.stream.StreamSettings;
import dev.troupe.process.Bytes;
import dev.troupe.process.Pid;
import dev.troupe.process.Script;
import java.util.List;
import java.util.function.BiConsumer;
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
  void manySendersStayWithinTheStreamsBudget() {
    sendFrom(MESSAGES);
  }

  @Test
  void soDoManySendersOfLargeMessages() {
    sendFrom(160, 160, Bytes.copyOf(new byte[1 << 20]), Pid::send);
  }

  @Test
  void soDoManyFanOuts() {
    sendFrom(MESSAGES, MESSAGES, PIECE, (to, piece) -> a.engine.sendAll(List.of(to), piece));
  }

  private void sendFrom(int senders) {
    sendFrom(senders, MESSAGES, PIECE, Pid::send);
  }

  private void sendFrom(
      int senders, int messages, Bytes piece, BiConsumer<Pid<Object>, Bytes> send) {
    Pid<Object> receiver = ann.see(bob);
    wire.near().setCongested(true);

    Script<Object> sender =
        _ -> {
          for (int sent = 0; sent < messages / senders; sent++) {
            send.accept(receiver, piece);
          }
        };
    for (int started = 0; started < senders; started++) {
      a.engine.spawn(sender);
    }
    network.rest();

    assertThat((long) wire.near().framesSent() * piece.length())
        .as("the bytes that wait on the stream")
        .isLessThan(StreamSettings.of("test", a.self()).peerBudgetBytes());
  }
}
