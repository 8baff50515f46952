import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.codec.Output;
import dev.troupe.log.wire.LogMessage;
import dev.troupe.log.wire.LogMessage.Request;
import dev.troupe.log.wire.LogMessage.Requests;
import dev.troupe.log.wire.LogOperation.Commit;
import dev.troupe.process.Bytes;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A message of 60 commits there and back: through the codec, and packed into one array. */
public class Packing {
  record Packed(long first, Bytes all) {}

  static final Codec CODEC = new Codec();
  static final Output OUT = new Output();

  public static void main(String[] arguments) {
    CODEC.register(LogMessage.class, Packed.class);
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    for (int bytes : new int[] {400, 400, 8_000}) {
      List<Request> all = new ArrayList<>();
      for (int i = 0; i < 60; i++) {
        all.add(new Request(i, 7, new Commit(zeros(14), zeros(bytes))));
      }
      for (boolean packs : new boolean[] {false, true}) {
        int rounds = 20_000_000 / bytes;
        long nanos = threads.getCurrentThreadCpuTime();
        long garbage = threads.getCurrentThreadAllocatedBytes();
        long count = 0;
        for (int i = 0; i < rounds; i++) {
          count += (packs ? packed(all) : coded(all)).size();
        }
        System.out.printf(
            "%d bytes, %s: %d ns and %d bytes of garbage a commit%n",
            bytes,
            packs ? "packed" : "codec",
            (threads.getCurrentThreadCpuTime() - nanos) / count,
            (threads.getCurrentThreadAllocatedBytes() - garbage) / count);
      }
    }
  }

  static Bytes zeros(int length) {
    return Bytes.copyOf(new byte[length]);
  }

  static List<Request> coded(List<Request> all) {
    CODEC.encodeBriefly(new Requests(1, all), OUT.clear());
    return ((Requests) CODEC.decode(OUT.toArray(), LogMessage.class)).all();
  }

  static final ByteBuffer SCRATCH = ByteBuffer.allocate(1 << 20);

  static List<Request> packed(List<Request> all) {
    ByteBuffer out = SCRATCH.clear();
    for (Request request : all) {
      var commit = (Commit) request.operation();
      out.putShort((short) request.shard()).putLong(request.roster());
      out.putInt(commit.name().length()).put(commit.name().asBuffer());
      out.putInt(commit.entry().length()).put(commit.entry().asBuffer());
    }
    CODEC.encodeBriefly(new Packed(1, Bytes.copyOf(out.array(), 0, out.position())), OUT.clear());
    ByteBuffer in = CODEC.decode(OUT.toArray(), Packed.class).all().asBuffer();
    List<Request> found = new ArrayList<>();
    while (in.hasRemaining()) {
      found.add(new Request(in.getShort(), in.getLong(), new Commit(bytes(in), bytes(in))));
    }
    return found;
  }

  static Bytes bytes(ByteBuffer in) {
    int length = in.getInt();
    in.get(SCRATCH.array(), 0, length);
    return Bytes.copyOf(SCRATCH.array(), 0, length);
  }
}
