import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.codec.Input;
import dev.troupe.cluster.codec.Output;
import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Dots;
import dev.troupe.topics.Key;
import dev.troupe.topics.log.KeyHash;

// Times the users of the keyed hash and of varints. Run it on the class path of each build.
public record Post(long room, long number, int hops, String author, String text) {}

long sink;

void main() {
  var codec = new Codec().register(Post.class);
  var post = new Post(70_000, 1L << 40, 3, "user-123456", "x".repeat(100));
  var out = new Output();
  var in = new Input();
  byte[] encoded = codec.encode(post);
  byte[] set =
      codec.encode(Set.copyOf(IntStream.range(0, 100).mapToObj(n -> "user-" + n * 7919).toList()));
  var dots = new Dots();
  IntStream.range(1, 100).forEach(n -> dots.add(7, n * n * 3));
  Bytes runs = dots.encode();
  var key = new Key("user-123456", "3f9c2a71-000123");
  for (int round = 0; round < 3; round++) {
    var line = new StringJoiner(" ");
    line.add("encode " + time(() -> { codec.encode(post, out.clear()); return out.size(); }));
    line.add("decode " + time(() -> codec.decode(in.wrap(encoded, 0, encoded.length), Post.class).room()));
    line.add("set " + time(() -> codec.decode(set, Set.class).size()));
    line.add("dots-out " + time(() -> dots.encode().length()));
    line.add("dots-in " + time(() -> Dots.decode(runs).isEmpty() ? 0 : 1));
    line.add("key " + time(() -> KeyHash.of(key, sink)));
    IO.println(line);
  }
  IO.println(KeyHash.of(key, 42) + " " + KeyHash.of(new Key("é😀", "1234"), -1));
}

/** Nanoseconds a call, in the best of 100 batches. */
long time(LongSupplier work) {
  long best = Long.MAX_VALUE;
  for (int batch = 0; batch < 100; batch++) {
    long start = System.nanoTime();
    for (int call = 0; call < 1000; call++) {
      sink += work.getAsLong();
    }
    best = Math.min(best, System.nanoTime() - start);
  }
  return best / 1000;
}
