package dev.troupe.cluster.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.process.Pid;
import dev.troupe.process.TypeName;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What a field's type says of the things within it. Records of one name are versions of a type. */
class TypeArgumentsTest {
  sealed interface Result<E, T> {}

  record Ok<T, E>(T first, List<T> more, E note) implements Result<E, T> {}

  @TypeName("test.Stock")
  record Narrow(Map<String, Integer> counts, Result<String, Integer> last) {}

  @TypeName("test.Stock")
  record Wide(Map<String, Long> counts, Result<String, Long> last) {}

  @TypeName("test.Stock")
  record Untagged() {}

  @TypeName("test.Stock")
  record Tagged(@Nullable Collection<String> tags) {}

  @TypeName("test.Ask")
  record AskNarrow(@Nullable Pid<Set<Integer>> reply) {}

  @TypeName("test.Ask")
  record AskWide(@Nullable Pid<Set<Long>> reply) {}

  @TypeName("test.Ask")
  record AskText(@Nullable Pid<Set<String>> reply) {}

  @TypeName("test.Ask")
  record AskRecords(@Nullable Pid<Set<Tagged>> reply) {}

  /** C913. */
  @Test
  void aRequestForAReplyOfAnotherWidthIsUnreadable() {
    assertThat(read(new AskWide(null), AskWide.class)).isEqualTo(new AskWide(null));
    assertThatThrownBy(() -> read(new AskWide(null), AskNarrow.class))
        .hasMessageContaining("AskNarrow.reply");
    assertThatThrownBy(() -> read(new AskNarrow(null), AskWide.class))
        .hasMessageContaining("AskWide.reply");
  }

  @Test
  void soIsOneForOtherBuiltInElements() {
    assertThat(read(new AskText(null), AskText.class)).isEqualTo(new AskText(null));
    assertThatThrownBy(() -> read(new AskNarrow(null), AskText.class))
        .hasMessageContaining("AskText.reply");
    assertThatThrownBy(() -> read(new AskText(null), AskNarrow.class))
        .hasMessageContaining("AskNarrow.reply");
  }

  @Test
  void soIsOneForRecordsInTheirPlace() {
    assertThatThrownBy(() -> read(new AskText(null), AskRecords.class))
        .hasMessageContaining("AskRecords.reply");
  }

  sealed interface Request<T> {}

  record Get<T>(List<Pid<? super T>> replies) implements Request<T> {}

  @TypeName("test.Open")
  record OpenNarrow(Request<Set<Integer>> request) {}

  @TypeName("test.Open")
  record OpenWide(Request<Set<Long>> request) {}

  @Test
  void soIsOneWhosePidTakesATypeArgument() {
    var narrow = new OpenNarrow(new Get<>(List.of()));

    assertThat(read(narrow, OpenNarrow.class)).isEqualTo(narrow);
    assertThatThrownBy(() -> read(narrow, OpenWide.class)).hasMessageContaining("OpenWide.request");
  }

  /** C733. */
  @Test
  void anElementMayBeWidened() {
    var narrow = new Narrow(Map.of("a", 5), new Ok<>(1, List.of(2), "n"));
    var wide = new Wide(Map.of("a", 5L), new Ok<>(1L, List.of(2L), "n"));

    assertThat(read(narrow, Wide.class)).isEqualTo(wide);
    assertThat(read(wide, Narrow.class)).isEqualTo(narrow);
  }

  /** C728. */
  @Test
  void aNumberThatDoesNotFitIsUnreadable() {
    for (var last :
        List.of(new Ok<>(1L << 40, List.of(), ""), new Ok<>(1L, List.of(1L << 40), ""))) {
      assertThatThrownBy(() -> read(new Wide(Map.of(), last), Narrow.class))
          .isInstanceOf(DecodeException.class)
          .hasMessageContaining("Narrow.last");
    }
  }

  /** C734. */
  @Test
  void aNewCollectionIsEmptyAndANullStaysOne() {
    assertThat(read(new Untagged(), Tagged.class)).isEqualTo(new Tagged(List.of()));
    assertThat(read(new Tagged(null), Tagged.class)).isEqualTo(new Tagged(null));
  }

  /** C741. */
  @Test
  void aNewCollectionIsEmptyInAnElementOrKeyToo() {
    assertThat(readKey(new Untagged())).isEqualTo(new Tagged(List.of()));
    assertThat(readKey(new Tagged(null))).isEqualTo(new Tagged(null));
  }

  /** C741. Stored keys have these bytes, so its fix must not take them for an empty collection. */
  @Test
  void aKeyLeavesOutANullCollectionAndReadsItBack() {
    var codec = new Codec().register(Tagged.class);
    byte[] stored = new Codec().register(Untagged.class).encodeKey(new Untagged());

    assertThat(codec.encodeStoredKey(new Tagged(null))).isEqualTo(stored);
  }

  private static Tagged readKey(Object key) {
    var writer = new Codec().register(key.getClass());
    var reader = new Codec().register(Tagged.class);
    return reader.decodeKey(
        reader.spelledOut(writer.encodeStoredKey(key), writer.omittedFrom(key)), Tagged.class);
  }

  private static <T> T read(Object value, Class<T> type) {
    return new Codec()
        .register(type)
        .decode(new Codec().register(value.getClass()).encode(value), type);
  }
}
