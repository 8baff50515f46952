package dev.troupe.cluster.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.stream.Recorder.End;
import dev.troupe.cluster.stream.ToyWorld.Node;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A forwarder's node stands between a source and a reader. */
class CutWarningsTest {
  private final ToyWorld world = new ToyWorld(1);
  private final Node source = world.start("source");
  private final Node forwarder = world.start("forwarder");
  private final Node reader = world.start("reader");

  @BeforeEach
  void connect() {
    List.of(source, forwarder, reader).forEach(node -> node.keep(source, forwarder, reader));
    world.run(2_000);
  }

  static IntStream timesBetweenTheCuts() {
    return IntStream.rangeClosed(0, 32).map(tenths -> 100 * tenths);
  }

  @ParameterizedTest
  @MethodSource("timesBetweenTheCuts")
  void theReaderKnowsWithinFiveSecondsOfTheFirstOfTwoCuts(int between) {
    End toForwarder = reader.to(forwarder);
    world.cut(source, forwarder);
    world.run(between);

    world.cut(forwarder, reader);

    assertThat(
            world.runUntil(
                () -> toForwarder.wasOverdue() || toForwarder.hasEnded(), 4_800 - between))
        .isTrue();
  }

  @Test
  void aShortSilenceAloneMakesNobodyOverdue() {
    forwarder.pause();
    world.run(2_400);
    forwarder.resume();
    world.run(5_000);
    world.cut(source, forwarder);
    world.cut(reader, forwarder);
    world.run(2_000);
    world.heal();
    world.run(5_000);

    assertNobodyWasOverdue();
  }

  @Test
  void aWarningDoesNotHoldForLong() {
    source.losePower();
    world.run(5_500);

    forwarder.pause();
    world.run(2_400);
    forwarder.resume();
    world.run(5_000);

    assertNobodyWasOverdue();
  }

  private void assertNobodyWasOverdue() {
    world.nodes.forEach(node -> assertThat(node.recorder.all()).noneMatch(End::wasOverdue));
  }
}
