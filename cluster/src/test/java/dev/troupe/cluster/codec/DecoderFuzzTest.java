package dev.troupe.cluster.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.process.message.Messages;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Whatever the bytes, decoding throws {@link DecodeException} or gives a sound message. */
class DecoderFuzzTest {
  private static final int ROUNDS = Integer.getInteger("fuzz.rounds", 300_000);

  private final Codec codec = Samples.codec();
  private final List<byte[]> corpus = Samples.all().stream().map(codec::encode).toList();
  private final SplittableRandom random = new SplittableRandom(Long.getLong("fuzz.seed", 1));

  @Test
  void mutatedMessagesAreRefusedOrSound() {
    int accepted = 0;
    for (int round = 0; round < ROUNDS; round++) {
      byte[] bytes = pick();
      for (int left = random.nextInt(1, 4); left > 0 && bytes.length > 0; left--) {
        bytes = mutate(bytes);
      }
      try {
        accepted += isAccepted(bytes) ? 1 : 0;
      } catch (RuntimeException | Error failure) {
        throw new AssertionError("On " + HexFormat.of().formatHex(bytes), failure);
      }
    }
    assertThat(accepted).as("mutants that reached the end").isBetween(ROUNDS / 50, ROUNDS / 2);
  }

  @Test
  void everyTruncationIsRefused() {
    for (byte[] whole : corpus) {
      for (int length = 0; length < whole.length; length++) {
        assertThat(isAccepted(Arrays.copyOf(whole, length))).isFalse();
      }
    }
  }

  @Test
  void endlessNestingOverflowsNoStackWhetherReadOrSkipped() {
    byte[] box = codec.encode(new Samples.Box<>(null));
    Output read = new Output();
    Output skipped =
        new Output().write(box, 0, box.length - 1).writeInt(ValueKind.LIST).writeVarint(1);
    for (Output out : List.of(read, skipped)) {
      for (int level = 0; level < 100_000; level++) {
        out.writeByte(ValueKind.LIST).writeVarint(1);
      }
      assertThatThrownBy(() -> codec.decode(out.toArray(), Object.class))
          .isInstanceOf(DecodeException.class)
          .hasMessageContaining("nested");
    }
  }

  private boolean isAccepted(byte[] bytes) {
    Object value;
    try {
      value = codec.decode(bytes, Object.class);
    } catch (DecodeException _) {
      return false;
    }
    Messages.weigh(value);
    assertThat(codec.decode(codec.encode(value), Object.class)).isEqualTo(value);
    return true;
  }

  private byte[] pick() {
    return corpus.get(random.nextInt(corpus.size())).clone();
  }

  private byte[] mutate(byte[] bytes) {
    int at = random.nextInt(bytes.length);
    switch (random.nextInt(6)) {
      case 0 -> bytes[at] ^= (byte) (1 << random.nextInt(8));
      case 1 -> bytes[at] = (byte) random.nextInt(ValueKind.ZONED_DATE_TIME + 2);
      case 2 -> Arrays.fill(bytes, at, Math.min(bytes.length, at + 9), (byte) 0xFF);
      case 3 -> bytes[at] = (byte) random.nextInt();
      case 4 -> {
        return splice(bytes, at, bytes, random.nextInt(bytes.length));
      }
      default -> {
        byte[] other = pick();
        return splice(bytes, at, other, random.nextInt(other.length));
      }
    }
    return bytes;
  }

  private static byte[] splice(byte[] head, int until, byte[] tail, int from) {
    return new Output().write(head, 0, until).write(tail, from, tail.length - from).toArray();
  }
}
