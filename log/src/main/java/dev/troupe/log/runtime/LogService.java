package dev.troupe.log.runtime;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.protocol.Hosts;
import dev.troupe.log.Persistence;
import dev.troupe.log.Saved;
import dev.troupe.log.protocol.LogProtocol;
import dev.troupe.log.protocol.LogSettings;
import dev.troupe.log.wire.LogMessage;
import dev.troupe.names.KeepAlive;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.resource.Resources;
import dev.troupe.process.Behavior;
import dev.troupe.process.runtime.Engine;
import dev.troupe.state.disk.RocksStorage;
import dev.troupe.state.disk.Storage;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** The logs on one node, from the installing of their protocol to the closing of their disk. */
public final class LogService implements Persistence, AutoCloseable {
  private final Storage storage;
  private final Codec codec;
  private final Resources names;
  private final Runnable useLogs;
  private final Site site;

  /**
   * Installs the protocol.
   *
   * @param useLogs asks membership for a view in which the cluster uses logs
   * @param renewSeats asks it for one in which this start takes all its seats anew
   * @param wallMillis the time of day. Records expire by it
   */
  public LogService(
      Hosts hosts,
      Storage storage,
      LogSettings settings,
      Codec codec,
      Engine engine,
      Resources names,
      Runnable useLogs,
      Runnable renewSeats,
      LongSupplier wallMillis) {
    this.storage = storage;
    this.codec = codec;
    this.names = names;
    this.useLogs = useLogs;
    LogProtocol protocol =
        hosts.install(
            LogProtocol.NAME,
            LogMessage.class,
            host -> new LogProtocol(host, storage, settings, wallMillis, renewSeats));
    site = new Site(engine, protocol, settings.copies());
  }

  /** The disk of a real node. Nothing is written to {@code folder} until the cluster uses logs. */
  public static Storage storageIn(Path folder) {
    return new RocksStorage(folder);
  }

  @Override
  public <M, S> KeepAlive<M> keepSaved(
      String kind,
      Class<S> type,
      S initial,
      Function<Saved<S>, ? extends Behavior<M>> factory,
      KeepAliveOptions options) {
    return keep(kind, new SavedKind<>(site, kind, codec, type, initial, false), factory, options);
  }

  @Override
  public <M, S> KeepAlive<M> keepWithNotes(
      String kind,
      Class<S> type,
      S none,
      Function<Saved<S>, ? extends Behavior<M>> factory,
      KeepAliveOptions options) {
    return keep(kind, new SavedKind<>(site, kind, codec, type, none, true), factory, options);
  }

  /** The logs of a kind with records, each kept for an {@code age} and up to so many bytes. */
  public <S> DurableKind<S> durableKind(
      String kind, Class<S> type, S initial, Duration age, long bytes) {
    var saved = new SavedKind<>(site, kind, codec, type, initial, false);
    useLogs.run();
    return new DurableKind<>(site, kind, saved, age, bytes);
  }

  private <M, S> KeepAlive<M> keep(
      String kind,
      SavedKind<S> saved,
      Function<Saved<S>, ? extends Behavior<M>> factory,
      KeepAliveOptions options) {
    Objects.requireNonNull(factory, "factory");
    KeepAlive<M> declared =
        names.<M, HeldLog>keepAlive(
            kind, saved, log -> factory.apply(new SavedRun<>(saved, log)), options);
    useLogs.run();
    return declared;
  }

  /** See {@link LogProtocol#settledView}. */
  public long settledView() {
    return site.protocol.settledView();
  }

  /** See {@link LogProtocol#whenReady}. */
  public CompletableFuture<Boolean> whenReady() {
    return site.protocol.whenReady();
  }

  /** As of a moment ago. */
  public LogStatus status() {
    LogProtocol.Condition condition = site.protocol.condition();
    return new LogStatus(
        site.saves.sum(),
        site.failures.sum(),
        condition.withoutVote(),
        condition.awaited(),
        site.protocol.isDiskFailing());
  }

  /** Closes the disk. Stop the hosts first. */
  @Override
  public void close() {
    storage.close();
  }
}
