package dev.troupe.verify.faults.nemesis;

import dev.troupe.testkit.cluster.JavaCommand;
import dev.troupe.testkit.cluster.Jvm;
import dev.troupe.testkit.cluster.LocalNode;
import dev.troupe.testkit.cluster.LocalNode.Disk;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** A node that is started again whenever it is down, unless a fault is keeping it down. */
final class Machine {
  private final LocalNode node;
  private final JavaCommand command;
  private final Recorder recorder;
  private final Map<String, CompletableFuture<String>> answers = new ConcurrentHashMap<>();
  private Disk nextDisk = Disk.KEPT;
  private boolean endExpected = true;
  private boolean backedUp;
  private int keptDownBy;

  Machine(LocalNode node, JavaCommand command, Recorder recorder) {
    this.node = node;
    this.command = command;
    this.recorder = recorder;
  }

  LocalNode node() {
    return node;
  }

  String name() {
    return node.name();
  }

  synchronized Optional<Jvm> jvm() {
    return node.isAlive() ? Optional.of(node.jvm()) : Optional.empty();
  }

  synchronized void startIfDown() {
    if (node.isAlive() || keptDownBy > 0) {
      return;
    }
    noteUnexpectedEnd();
    if (nextDisk != Disk.KEPT) {
      recorder.record(new Fact.DiskLost(name()));
    }
    Jvm jvm = node.start(command, nextDisk == Disk.OLD && !backedUp ? Disk.EMPTY : nextDisk);
    nextDisk = Disk.KEPT;
    endExpected = false;
    Thread.ofVirtual().start(() -> listen(jvm));
  }

  /** Keeps it from being started, until {@link #release}; the caller is about to end it. */
  synchronized void keepDown(Disk disk) {
    noteUnexpectedEnd();
    keptDownBy++;
    endExpected = true;
    nextDisk = disk == Disk.KEPT ? nextDisk : disk;
  }

  /** For the fault that keeps it down, and that will see to its end. */
  synchronized void restartWhileKeptDown() {
    node.kill();
    Jvm jvm = node.start(command);
    Thread.ofVirtual().start(() -> listen(jvm));
  }

  synchronized void release() {
    keptDownBy--;
  }

  synchronized void backUp() {
    node.backUpDisk();
    backedUp = true;
  }

  /** The answer to a command, or nothing if there is none in time or the node ends first. */
  Optional<String> ask(String command, Duration timeout) {
    String id = Long.toString(recorder.newId());
    var answer = new CompletableFuture<String>();
    answers.put(id, answer);
    jvm().ifPresentOrElse(jvm -> jvm.send(id + " " + command), () -> answer.complete(""));
    String text = answer.completeOnTimeout("", timeout.toMillis(), TimeUnit.MILLISECONDS).join();
    answers.remove(id);
    return Optional.of(text).filter(it -> !it.isEmpty());
  }

  private void noteUnexpectedEnd() {
    if (!endExpected && !node.isAlive()) {
      endExpected = true;
      recorder.record(new Fact.Exited(name(), node.jvm().awaitExit(Duration.ofSeconds(1))));
    }
  }

  private void listen(Jvm jvm) {
    for (Optional<String> line; (line = jvm.poll(Duration.ofDays(365))).isPresent(); ) {
      String[] words = line.get().split(" ", 2);
      CompletableFuture<String> answer = answers.get(words[0]);
      if (answer != null) {
        answer.complete(words[1]);
      }
    }
    answers.values().forEach(answer -> answer.complete(""));
  }

  @Override
  public String toString() {
    return name();
  }
}
