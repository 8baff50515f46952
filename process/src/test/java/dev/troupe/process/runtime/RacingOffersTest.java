package dev.troupe.process.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.MailboxLimit;
import dev.troupe.process.NodeId;
import dev.troupe.process.spi.AnyPid;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R2588. Two hundred threads have all found room, and only then deliver. */
class RacingOffersTest {
  private static final int BYTES = 16;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 100})
  void onlyThoseThatFitAreTaken(int limit) {
    try (Engine engine = Engine.start(EngineSettings.of(new NodeId("a", 1)))) {
      var mailbox = new MailboxLimit(limit, 1 << 20);
      AnyPid<String> pid = AnyPid.of(engine.<String>prepare((_, _) -> {}, mailbox, null).pid());
      assertThat(IntStream.range(0, 200)).allMatch(_ -> pid.admit(BYTES));

      long taken = IntStream.range(0, 200).filter(_ -> pid.deliverOffered("job", BYTES)).count();

      assertThat(engine.isAlive(pid)).isTrue();
      assertThat(taken).isEqualTo(limit / 2 + 1).isEqualTo(engine.workOf(pid));
    }
  }
}
