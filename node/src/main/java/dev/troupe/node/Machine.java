package dev.troupe.node;

import dev.troupe.cluster.transport.Transport;
import dev.troupe.node.health.Examination;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The real disk, links and cores of a node.
 *
 * @param probe a file in the data folder, which holds nothing
 */
record Machine(
    Path probe,
    BooleanSupplier catchingUp,
    @Nullable Transport transport,
    Supplier<Duration> waits,
    CoreGauge gauge)
    implements Examination {
  @Override
  public CompletableFuture<Duration> timeSync() {
    // A sync may hang, and would then keep a carrier or a pool's thread.
    return CompletableFuture.supplyAsync(
        this::sync, Thread.ofPlatform().daemon().name("troupe-disk-probe")::start);
  }

  private Duration sync() {
    long began = System.nanoTime();
    try (var file = FileChannel.open(probe, StandardOpenOption.WRITE)) {
      file.write(ByteBuffer.allocate(1), 0);
      file.force(false);
    } catch (IOException _) {
      return Duration.ZERO; // A disk that fails holds nobody up, and the stores report it.
    }
    return Duration.ofNanos(System.nanoTime() - began);
  }

  @Override
  public boolean isCatchingUp() {
    return catchingUp.getAsBoolean();
  }

  @Override
  public Duration queueWait() {
    return waits.get();
  }

  @Override
  public Cores cores() {
    return gauge.measure();
  }

  @Override
  public CompletableFuture<Set<String>> poorLinks() {
    return transport == null ? CompletableFuture.completedFuture(Set.of()) : transport.poorLinks();
  }
}
