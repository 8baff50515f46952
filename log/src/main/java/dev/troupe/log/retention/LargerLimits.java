package dev.troupe.log.retention;

import dev.troupe.cluster.protocol.Disk;
import dev.troupe.cluster.protocol.Host;
import dev.troupe.log.wire.KeptLimits;
import dev.troupe.process.Bytes;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What other members ask to keep beyond this node's own limits. It is stored in a small file, so
 * that it outlasts a restart while they are away. Nodes that agree write nothing.
 */
final class LargerLimits {
  private static final Logger LOG = LoggerFactory.getLogger(LargerLimits.class);
  private static final String FILE = "logs.limits";
  private static final Duration BEFORE_ANOTHER_TRY = Duration.ofSeconds(1);

  private record Asker(String node, Bytes prefix) {}

  private final Host<?> host;
  private final Disk disk;
  private final Map<Bytes, KeptLimits> own;
  private final Map<Asker, KeptLimits> asked = new LinkedHashMap<>();
  private Map<Asker, KeptLimits> onDisk;
  private boolean isWriting;

  /** It blocks, to read the file. {@code own} grows as this node declares its kinds. */
  LargerLimits(Host<?> host, Disk disk, Map<Bytes, KeptLimits> own) {
    this.host = host;
    this.disk = disk;
    this.own = own;
    try {
      read();
    } catch (IOException e) {
      LOG.warn("{} is unreadable, so the retention that absent nodes ask for is unknown", FILE, e);
    }
    onDisk = Map.copyOf(asked);
  }

  void onSaid(String node, Bytes prefix, KeptLimits kept) {
    var asker = new Asker(node, prefix);
    KeptLimits mine = own.get(prefix);
    if (mine == null) {
      asked.replace(asker, kept);
    } else if (mine.max(kept).equals(mine)) {
      asked.remove(asker);
    } else {
      asked.put(asker, kept);
    }
  }

  /** The test takes a node's name and a prefix. */
  void forgetIf(BiPredicate<String, Bytes> test) {
    asked.keySet().removeIf(asker -> test.test(asker.node(), asker.prefix()));
  }

  void forEach(BiConsumer<Bytes, KeptLimits> action) {
    asked.forEach((asker, kept) -> action.accept(asker.prefix(), kept));
  }

  /** The disk follows in a moment. */
  void save() {
    if (!isWriting && !asked.equals(onDisk)) {
      isWriting = true;
      var next = new LinkedHashMap<>(asked);
      host.offload(
          () -> write(next),
          this::onWritten,
          _ -> host.schedule(BEFORE_ANOTHER_TRY, () -> onWritten(onDisk)));
    }
  }

  private void onWritten(Map<Asker, KeptLimits> written) {
    isWriting = false;
    onDisk = written;
    save();
  }

  private void read() throws IOException {
    var in = new DataInputStream(new ByteArrayInputStream(disk.read(FILE).orElse(new byte[0])));
    while (in.available() > 0) {
      var asker = new Asker(in.readUTF(), Bytes.copyOf(in.readNBytes(in.readUnsignedShort())));
      asked.put(asker, new KeptLimits(in.readLong(), in.readLong(), in.readLong()));
    }
  }

  private Map<Asker, KeptLimits> write(Map<Asker, KeptLimits> next) throws IOException {
    var content = new ByteArrayOutputStream();
    var out = new DataOutputStream(content);
    for (var entry : next.entrySet()) {
      out.writeUTF(entry.getKey().node());
      out.writeShort(entry.getKey().prefix().length());
      out.write(entry.getKey().prefix().toArray());
      out.writeLong(entry.getValue().millis());
      out.writeLong(entry.getValue().bytes());
      out.writeLong(entry.getValue().keyMillis());
    }
    disk.write(FILE, content.toByteArray());
    return next;
  }
}
