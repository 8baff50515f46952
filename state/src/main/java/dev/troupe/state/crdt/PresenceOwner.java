package dev.troupe.state.crdt;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The process that an ephemeral row belongs to, which is the one segment of its place. */
public record PresenceOwner(NodeId node, long number) {
  /** Whose row this is. */
  public static PresenceOwner of(Row row) {
    byte[] segment = Places.segment(row.place(), Places.rootLength(row.place()));
    var in = ByteBuffer.wrap(segment);
    var name = new String(segment, 2 * Long.BYTES, segment.length - 2 * Long.BYTES, UTF_8);
    return new PresenceOwner(new NodeId(name, in.getLong(0)), in.getLong(Long.BYTES));
  }

  /** Its place under the root of a type. */
  public Bytes place(Bytes root) {
    byte[] name = node.name().getBytes(UTF_8);
    var out = ByteBuffer.allocate(2 * Long.BYTES + name.length);
    return Places.child(root, out.putLong(node.incarnation()).putLong(number).put(name).array());
  }

  /** The value of an ephemeral row: metadata, and the number of a view that holds its node. */
  public static Bytes value(Bytes metadata, long view) {
    return Places.withNumber(metadata, view);
  }

  /** The metadata in an ephemeral row. */
  public static byte[] metadata(Row row) {
    return Arrays.copyOf(row.value().toArray(), row.value().length() - Long.BYTES);
  }

  /** Whether a view shows that the start of the node that wrote an ephemeral row is over. */
  public static boolean hasEnded(Row row, View view) {
    long writtenInView = row.value().asBuffer().getLong(row.value().length() - Long.BYTES);
    NodeId node = of(row).node;
    Member member = view.members().get(node.name());
    return view.number() >= writtenInView && (member == null || !member.id().equals(node));
  }
}
