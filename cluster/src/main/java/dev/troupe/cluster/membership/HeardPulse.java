package dev.troupe.cluster.membership;

import dev.troupe.process.NodeId;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** How far another node's folder had come when this node last heard of it. */
record HeardPulse(NodeId node, NodeLocation location, FolderPulse pulse) {
  static HeardPulse read(DataInput in) throws IOException {
    var node = new NodeId(in.readUTF(), in.readLong());
    var location = new NodeLocation(in.readLong(), in.readLong(), in.readLong(), in.readLong());
    var pulse = new FolderPulse(in.readLong(), in.readLong());
    return new HeardPulse(node, location.with(pulse.lineage()), pulse);
  }

  void write(DataOutput out) throws IOException {
    out.writeUTF(node.name());
    out.writeLong(node.incarnation());
    out.writeLong(location.boot());
    out.writeLong(location.port());
    out.writeLong(location.folder());
    out.writeLong(location.hardware());
    out.writeLong(pulse.lineage());
    out.writeLong(pulse.beats());
  }
}
