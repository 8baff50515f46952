import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.codec.Input;
import dev.troupe.cluster.codec.Output;
import dev.troupe.process.message.Messages;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Random;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Time and garbage per message, over several classes in turn so that no call site stays monomorphic.
 *
 * <p>java -cp process/target/classes:cluster/target/classes experiments/codec/CodecCost.java
 */
public class CodecCost {
  record Tick(long at, int count) {}

  record Post(long room, int sender, long sequence, long sentAt, String text) {}

  record Tagged(Post post, List<String> tags) {}

  public static void main(String[] arguments) {
    Codec codec = new Codec().register(Tick.class, Tagged.class);
    Random random = new Random(1);
    List<Object[]> cases =
        List.of(
            make(index -> new Tick(random.nextLong(), index)),
            make(index -> post(random, "x")),
            make(index -> post(random, "é")),
            make(index -> post(random, "😀")),
            make(index -> new Tagged(post(random, "x"), List.of("a", "bc", "def"))));
    List<String> names = List.of("tick", "post", "post, Latin-1", "post, emoji", "tagged post");
    Output out = new Output();
    Input in = new Input();
    for (int round = 0; round < 3; round++) {
      for (Object[] messages : cases) {
        byte[][] bytes = java.util.Arrays.stream(messages).map(codec::encode).toArray(byte[][]::new);
        String weigh = cost(index -> Messages.weigh(messages[index]));
        String encode =
            cost(
                index -> {
                  codec.encode(messages[index], out.clear());
                  return out.size();
                });
        String decode =
            cost(
                index ->
                    codec.decode(in.wrap(bytes[index], 0, bytes[index].length), Object.class) == out
                        ? 1
                        : 0);
        if (round == 2) {
          System.out.printf(
              "%-14s weigh %s  encode %s  decode %s%n",
              names.get(cases.indexOf(messages)), weigh, encode, decode);
        }
      }
    }
  }

  static Post post(Random random, String last) {
    String text = "y".repeat(random.nextInt(20, 180)) + last;
    return new Post(random.nextInt(80_000), random.nextInt(), random.nextInt(9999), System.nanoTime(), text);
  }

  static Object[] make(java.util.function.IntFunction<Object> message) {
    return IntStream.range(0, 1024).mapToObj(message).toArray();
  }

  static long sink;

  static String cost(IntToLongFunction action) {
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    int count = 2_000_000;
    long allocated = threads.getCurrentThreadAllocatedBytes();
    long start = System.nanoTime();
    for (int index = 0; index < count; index++) {
      sink += action.applyAsLong(index & 1023);
    }
    return "%5.1f ns %3d B"
        .formatted(
            (System.nanoTime() - start) / (double) count,
            (threads.getCurrentThreadAllocatedBytes() - allocated) / count);
  }
}
