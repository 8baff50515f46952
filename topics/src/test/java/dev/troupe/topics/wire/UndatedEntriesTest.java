package dev.troupe.topics.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.codec.Output;
import dev.troupe.log.runtime.LogRecord;
import dev.troupe.process.Bytes;
import dev.troupe.topics.Event;
import dev.troupe.topics.Key;
import dev.troupe.topics.Position;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Up to folder format 9, a stored message had no time of its own. */
class UndatedEntriesTest {
  private static final long COMMITTED = 1_799_076_543_210L;
  private static final Position POSITION = new Position(7, 1);

  private final Codec codec = new Codec().register(Key.class);

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "k")
  void oneShowsTheTimeOfItsCommit(@Nullable String id) {
    Key key = id == null ? null : new Key("ada", id);
    var stored = new Output().writeByte(key == null ? 0 : 1);
    if (key != null) {
      codec.encodeBriefly(key, stored);
    }
    codec.encodeStored("hello", stored);

    assertThat(read(Bytes.copyOf(stored.array(), 0, stored.size())))
        .isEqualTo(new Event.Published<>("hall", POSITION, key, "hello", COMMITTED));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, COMMITTED - 3, 253_402_300_799_999L})
  void aLaterOneKeepsItsOwn(long millis) {
    var frame = new Frame(null, "hello", codec, true);
    frame.setTime(millis);

    assertThat(read(Bytes.copyOf(frame.bytes(), Frame.HEADER_BYTES, frame.entryLength())))
        .isEqualTo(new Event.Published<>("hall", POSITION, null, "hello", millis));
  }

  private Object read(Bytes payload) {
    Bytes entry = TopicEntry.of(new LogRecord(1, COMMITTED, 0, payload));
    return new TopicEntry(POSITION, entry.toArray()).open("hall", String.class, codec);
  }
}
