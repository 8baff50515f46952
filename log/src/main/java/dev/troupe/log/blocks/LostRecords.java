package dev.troupe.log.blocks;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.cluster.protocol.Disk;
import dev.troupe.cluster.protocol.Host;
import dev.troupe.process.Bytes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The acknowledged records that this node has found on no seat, though no store was lost: each of
 * their copies was damaged or on a disk that has gone. No head is affected, so their shards go on.
 * The list is a file outside the store, and stays until an operator accepts the loss.
 */
public final class LostRecords {
  private static final Logger LOG = LoggerFactory.getLogger(LostRecords.class);
  private static final String FILE = "logs.gaps";
  private static final Duration BEFORE_ANOTHER_TRY = Duration.ofSeconds(1);

  /** Further ones are only logged. */
  private static final int MOST = 100;

  private final Host<?> host;
  private final Disk disk;
  private final List<String> all = new ArrayList<>();
  private volatile List<String> onDisk = List.of();
  private boolean isWriting;

  /** It blocks, to read the list. */
  public LostRecords(Host<?> host, Disk disk) {
    this.host = host;
    this.disk = disk;
    try {
      disk.read(FILE).ifPresent(bytes -> new String(bytes, UTF_8).lines().forEach(all::add));
    } catch (IOException failure) {
      LOG.error("The list of lost durable messages cannot be read: {}", failure.toString());
    }
    onDisk = List.copyOf(all);
  }

  /** In words. Thread-safe. */
  public List<String> list() {
    return onDisk;
  }

  /** Returns whether they are on record by now, and so may be given up. */
  boolean record(Bytes name, long after, long through) {
    String range = after + 1 == through ? "" + through : (after + 1) + " to " + through;
    String words = (UTF_8.decode(name.asBuffer()) + " at " + range).replaceAll("\\R", " ");
    if (!all.contains(words)) {
      LOG.error("Durable messages are lost, since no node has a sound copy: {}", words);
      if (all.size() >= MOST) {
        return true;
      }
      all.add(words);
      write();
    }
    return onDisk.contains(words);
  }

  /** An operator has accepted them. Thread-safe. */
  public void accept() {
    List<String> seen = onDisk;
    host.execute(
        () -> {
          all.removeAll(seen);
          write();
        });
  }

  private void write() {
    if (!isWriting && !all.equals(onDisk)) {
      isWriting = true;
      List<String> next = List.copyOf(all);
      host.offload(
          () -> {
            disk.write(FILE, String.join("\n", next).getBytes(UTF_8));
            return next;
          },
          this::onWritten,
          _ -> host.schedule(BEFORE_ANOTHER_TRY, () -> onWritten(onDisk)));
    }
  }

  private void onWritten(List<String> written) {
    isWriting = false;
    onDisk = written;
    write();
  }
}
