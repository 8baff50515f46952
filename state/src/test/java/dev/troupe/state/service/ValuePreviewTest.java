package dev.troupe.state.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.crdt.Share;
import dev.troupe.state.store.Slice;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ValuePreviewTest {
  private static final Bytes SHARE = Places.withNumber(Places.root("counter"), 1);

  private final List<Row> shares =
      LongStream.iterate(1, writer -> writer + 1)
          .filter(writer -> !Row.isEphemeral(writer))
          .limit(4)
          .mapToObj(writer -> new Row("key", SHARE, writer, 1, Share.value(1, "n0")))
          .toList();

  /** D39. It had no entry, so {@code get} said that the key holds nothing. */
  @Test
  void aCounterThatWasReadInPartIsNamedWithoutANumber() {
    var part = new Slice(shares.subList(0, 3), shares.getLast().position(), "");

    assertThat(ValuePreview.of(part, 100, new Codec()).entries())
        .containsExactly(
            new ValuePreview.Entry("counter", List.of(), List.of("(too large to show)")));
  }

  @Test
  void control_oneThatWasReadInFullIsAddedUp() {
    assertThat(ValuePreview.of(new Slice(shares, Bytes.EMPTY, ""), 100, new Codec()).entries())
        .containsExactly(new ValuePreview.Entry("counter", List.of(), List.of("4")));
  }
}
