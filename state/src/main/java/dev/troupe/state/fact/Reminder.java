package dev.troupe.state.fact;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import dev.troupe.state.State;
import java.nio.ByteBuffer;
import java.util.UUID;

/**
 * A row that asks for another search for the spellings of a fence's scope. It lies under one key
 * for each type of collection, and there under its fingerprint and then its owner.
 *
 * @param fingerprint that of the code with which the fence's writer reads elements and keys
 * @param owner the start of a node that searches by itself for as long as it runs
 */
public record Reminder(Bytes fingerprint, NodeId owner, Fence fence) {
  /** The place within which all of them lie. */
  public static final Bytes ROOT = Places.root("reminder");

  /** The key of those for one type of collection. */
  public static String keyFor(String type) {
    return State.RESERVED_PREFIX + "reminder/" + UUID.nameUUIDFromBytes(type.getBytes(UTF_8));
  }

  /** The place within which those with a fingerprint lie. */
  public static Bytes placeOf(Bytes fingerprint) {
    return Places.child(ROOT, fingerprint.toArray());
  }

  /** The one that a row stands for. */
  public static Reminder of(Row row) {
    Bytes fingerprint = Bytes.copyOf(Places.segment(row.place(), ROOT.length()));
    var owner = ByteBuffer.wrap(Places.segment(row.place(), placeOf(fingerprint).length()));
    long incarnation = owner.getLong();
    String key = new String(Places.segment(row.value(), 0), UTF_8);
    int keyEnd = Places.childToward(row.value(), 0).length();
    Bytes value = Bytes.copyOf(Places.segment(row.value(), keyEnd));
    return new Reminder(
        fingerprint,
        new NodeId(UTF_8.decode(owner).toString(), incarnation),
        Fence.of(new Row(key, Bytes.EMPTY, 0, 0, value)));
  }

  /** The place within which all lie that have the same fingerprint and owner. */
  public Bytes placeOfOwner() {
    var node = new ByteSink().writeLong(owner.incarnation()).write(owner.name().getBytes(UTF_8));
    return Places.child(placeOf(fingerprint), node.toBytes().toArray());
  }

  /** As a row, which displaces its owner's last one for the same kind of write there. */
  public Row toRow(Mint mint, int shard) {
    // That row is never stored as such, so it must use up no dot.
    Row inner = fence.toRow(new Mint(0, false));
    Bytes key = Places.child(Bytes.EMPTY, inner.key().getBytes(UTF_8));
    var subject = new ByteSink().writeVarint(fence.lineage() == null ? 0 : 1);
    UUID hash = UUID.nameUUIDFromBytes(subject.write(key).write(fence.scope()).toBytes().toArray());
    return mint.row(
        keyFor(Places.type(fence.scope())),
        Places.child(placeOfOwner(), hash.toString().getBytes(UTF_8)),
        mint.next(shard),
        Places.child(key, inner.value().toArray()));
  }
}
