package dev.troupe.cluster.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.cluster.codec.Samples.Box;
import dev.troupe.cluster.codec.Samples.Chat;
import dev.troupe.cluster.codec.Samples.Mood;
import dev.troupe.cluster.codec.Samples.Post;
import dev.troupe.process.Bytes;
import dev.troupe.process.InvalidMessageException;
import dev.troupe.process.Pid;
import dev.troupe.process.message.Messages;
import dev.troupe.process.message.Opaque;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CodecTest {
  private record Stranger(int number) {}

  private final Codec codec = Samples.codec();

  @Test
  void everyKindOfValueComesBackEqualAndImmutable() {
    for (Object sample : Samples.all()) {
      Object decoded = codec.decode(codec.encode(sample), Object.class);
      assertThat(decoded).isEqualTo(sample);
      assertThat(codec.decode(codec.encodeBriefly(sample), Object.class)).isEqualTo(sample);
      assertThat(Messages.weigh(decoded)).isNotNegative();
    }
  }

  @Test
  void equalValuesGiveEqualBytesWhateverTheirOrder() {
    List<String> words = List.of("pear", "fig", "apple", "", "plum");
    assertThat(codec.encode(new LinkedHashSet<>(words)))
        .isEqualTo(codec.encode(new LinkedHashSet<>(words.reversed())));
    TreeMap<String, Integer> map = new TreeMap<>(Map.of("a", 1, "bb", 2, "c", 3));
    assertThat(codec.encode(map)).isEqualTo(codec.encode(map.descendingMap()));
    assertThat(codec.encode(Double.longBitsToDouble(0x7FF8_0000_0000_0001L)))
        .isEqualTo(codec.encode(Double.NaN));
  }

  @Test
  void theBytesNeverChangeSinceTheyAreOnDisks() {
    Object value = new Box<>(List.of(new Post(300, "hi", List.of(), null), Mood.CALM));
    assertThat(HexFormat.of().formatHex(codec.encodeBriefly(value)))
        .isEqualTo(
            "0bc0669d002f75330e020b1b4f0f43170d6612d8045319e120026869ff0a5e0dd259311dbab1ff");
    assertThat(HexFormat.of().formatHex(codec.encode(value)))
        .isEqualTo(
            "0bc0669d002f75330e020b1b4f0f43170d6612d80446b6d913005319e1200268697b226c130efe0a5e0dd259311dbab1fe");
    String ofFormat7 =
        "0bc0669d002f75330e020b1b4f0f43170d6612d80446b6d913005319e1200268697b226c130eff0a5e0dd259311dbab1ff";
    assertThat(codec.decode(HexFormat.of().parseHex(ofFormat7), Object.class)).isEqualTo(value);
    // A field once had the kind of its own width.
    String earlier =
        "0bc0669d002f75330e020b1b4f0f43170d6607d8045319e120026869ff0a5e0dd259311dbab1ff";
    assertThat(codec.decode(HexFormat.of().parseHex(earlier), Object.class)).isEqualTo(value);
  }

  @Test
  void whatCannotBeEncodedFailsInTheSenderAndLeavesTheOutputAlone() {
    record Declared(AbstractList<String> names, @Nullable Pid<Void> watched) {}
    codec.register(Declared.class);
    assertRefused(new Box<>(List.of(1, new Stranger(1))), "Box.content[1] is a", "not registered");
    assertRefused(new Box<>(new Opaque() {}), "Box.content is a", "cannot leave its node");
    assertRefused(new Box<>(new int[1]), "Box.content is a int[]; use List.copyOf");
    assertRefused(new Box<Object>(Collections.singleton(null)), "Box.content[element] is null");
    assertRefused(new Declared(new ArrayList<>(), null), "Declared.names", "declare it as a List");
    assertRefused(Collections.nCopies(73, Bytes.copyOf(new byte[1 << 20])), "more than 72 MiB");
  }

  @Test
  void theDeepestValueThatCanBeSentCanBeRead() {
    Object value = Bytes.EMPTY;
    for (int level = 0; level < Messages.MAX_DEPTH; level++) {
      value = level % 2 == 0 ? new Box<>(value) : List.of(value);
    }
    Object decoded = codec.decode(codec.encode(value), Object.class);
    assertThat(decoded).isEqualTo(value);
    assertThat(Messages.weigh(decoded)).isPositive();
    assertRefused(new Box<>(value), "nested more than 100 deep");
  }

  @Test
  void onlyRegisteredTypesAreDecoded() {
    byte[] bytes = new Codec().register(Stranger.class).encode(new Stranger(1));
    assertThatThrownBy(() -> codec.decode(bytes, Object.class))
        .isInstanceOf(DecodeException.class)
        .hasMessageContaining("is not registered here");
    assertThatThrownBy(() -> codec.decode(codec.encode("text"), Chat.class))
        .isInstanceOf(DecodeException.class)
        .hasMessageContaining("found a java.lang.String");
  }

  @Test
  void aTypeThatCanNeverBeEncodedIsRefusedAtOnce() {
    record Declared(ArrayList<String> names) {}
    assertThatThrownBy(() -> codec.register(Declared.class)).hasMessageContaining("ArrayList");
    assertThatThrownBy(() -> codec.register(Runnable.class)).hasMessageContaining("is not sealed");
    assertThatThrownBy(() -> codec.register(StringBuilder.class)).hasMessageContaining("a String");
  }

  private void assertRefused(Object value, String... expected) {
    Output out = new Output().writeByte(1);
    assertThatThrownBy(() -> codec.encode(value, out))
        .isInstanceOf(InvalidMessageException.class)
        .hasMessageContainingAll(expected);
    assertThat(out.toArray()).containsExactly(1);
  }
}
