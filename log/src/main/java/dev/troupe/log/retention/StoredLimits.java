package dev.troupe.log.retention;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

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
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What each node has last asked to keep. It is stored in a small file, so that it outlasts a
 * restart while that node is away.
 *
 * <p>Silence lowers no limit. What a removed node has asked for beyond the members holds until they
 * lower that limit, or each of them asks for as much.
 */
final class StoredLimits {
  private static final Logger LOG = LoggerFactory.getLogger(StoredLimits.class);
  private static final String FILE = "logs.limits";
  private static final Duration BEFORE_ANOTHER_TRY = Duration.ofSeconds(1);

  private record Asker(String node, Bytes prefix) {}

  private final Host<?> host;
  private final Disk disk;

  private final Map<Asker, KeptLimits> asked = new LinkedHashMap<>();
  private Map<Asker, KeptLimits> onDisk;
  private Set<String> members = Set.of();
  private boolean isWriting;

  /** It blocks, to read the file. */
  StoredLimits(Host<?> host, Disk disk) {
    this.host = host;
    this.disk = disk;
    try {
      read();
    } catch (IOException e) {
      LOG.warn("{} is unreadable, so the retention that absent nodes ask for is unknown", FILE, e);
    }
    onDisk = Map.copyOf(asked);
  }

  void onMembers(Set<String> names) {
    if (!names.equals(members)) {
      members = names;
      mostOf(_ -> true).keySet().forEach(prefix -> reviewRemoved(prefix, ofMembers(prefix)));
    }
  }

  void onSaid(String member, Bytes prefix, KeptLimits kept) {
    var asker = new Asker(member, prefix);
    if (!kept.equals(asked.get(asker))) {
      KeptLimits before = ofMembers(prefix);
      asked.put(asker, kept);
      reviewRemoved(prefix, before);
    }
  }

  /** The test takes a node's name and a prefix. */
  void forgetIf(BiPredicate<String, Bytes> test) {
    asked.keySet().removeIf(asker -> test.test(asker.node(), asker.prefix()));
  }

  /** For each prefix, the most that any of some nodes asks for. */
  Map<Bytes, KeptLimits> mostOf(Predicate<String> nodes) {
    var most = new TreeMap<Bytes, KeptLimits>();
    asked.forEach(
        (asker, kept) -> {
          if (nodes.test(asker.node())) {
            most.merge(asker.prefix(), kept, KeptLimits::max);
          }
        });
    return most;
  }

  private KeptLimits ofMembers(Bytes prefix) {
    return ofEachMember(prefix).stream().reduce(KeptLimits.NONE, KeptLimits::max);
  }

  private List<KeptLimits> ofEachMember(Bytes prefix) {
    return members.stream()
        .map(member -> asked.getOrDefault(new Asker(member, prefix), KeptLimits.NONE))
        .filter(it -> !it.equals(KeptLimits.NONE))
        .toList();
  }

  /** {@code before} is what the members have asked for until now. */
  private void reviewRemoved(Bytes prefix, KeptLimits before) {
    List<KeptLimits> now = ofEachMember(prefix);
    List<Asker> removed =
        asked.keySet().stream()
            .filter(it -> !members.contains(it.node()) && it.prefix().equals(prefix))
            .toList();
    for (Asker asker : removed) {
      KeptLimits theirs = requireNonNull(asked.remove(asker));
      var rest =
          new KeptLimits(
              standing(KeptLimits::millis, theirs, before, now),
              standing(KeptLimits::bytes, theirs, before, now));
      if (!rest.equals(KeptLimits.NONE) && !now.isEmpty()) {
        asked.put(asker, rest);
        LOG.warn(
            "{} was removed while it asked to keep more of '{}' than some members do, and that still"
                + " holds. To end it, start a node of that name, or lower the limit on all nodes,"
                + " by however little",
            asker.node(),
            new String(prefix.toArray(), UTF_8));
      }
    }
  }

  private static long standing(
      ToLongFunction<KeptLimits> limit,
      KeptLimits removed,
      KeptLimits before,
      List<KeptLimits> now) {
    long ofRemoved = limit.applyAsLong(removed);
    var ofMembers = now.stream().mapToLong(limit).summaryStatistics();
    return ofMembers.getMax() < limit.applyAsLong(before) || ofMembers.getMin() >= ofRemoved
        ? 0
        : ofRemoved;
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
