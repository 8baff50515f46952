package dev.troupe.tidewire.demo;

import dev.troupe.tidewire.gateway.Tokens;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.Deque;

/** The whole demo. It may be closed from any thread at any time, and then leaves nothing behind. */
public final class Demo implements AutoCloseable {
  private final Deque<Runnable> undo = new ArrayDeque<>();
  private volatile boolean closed;

  /**
   * Starts it, and returns the page's address once every node is ready.
   *
   * @param port of the page, or 0 for any that is free
   */
  public URI start(int port) throws IOException, InterruptedException {
    Script script = Script.load();
    Fleet fleet;
    Tokens tokens;
    Site site;
    synchronized (this) {
      requireOpen();
      Path folder = Files.createTempDirectory("tidewire-demo-");
      undo.push(() -> Scratch.delete(folder));
      Path secret = Files.writeString(folder.resolve("secret"), randomSecret());
      Files.setPosixFilePermissions(secret, PosixFilePermissions.fromString("rw-------"));
      tokens = Tokens.fromFile(secret);
      fleet = new Fleet(folder, secret, script.rooms());
      undo.push(fleet::close);
      site = new Site(port, fleet, tokens, script.rooms());
      undo.push(site::close);
      fleet.startAll();
    }
    fleet.awaitReady();
    synchronized (this) {
      requireOpen();
      undo.push(new Cast(script, fleet, tokens)::close);
    }
    return site.uri();
  }

  /** Whether it has been closed, which explains a start that has failed meanwhile. */
  public boolean isClosed() {
    return closed;
  }

  @Override
  public void close() {
    closed = true;
    synchronized (this) {
      while (!undo.isEmpty()) {
        undo.pop().run();
      }
    }
  }

  private void requireOpen() {
    if (closed) {
      throw new IllegalStateException("The demo has been stopped");
    }
  }

  private static String randomSecret() {
    byte[] bytes = new byte[32];
    new SecureRandom().nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }
}
