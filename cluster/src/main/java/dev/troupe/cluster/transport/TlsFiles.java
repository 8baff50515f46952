package dev.troupe.cluster.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.troupe.cluster.security.Security;
import dev.troupe.cluster.stream.Complaints;
import dev.troupe.cluster.text.TextFile;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows a node's PEM files, so that new connections use renewed certificates.
 *
 * <p>Invariant: {@link #current} is made of files that fitted together. They are seldom replaced
 * all at once, so until they fit again the earlier ones stay in use. They are read on a thread of
 * their own, since a disk may hang.
 */
final class TlsFiles implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TlsFiles.class);
  private static final int SECONDS_BETWEEN_LOOKS = 1;

  private final Security.MutualTls files;
  private final Complaints complaints = new Complaints(LOG);
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("troupe-certificates").factory());
  private List<String> inUse = List.of();
  private volatile Tls current;

  TlsFiles(Security.MutualTls files) throws IOException {
    this.files = files;
    try {
      inUse = read();
    } catch (IOException _) {
      // The next step meets the same failure, and explains it.
    }
    current = new Tls(files);
  }

  Tls current() {
    return current;
  }

  void follow() {
    thread.scheduleWithFixedDelay(
        this::look, SECONDS_BETWEEN_LOOKS, SECONDS_BETWEEN_LOOKS, SECONDS);
  }

  /** Compares the content, since a file's time need not change when a link to it is swapped. */
  void look() {
    try {
      List<String> found = read();
      if (!found.equals(inUse)) {
        current = new Tls(files);
        inUse = found;
        LOG.info("The TLS files have changed. The certificate now ends at {}", current.expiry);
      }
    } catch (IOException | RuntimeException failure) {
      complaints.add(System.nanoTime(), "The earlier TLS files stay in use", failure.toString());
    }
  }

  private List<String> read() throws IOException {
    return List.of(
        TextFile.read(files.authority()),
        TextFile.read(files.certificate()),
        TextFile.read(files.key()));
  }

  @Override
  public void close() {
    thread.shutdown();
  }
}
