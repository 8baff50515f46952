package dev.troupe.testkit.cluster;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A machine of a {@link LocalCluster}: an address, a data folder and a log, with one JVM at a time.
 * The JVM must bind the connections that it makes to {@link #host}, or cuts will miss them.
 */
public final class LocalNode {
  /** What a node finds in its data folder when it restarts. */
  public enum Disk {
    /** What it left there. */
    KEPT,
    /** What was there at {@link #backUpDisk}. */
    OLD,
    /** Nothing. */
    EMPTY
  }

  private final LocalCluster cluster;
  private final int index;
  private final String host;
  private final int port;
  private final Path folder;
  private @Nullable JavaCommand command;
  private volatile @Nullable Jvm jvm;
  private @Nullable Damage silence;
  private boolean paused;

  LocalNode(LocalCluster cluster, int index, String host, int port) {
    this.cluster = cluster;
    this.index = index;
    this.host = host;
    this.port = port;
    folder = cluster.folder().resolve(name());
    Folders.make(dataFolder());
  }

  /** Nodes are numbered from 0 in the order of their making. */
  public int index() {
    return index;
  }

  /** {@code n0}, {@code n1} and so on. */
  public String name() {
    return "n" + index;
  }

  /** A loopback address, which is its own where the system has more than one. */
  public String host() {
    return host;
  }

  /** The first of ten ports that are its own. */
  public int port() {
    return port;
  }

  /** {@code host:port}. */
  public String address() {
    return host + ":" + port;
  }

  /** Its disk, which faults act on. */
  public Path dataFolder() {
    return folder.resolve("data");
  }

  /** The standard error of all its runs. */
  public Path log() {
    return folder.resolve("log");
  }

  /** Starts its JVM, and does not wait for it. */
  public synchronized Jvm start(JavaCommand command) {
    requireStopped();
    if (silence != null) {
      silence.heal();
      silence = null;
    }
    this.command = command;
    paused = false;
    Jvm started = cluster.launch(name(), command, log());
    jvm = started;
    return started;
  }

  /** Starts the same command again, after the JVM has ended. */
  public synchronized Jvm restart(Disk disk) {
    if (command == null) {
      throw new IllegalStateException(this + " has never started");
    }
    return start(command, disk);
  }

  /** Like {@link #restart}, with any command. */
  public synchronized Jvm start(JavaCommand command, Disk disk) {
    requireStopped();
    switch (disk) {
      case KEPT -> {}
      case OLD -> {
        if (Files.notExists(backup())) {
          throw new IllegalStateException(this + " has no old disk; call backUpDisk first");
        }
        Folders.replace(dataFolder(), backup());
      }
      case EMPTY -> {
        Folders.delete(dataFolder());
        Folders.make(dataFolder());
      }
    }
    return start(command);
  }

  /** Its latest run. */
  public Jvm jvm() {
    Jvm latest = jvm;
    if (latest == null) {
      throw new IllegalStateException(this + " has never started");
    }
    return latest;
  }

  /** Whether its JVM is running or paused. */
  public boolean isAlive() {
    return jvm != null && jvm().isAlive();
  }

  /** Sends a line to its JVM, and returns the next that comes back. */
  public String ask(String line, Duration timeout) {
    return jvm().ask(line, timeout);
  }

  /** SIGKILL. Its peers see their connections close. */
  public void kill() {
    jvm().kill();
  }

  /** Like a power cut, as its peers see it: its packets vanish until it restarts. */
  public synchronized void killSilently() {
    if (silence == null) {
      silence = cluster.namespace().drop(List.of("ip saddr " + host, "ip daddr " + host));
    }
    kill();
  }

  /** SIGSTOP. */
  public synchronized void pause() {
    jvm().pause();
    paused = true;
  }

  /** SIGCONT. */
  public synchronized void resume() {
    jvm().resume();
    paused = false;
  }

  /** Copies its data folder, for {@link Disk#OLD}. A running node is paused for so long. */
  public synchronized void backUpDisk() {
    boolean running = isAlive() && !paused;
    if (running) {
      pause();
    }
    try {
      Folders.replace(backup(), dataFolder());
    } finally {
      if (running) {
        resume();
      }
    }
  }

  /** Gives this stopped node a copy of another's data folder. That also backs the other's up. */
  public synchronized void restoreSnapshotOf(LocalNode other) {
    requireStopped();
    other.backUpDisk();
    Folders.replace(dataFolder(), other.backup());
  }

  /** Frees the space of its data folder and the backup, after the JVM has ended. The log stays. */
  public synchronized void deleteDisks() {
    requireStopped();
    Folders.delete(dataFolder());
    Folders.delete(backup());
  }

  private Path backup() {
    return folder.resolve("backup");
  }

  private void requireStopped() {
    if (isAlive()) {
      throw new IllegalStateException(this + " is still running; kill it first");
    }
  }

  @Override
  public String toString() {
    return name();
  }
}
