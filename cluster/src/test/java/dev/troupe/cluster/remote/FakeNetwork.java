package dev.troupe.cluster.remote;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Nodes in one JVM. The test's thread is the network's thread of them all. */
final class FakeNetwork implements AfterEachCallback {
  static final Duration PATIENCE = Duration.ofSeconds(30);

  /** A stream: {@code near} is the end of the node that was named first. */
  record Wire(FakeStream near, FakeStream far) {
    boolean moveOut() {
      return near.moveTo(far);
    }

    boolean moveBack() {
      return far.moveTo(near);
    }

    /** What is under way is lost. */
    void cut() {
      near.finish();
      far.finish();
    }
  }

  private final List<TestNode> nodes = new ArrayList<>();
  private final List<Wire> wires = new ArrayList<>();

  /** Starts a new incarnation. */
  TestNode start(String name) {
    nodes.add(new TestNode(new NodeId(name, nodes.size() + 1)));
    return nodes.getLast();
  }

  Wire connect(TestNode near, TestNode far) {
    wires.removeIf(wire -> !wire.near.isOpen() && !wire.far.isOpen());
    wires.add(new Wire(new FakeStream(near, far.self()), new FakeStream(far, near.self())));
    wires.getLast().near.receiver.onEstablished();
    wires.getLast().far.receiver.onEstablished();
    return wires.getLast();
  }

  /** Waits until no process runs, and moves no frame. */
  void rest() {
    nodes.forEach(node -> assertThat(node.engine.awaitQuiet(PATIENCE)).isTrue());
  }

  /** Moves frames until there are none, and no process runs. */
  void settle() {
    do {
      rest();
    } while (moveAll());
  }

  /** Moves each node's clock in turn. */
  void advance(Duration duration) {
    nodes.forEach(node -> node.clock.advance(duration, this::settle));
  }

  /** Moves frames until something that needs them is done. */
  <T> T await(CompletableFuture<T> future) {
    long began = System.nanoTime();
    while (!future.isDone()) {
      assertThat(Duration.ofNanos(System.nanoTime() - began)).isLessThan(PATIENCE);
      if (!moveAll()) {
        Thread.yield();
      }
    }
    return future.join();
  }

  boolean moveAll() {
    boolean moved = false;
    for (Wire wire : wires) {
      while (wire.moveOut() | wire.moveBack()) {
        moved = true;
      }
    }
    return moved;
  }

  @Override
  public void afterEach(ExtensionContext context) {
    nodes.forEach(node -> node.engine.close());
  }
}
