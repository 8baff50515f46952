package dev.troupe.log.store;

import dev.troupe.process.Bytes;
import dev.troupe.state.disk.RocksStorage;
import dev.troupe.state.disk.Storage;
import dev.troupe.state.disk.StorageException;
import dev.troupe.state.disk.Table;
import dev.troupe.state.disk.Volumes;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One opening of the logs on a disk, with a part for each kind of thread: {@link Heads} for the one
 * that writes, {@link Entries} for that of each stripe, and {@link SyncedHeads} for any. After a
 * {@link StorageException} it must be made anew.
 */
public final class OpenStore {
  /** The first byte of the keys of the {@link FormerPages}. */
  public static final byte SHORT_LIVED = LogLayout.PAGES;

  private final Table table;
  private final Journal journal;
  private final HeadMemory memory;
  private final Heads heads;
  private final List<Entries> stripes = new ArrayList<>();

  /** Whether this opening has found {@link ShortVolumes}. */
  final boolean hadShortVolumes;

  /**
   * Reads the journal. It writes only after damage, or if the changes that are not sealed do not
   * fit its memory.
   *
   * @param seed a random number
   */
  public OpenStore(Storage storage, int stripeCount, long memoryBytes, long seed) {
    table = storage.open();
    journal = Journal.open(storage, table);
    memory = new HeadMemory(memoryBytes, seed);
    heads = new Heads(table, journal, memory);
    var usedBytes =
        new AtomicLong(numbersUnder(LogLayout.USAGE).values().stream().reduce(0L, Long::sum));
    Volumes files = storage.volumes();
    List<Volume> volumes = Volume.recoverAll(table, files);
    hadShortVolumes = volumes.stream().anyMatch(it -> it.missingBytes > 0);
    var numbers = new AtomicInteger(volumes.isEmpty() ? 0 : volumes.getLast().number);
    for (int stripe = 0; stripe < stripeCount; stripe++) {
      var draft = new Draft(table, stripe, usedBytes);
      List<Volume> own =
          volumes.stream().filter(it -> it.stripe % stripeCount == stripes.size()).toList();
      var payloads = new Payloads(files, draft, stripe, own, numbers::incrementAndGet);
      stripes.add(new Entries(this, stripe, memory, draft, payloads));
    }
    replay();
    stripes.forEach(Entries::mendShortVolumes);
    Rescue.all(storage, this);
  }

  /** Whether the closed store in a folder was emptied, or replaced by an older one. */
  public static boolean wasPutBack(Path folder) {
    return RocksStorage.isBehindItsMark(folder, new Journal.End());
  }

  private void replay() {
    long reached = numbersUnder(LogLayout.REACHED).values().stream().reduce(0L, Math::max);
    journal.replay(new Unsealed());
    if (reached > journal.next()) {
      throw new StorageException("the journal of the logs is older than their rows", true, null);
    }
    memory.onSynced(journal.next());
    stripes.forEach(Entries::advance);
  }

  /** By shard or stripe. An earlier format had one row for all stripes. */
  private Map<Integer, Long> numbersUnder(byte kind) {
    Map<Integer, Long> all = new HashMap<>();
    table.scan(
        new byte[] {kind},
        new byte[] {(byte) (kind + 1)},
        (key, row) -> {
          int number = key.length == 1 ? -1 : ByteBuffer.wrap(key).getShort(1);
          return all.put(number, ByteBuffer.wrap(row).getLong()) == null;
        });
    return all;
  }

  public Heads heads() {
    return heads;
  }

  /** A new one. */
  public SyncedHeads syncedHeads() {
    return new SyncedHeads(table, memory);
  }

  public Entries stripe(int stripe) {
    return stripes.get(stripe);
  }

  public int stripeOf(int shard) {
    return shard % stripes.size();
  }

  Table table() {
    return table;
  }

  Journal journal() {
    return journal;
  }

  HeadMemory memory() {
    return memory;
  }

  /** Returns once all rows that were written are synced. Any thread may call it. */
  public void syncRows() {
    table.sync();
  }

  /** Writes the drafts of all stripes. No other thread may use one meanwhile. */
  void writeAll() {
    stripes.forEach(Entries::writeDraft);
  }

  /** Seals all that is synced, and syncs the rows. No other thread may use a stripe meanwhile. */
  public void sealAll() {
    memory.setDueBelow(memory.synced());
    sealWhatIsDue();
  }

  /** The same for the shards that are due. */
  public void sealWhatIsDue() {
    List<Sealer.Pass> passes = new ArrayList<>();
    for (Entries entries : stripes) {
      entries.advance();
      for (boolean hasMore = true; hasMore; ) {
        hasMore = entries.sealer().sealSome();
        passes.addAll(entries.writeChanges().passes());
      }
    }
    if (!passes.isEmpty()) {
      syncRows();
      passes.forEach(Sealer.Pass::end);
    }
  }

  /** Gives memory the changes that their shards' rows may lack. */
  private final class Unsealed implements Journal.Replay {
    private final Map<Integer, Long> sealedBelow = numbersUnder(LogLayout.SEALED);

    @Override
    public boolean wants(long number, int shard) {
      return number >= sealedBelow.getOrDefault(shard, 0L);
    }

    @Override
    public void onChange(long number, int shard, Bytes name, Bytes stored) {
      Bytes entry = EntryLayout.current(name, stored);
      ShardHeads into = memory.of(shard);
      into.add(number, name, entry, EntryOutline.of(entry), true);
      memory.onAdded(into);
      if (memory.isFull()) {
        memory.onSynced(number + 1);
        sealAll();
      }
    }
  }
}
