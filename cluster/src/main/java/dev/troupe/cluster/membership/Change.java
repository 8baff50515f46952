package dev.troupe.cluster.membership;

import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Horizon;
import dev.troupe.cluster.view.Logs;
import dev.troupe.cluster.view.Loss;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * What differs between two agreements, packed: a seat takes ten bytes. The change from nothing is
 * the whole agreement, so one format serves the log, the network and the disk.
 */
public record Change(Bytes bytes) {
  private static final byte FORMAT = 10;

  // A disk may still have a view in any earlier format. These are the first to have each part.
  private static final byte WITH_LOCATIONS = 2;
  private static final byte WITH_REMOVED = 3;
  private static final byte WITH_LINEAGES = 4;
  private static final byte WITH_HORIZON = 5;
  private static final byte WITH_THREE_DISKS = 6;
  private static final byte WITH_LIMITS = 7;
  private static final byte WITH_FORMER_HOMES = 8;
  private static final byte WITH_VACANCIES = 9;
  private static final byte WITH_VERSION = 10;

  private interface Writer<T> {
    void write(T element) throws IOException;
  }

  private interface Reader<T> {
    T read() throws IOException;
  }

  static Change whole(Agreement agreement) {
    return between(Agreement.NONE, agreement);
  }

  static Change between(Agreement base, Agreement next) {
    var bytes = new ByteArrayOutputStream();
    try (var out = new DataOutputStream(bytes)) {
      out.writeByte(FORMAT);
      out.writeLong(base.number());
      out.writeLong(next.number());
      out.writeLong(next.cluster());
      out.writeLong(next.epoch());
      writeAll(out, next.voters(), voter -> writeId(out, voter));
      writeAll(out, next.outgoing(), voter -> writeId(out, voter));
      writeMembers(out, base.view().members(), next.view().members());
      writeAll(out, next.view().leaving(), out::writeUTF);
      writeAll(out, next.view().declared(), out::writeUTF);
      writeNumbers(out, Map.of(), next.view().unconfirmed());
      writeLocations(out, base.locations(), next.locations());
      writeAll(out, next.removed(), node -> writeId(out, node));
      writeGroups(out, base.view().groups(), next.view());
      writeNumbers(out, base.view().admitted(), next.view().admitted());
      writeHorizon(out, next.view().horizon());
      writeLoss(out, next.view().loss());
      writeLogs(out, base.view().logs(), next.view().logs());
      out.writeInt(next.view().version());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Change(Bytes.copyOf(bytes.toByteArray()));
  }

  /** The number of the agreement that it applies to. */
  long base() {
    return bytes.asBuffer().getLong(1);
  }

  /** The number of the agreement that it leads to. */
  long number() {
    return bytes.asBuffer().getLong(9);
  }

  long cluster() {
    return bytes.asBuffer().getLong(17);
  }

  Agreement applyTo(Agreement base) {
    try (var in = new DataInputStream(new ByteArrayInputStream(bytes.toArray()))) {
      byte format = in.readByte();
      if (format < 1 || format > FORMAT || in.readLong() != base.number()) {
        throw new IOException("a view in an unknown format, or meant to follow another view");
      }
      long number = in.readLong();
      long cluster = in.readLong();
      long epoch = in.readLong();
      List<NodeId> voters = readAll(in, () -> readId(in));
      List<NodeId> outgoing = readAll(in, () -> readId(in));
      Map<String, Member> members = readMembers(in, base.view().members());
      Set<String> leaving = Set.copyOf(readAll(in, in::readUTF));
      Set<String> declared = Set.copyOf(readAll(in, in::readUTF));
      Map<String, Long> unconfirmed =
          format < WITH_LOCATIONS ? Map.of() : readNumbers(in, Map.of());
      Map<NodeId, NodeLocation> locations =
          format < WITH_LOCATIONS ? Map.of() : readLocations(in, base.locations(), format);
      List<NodeId> removed = format < WITH_REMOVED ? List.of() : readAll(in, () -> readId(in));
      List<Group> groups =
          readGroups(in, base.view().groups(), List.copyOf(members.keySet()), format);
      var view = new View(number, members, leaving, declared, unconfirmed, groups).speaking(0);
      if (format >= WITH_HORIZON) {
        Map<String, Long> admitted = readNumbers(in, base.view().admitted());
        admitted.keySet().retainAll(members.keySet());
        view =
            new View(
                number,
                members,
                leaving,
                declared,
                unconfirmed,
                groups,
                admitted,
                readHorizon(in),
                readLoss(in),
                readLogs(in, base.view().logs(), format),
                format < WITH_VERSION ? 0 : in.readInt());
      }
      return new Agreement(cluster, epoch, voters, outgoing, view, locations, removed);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public String toString() {
    return "view " + base() + " to " + number() + " in " + bytes.length() + " bytes";
  }

  private static void writeMembers(
      DataOutputStream out, Map<String, Member> before, Map<String, Member> after)
      throws IOException {
    writeAll(
        out,
        before.keySet().stream().filter(name -> !after.containsKey(name)).toList(),
        out::writeUTF);
    writeAll(
        out,
        after.values().stream()
            .filter(member -> !member.equals(before.get(member.name())))
            .toList(),
        member -> {
          writeId(out, member.id());
          out.writeUTF(member.address().host());
          out.writeShort(member.address().port());
          out.writeUTF(member.zone());
        });
  }

  private static Map<String, Member> readMembers(DataInputStream in, Map<String, Member> before)
      throws IOException {
    Map<String, Member> members = new TreeMap<>(before);
    readAll(in, in::readUTF).forEach(members::remove);
    Reader<Member> reader =
        () ->
            new Member(readId(in), new Address(in.readUTF(), in.readUnsignedShort()), in.readUTF());
    readAll(in, reader).forEach(member -> members.put(member.name(), member));
    return members;
  }

  /** Writes the entries that are new or changed. */
  private static void writeNumbers(
      DataOutputStream out, Map<String, Long> before, Map<String, Long> after) throws IOException {
    writeAll(
        out,
        after.entrySet().stream()
            .filter(entry -> !entry.getValue().equals(before.get(entry.getKey())))
            .toList(),
        entry -> {
          out.writeUTF(entry.getKey());
          out.writeLong(entry.getValue());
        });
  }

  private static Map<String, Long> readNumbers(DataInputStream in, Map<String, Long> before)
      throws IOException {
    Map<String, Long> numbers = new HashMap<>(before);
    for (int left = in.readUnsignedShort(); left > 0; left--) {
      numbers.put(in.readUTF(), in.readLong());
    }
    return numbers;
  }

  private static void writeHorizon(DataOutputStream out, Horizon horizon) throws IOException {
    out.writeLong(horizon.passed());
    out.writeLong(horizon.earlier());
    out.writeLong(horizon.due());
    out.writeBoolean(horizon.quiet());
    writeAll(out, horizon.givenUp(), node -> writeId(out, node));
  }

  private static Horizon readHorizon(DataInputStream in) throws IOException {
    return new Horizon(
        in.readLong(),
        in.readLong(),
        in.readLong(),
        in.readBoolean(),
        readAll(in, () -> readId(in)));
  }

  private static void writeLoss(DataOutputStream out, Loss loss) throws IOException {
    writeShards(out, Map.of(), loss.shards());
    writeAll(out, loss.homes(), out::writeUTF);
  }

  private static Loss readLoss(DataInputStream in) throws IOException {
    return new Loss(readShards(in, Map.of()), Set.copyOf(readAll(in, in::readUTF)));
  }

  private static void writeLogs(DataOutputStream out, Logs before, Logs after) throws IOException {
    out.writeLong(after.since());
    writeShards(out, before.lostIn(), after.lostIn());
    out.writeLong(after.acceptedThrough());
    writeAll(out, after.topicKinds(), out::writeUTF);
    out.writeBoolean(after.needThreeDisks());
    var changed = new TreeSet<>(before.limits().keySet());
    changed.addAll(after.limits().keySet());
    changed.removeIf(node -> before.limitsOf(node).equals(after.limitsOf(node)));
    writeAll(
        out,
        changed,
        node -> {
          out.writeUTF(node);
          writeNumbers(out, Map.of(), after.limitsOf(node));
        });
  }

  private static Logs readLogs(DataInputStream in, Logs before, byte format) throws IOException {
    return new Logs(
        in.readLong(),
        readShards(in, before.lostIn()),
        in.readLong(),
        Set.copyOf(readAll(in, in::readUTF)),
        format >= WITH_THREE_DISKS && in.readBoolean(),
        format < WITH_LIMITS ? Map.of() : readLimits(in, before));
  }

  private static Map<String, Map<String, Long>> readLimits(DataInputStream in, Logs before)
      throws IOException {
    var limits = new HashMap<>(before.limits());
    for (int left = in.readUnsignedShort(); left > 0; left--) {
      limits.put(in.readUTF(), readNumbers(in, Map.of()));
    }
    return limits;
  }

  /** Writes the entries that are new or changed. */
  private static void writeShards(
      DataOutputStream out, Map<Integer, Long> before, Map<Integer, Long> after)
      throws IOException {
    writeAll(
        out,
        after.entrySet().stream()
            .filter(entry -> !entry.getValue().equals(before.get(entry.getKey())))
            .toList(),
        entry -> {
          out.writeShort(entry.getKey());
          out.writeLong(entry.getValue());
        });
  }

  private static Map<Integer, Long> readShards(DataInputStream in, Map<Integer, Long> before)
      throws IOException {
    Map<Integer, Long> shards = new HashMap<>(before);
    for (int left = in.readUnsignedShort(); left > 0; left--) {
      shards.put(in.readUnsignedShort(), in.readLong());
    }
    return shards;
  }

  /**
   * A start of a node never moves, so only the new ones are written, and those with a new lineage.
   */
  private static void writeLocations(
      DataOutputStream out, Map<NodeId, NodeLocation> before, Map<NodeId, NodeLocation> after)
      throws IOException {
    writeAll(
        out,
        after.entrySet().stream()
            .filter(entry -> !entry.getValue().equals(before.get(entry.getKey())))
            .toList(),
        entry -> {
          writeId(out, entry.getKey());
          out.writeLong(entry.getValue().boot());
          out.writeLong(entry.getValue().port());
          out.writeLong(entry.getValue().folder());
          out.writeLong(entry.getValue().hardware());
          out.writeLong(entry.getValue().lineage());
        });
  }

  private static Map<NodeId, NodeLocation> readLocations(
      DataInputStream in, Map<NodeId, NodeLocation> before, byte format) throws IOException {
    Map<NodeId, NodeLocation> locations = new HashMap<>(before);
    for (int left = in.readUnsignedShort(); left > 0; left--) {
      NodeId node = readId(in);
      var location = new NodeLocation(in.readLong(), in.readLong(), in.readLong(), in.readLong());
      locations.put(node, format < WITH_LINEAGES ? location : location.with(in.readLong()));
    }
    return locations;
  }

  private static void writeGroups(DataOutputStream out, List<Group> before, View after)
      throws IOException {
    List<String> names = List.copyOf(after.members().keySet());
    List<Integer> changed =
        IntStream.range(0, after.groups().size())
            .filter(shard -> before.isEmpty() || !before.get(shard).equals(after.group(shard)))
            .boxed()
            .toList();
    writeAll(
        out,
        changed,
        shard -> {
          out.writeShort(shard);
          Group group = after.group(shard);
          out.writeLong(group.placedIn());
          writeAll(
              out, group.places(), place -> out.writeShort(Collections.binarySearch(names, place)));
          writeAll(out, group.taken(), out::writeLong);
          out.writeByte(group.formerSize());
          out.writeBoolean(group.dismissesLast());
          writeAll(out, group.formerHomes(), out::writeUTF);
          out.writeBoolean(group.vacancy().isPresent());
          if (group.vacancy().isPresent()) {
            out.writeLong(group.since());
          }
        });
  }

  private static List<Group> readGroups(
      DataInputStream in, List<Group> before, List<String> names, byte format) throws IOException {
    List<Group> groups = new ArrayList<>(before);
    for (int left = in.readUnsignedShort(); left > 0; left--) {
      int shard = in.readUnsignedShort();
      long since = in.readLong();
      List<String> seats = readAll(in, () -> names.get(in.readUnsignedShort()));
      Group group =
          format < WITH_HORIZON
              ? new Group(seats, since)
              : new Group(
                  seats,
                  since,
                  readAll(in, in::readLong),
                  in.readByte(),
                  format >= WITH_THREE_DISKS && in.readBoolean(),
                  format < WITH_FORMER_HOMES ? List.of() : readAll(in, in::readUTF),
                  Optional.empty());
      if (format >= WITH_VACANCIES && in.readBoolean()) {
        long seatedIn = in.readLong();
        group = seatedIn > since ? group.withLeaver().seatingHeir(seatedIn) : group.withLeaver();
      }
      if (shard == groups.size()) {
        groups.add(group);
      } else {
        groups.set(shard, group);
      }
    }
    return groups;
  }

  private static void writeId(DataOutputStream out, NodeId id) throws IOException {
    out.writeUTF(id.name());
    out.writeLong(id.incarnation());
  }

  private static NodeId readId(DataInputStream in) throws IOException {
    return new NodeId(in.readUTF(), in.readLong());
  }

  private static <T> void writeAll(DataOutputStream out, Collection<T> elements, Writer<T> writer)
      throws IOException {
    out.writeShort(elements.size());
    for (T element : elements) {
      writer.write(element);
    }
  }

  private static <T> List<T> readAll(DataInputStream in, Reader<T> reader) throws IOException {
    List<T> elements = new ArrayList<>();
    for (int left = in.readUnsignedShort(); left > 0; left--) {
      elements.add(reader.read());
    }
    return List.copyOf(elements);
  }
}
