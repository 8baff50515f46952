package dev.troupe.state.service;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.codec.PidMapping;
import dev.troupe.cluster.protocol.Custody;
import dev.troupe.cluster.protocol.Handover;
import dev.troupe.cluster.protocol.Hosts;
import dev.troupe.cluster.view.View;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import dev.troupe.process.spi.DeliveryEngine;
import dev.troupe.state.State;
import dev.troupe.state.author.Author;
import dev.troupe.state.author.NoteLog;
import dev.troupe.state.crdt.Baseline;
import dev.troupe.state.crdt.Fence;
import dev.troupe.state.crdt.RemovalIntent;
import dev.troupe.state.crdt.Retirement;
import dev.troupe.state.disk.RocksLibrary;
import dev.troupe.state.disk.RocksStorage;
import dev.troupe.state.disk.Storage;
import dev.troupe.state.gateway.Gateway;
import dev.troupe.state.gateway.ProcessPort;
import dev.troupe.state.handle.NodeState;
import dev.troupe.state.message.StateMessage;
import dev.troupe.state.protocol.StateProtocol;
import dev.troupe.state.read.Scan;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/** Shared state on one node, from the installing of its protocol to the closing of its disk. */
public final class StateService implements AutoCloseable {
  /** An entry has a row for each writer, so a counter may have very many. */
  private static final int SPARE_ROWS = 10_000;

  /** A row may have 1 MiB, and a look at a key must not exhaust the heap. */
  private static final long GLIMPSED_BYTES = 8 << 20;

  private final Storage storage;
  private final Gateway gateway;
  private final Executor protocolThread;
  private final NodeState state;
  private final Codec codec;

  /**
   * Installs the protocol over any storage and any processes.
   *
   * @param copies how many disks a write must be on before it is acknowledged: three, or 1 to give
   *     up surviving the loss of a disk
   */
  public StateService(
      Hosts hosts, Storage storage, int copies, Codec codec, ProcessPort processes) {
    this.storage = storage;
    this.codec = codec;
    var made = new ArrayList<Gateway>(1);
    var steps = new ArrayList<Executor>(1);
    hosts.install(
        StateProtocol.NAME,
        StateMessage.class,
        host -> {
          steps.add(host::execute);
          made.add(new Gateway(host, storage, copies, processes));
          return made.getFirst().protocol();
        });
    gateway = made.getFirst();
    protocolThread = steps.getFirst();
    state = new NodeState(gateway, codec);
  }

  /** Installs the protocol over any storage, for the processes of an engine. */
  public StateService(
      Hosts hosts,
      Storage storage,
      int copies,
      Codec codec,
      DeliveryEngine engine,
      PidMapping pids) {
    this(hosts, storage, copies, codec, new EnginePort(engine, pids, Runnable::run));
  }

  /**
   * Installs the protocol on a real node. Its store in {@code folder} opens when the hosts have
   * started and it may.
   */
  public static StateService open(
      Hosts hosts,
      Path folder,
      BooleanSupplier mayOpen,
      int copies,
      Codec codec,
      DeliveryEngine engine,
      PidMapping pids) {
    var processes = new EnginePort(engine, pids, Thread::startVirtualThread);
    return new StateService(
        hosts, RocksStorage.markedOutside(folder, mayOpen), copies, codec, processes);
  }

  /** See {@link RocksLibrary#checkUsable}. */
  public static void checkUsable(Path folder) throws IOException {
    RocksLibrary.checkUsable(folder);
  }

  /** See {@link RocksStorage#keepsStale}. */
  public static boolean keepsStale(Path folder) {
    return new RocksStorage(folder).keepsStale();
  }

  /** See {@link RocksStorage#progressOf}. */
  public static long progressOf(Path folder) {
    return RocksStorage.progressOf(folder);
  }

  /** See {@link RocksStorage#leftWholeBy}. Ask before the store is opened. */
  public static Optional<Long> leftWholeBy(Path folder) {
    return RocksStorage.leftWholeBy(folder);
  }

  /** See {@link RocksStorage#isBehindItsMark}. */
  public static boolean wasRolledBack(Path folder) {
    return RocksStorage.isBehindItsMark(folder);
  }

  /** How much direct memory a store that is {@linkplain #open opened} in this JVM may take. */
  public static long directMemoryBytes() {
    return RocksStorage.memoryBytesInThisJvm();
  }

  /** Says where kept processes note their writes of records. Call it before any of them runs. */
  public void keepNotesIn(Function<Author, NoteLog> logs) {
    gateway.protocol().notes().keepIn(logs);
  }

  /** What the application uses. */
  public State state() {
    return state;
  }

  /** See {@link Gateway#readsInFlight}. */
  public int readsInFlight() {
    return gateway.readsInFlight();
  }

  /** The same data as another version of the application sees it, for simulated upgrades. */
  public State stateWith(Codec other) {
    return new NodeState(gateway, other);
  }

  /** What Troupe uses for its own records, under {@link State#RESERVED_PREFIX}. */
  public State ownState() {
    return state.withReservedKeys();
  }

  /** Reads up to {@code limit} entries of a key of any type, or fewer if they are large. */
  public CompletableFuture<ValuePreview> preview(String key, int limit) {
    var _ = ownState().flag(key); // Checks the key.
    // These lie in the shard of the key that they are about, and their rows are no entries.
    if (Stream.of(Fence.KEYS, RemovalIntent.KEYS, Baseline.KEYS, Retirement.KEYS)
        .anyMatch(key::startsWith)) {
      throw new IllegalArgumentException(
          "'%s' is among Troupe's own records of removals, which cannot be shown".formatted(key));
    }
    var scan = new Scan(key, Bytes.EMPTY, Bytes.EMPTY, limit + SPARE_ROWS, GLIMPSED_BYTES);
    return gateway.read(scan, null, slice -> ValuePreview.of(slice, limit, codec));
  }

  /** See {@link StateProtocol#settledView}. */
  public long settledView() {
    return gateway.protocol().settledView();
  }

  /** Once this node is removed, it stores no more writes and passes on all that it holds. */
  public Handover handover() {
    return new Handover() {
      @Override
      public void onAwaited(List<NodeId> removed, List<NodeId> running) {
        protocolThread.execute(() -> gateway.protocol().onAwaited(removed, running));
      }

      @Override
      public void onWholeDisk() {
        protocolThread.execute(() -> gateway.protocol().holders().onWholeDisk());
      }

      @Override
      public void onOldFolder() {
        protocolThread.execute(gateway.protocol()::onOldFolder);
      }

      @Override
      public Custody custody() {
        return gateway.protocol().custody();
      }

      @Override
      public void onView(View view) {
        protocolThread.execute(() -> gateway.protocol().onView(view));
      }

      @Override
      public boolean isDone() {
        return gateway.protocol().hasHandedOver();
      }
    };
  }

  /** See {@link StateProtocol#whenReady}. */
  public CompletableFuture<Boolean> whenReady() {
    return gateway.protocol().whenReady();
  }

  /** Whether this node vouches for its disk, so that a start after an orderly stop may too. */
  public boolean vouchesForDisk() {
    return gateway.protocol().holders().vouchesForAll();
  }

  /** See {@link StateProtocol#hasLostStore}. */
  public boolean hasLostStore() {
    return gateway.protocol().hasLostStore();
  }

  /** See {@link StateProtocol#hasStaleStore}. */
  public boolean hasStaleStore() {
    return gateway.protocol().hasStaleStore();
  }

  /** See {@link StateProtocol#shardsBehind}. */
  public List<Integer> shardsBehind() {
    return gateway.protocol().shardsBehind();
  }

  /** See {@link StateProtocol#shardsLagging}. */
  public List<Integer> shardsLagging() {
    return gateway.protocol().shardsLagging();
  }

  /** No write that this node keeps for a home which lacks it is older than this. */
  public Duration ageOfHints() {
    return gateway.protocol().condition().shardsToHandOver() == 0
        ? Duration.ZERO
        : Duration.ofNanos(gateway.nanoTime() - gateway.protocol().hintsHomeAsOf());
  }

  /** The nodes without which some of this node's shards cannot be read, as of a moment ago. */
  public List<String> awaited() {
    return gateway.protocol().condition().awaited();
  }

  /** Fails what is in flight, and all that follows. Halt the hosts first. It needs no disk. */
  public void failRequests() {
    gateway.close();
  }

  /** Fails what is still in flight and closes the disk. Stop the hosts first. */
  @Override
  public void close() {
    gateway.close();
    storage.close();
  }
}
