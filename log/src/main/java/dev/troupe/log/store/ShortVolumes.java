package dev.troupe.log.store;

import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Mends the volumes of one stripe that an opening has found missing or too short. The blocks that
 * they lack become gaps, for repairs to fill.
 *
 * <p><b>Invariant:</b> a file gets its length back only once that is synced. So after a crash the
 * next opening finds the same damage, and no row is left to point at zeros.
 */
final class ShortVolumes {
  private static final Logger LOG = LoggerFactory.getLogger(ShortVolumes.class);

  private ShortVolumes() {}

  static void mend(OpenStore store, Entries entries, Draft draft, Payloads payloads) {
    List<Volume> all = payloads.volumes().stream().filter(it -> it.missingBytes > 0).toList();
    if (all.isEmpty()) {
      return;
    }
    for (Volume volume : all) {
      LOG.error(
          "Volume {} of the logs lacks its last {} bytes of {}",
          volume.number,
          volume.missingBytes,
          volume.size);
    }
    for (var search = new RunSearch(draft, payloads::isCutOff); search.hasMore(); ) {
      search.nextPage().forEach(run -> discard(entries, draft, run.key()));
      var _ = entries.writeChanges();
    }
    store.syncRows();
    for (Volume volume : all) {
      int end = volume.size - volume.missingBytes;
      payloads.files().append(volume.number, end, ByteBuffer.allocate(volume.missingBytes));
      payloads.files().sync(volume.number);
      volume.missingBytes = 0;
    }
  }

  private static void discard(Entries entries, Draft draft, byte[] key) {
    ByteBuffer in = ByteBuffer.wrap(key).position(1);
    int shard = in.getShort();
    Bytes name = LogLayout.bytes(in);
    LogSlot slot = entries.slot(shard, name);
    if (draft.get(key) instanceof byte[] row) {
      entries.runs().discard(slot, key, row);
      entries.write(slot);
    }
  }
}
