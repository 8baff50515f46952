package dev.troupe.cluster.membership;

import dev.troupe.cluster.protocol.Disk;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** A folder's own pulse, followed by those that its node has heard of the others. */
record PulseFile(FolderPulse own, List<HeardPulse> heard) {
  static PulseFile readFrom(Disk disk) throws IOException {
    if (!(disk.read(FolderPulse.FILE).orElse(null) instanceof byte[] bytes)) {
      return new PulseFile(FolderPulse.NONE, List.of());
    }
    var in = new DataInputStream(new ByteArrayInputStream(bytes));
    var own = new FolderPulse(in.readLong(), in.readLong());
    List<HeardPulse> heard = new ArrayList<>();
    while (in.available() > 0) {
      heard.add(HeardPulse.read(in));
    }
    return new PulseFile(own, heard);
  }

  void writeTo(Disk disk) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var out = new DataOutputStream(bytes);
    out.writeLong(own.lineage());
    out.writeLong(own.beats());
    for (HeardPulse other : heard) {
      other.write(out);
    }
    disk.write(FolderPulse.FILE, bytes.toByteArray());
  }
}
