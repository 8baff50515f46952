package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.Kept;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import dev.troupe.state.SharedSet;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A write in onStop is made like any other. */
class SavingInTheStopHookTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final int CARTS = 20;

  private final List<String> failures = new CopyOnWriteArrayList<>();

  @Test
  void whenTheProcessIsStopped(@TempDir Path folder) {
    try (Node node = start(folder)) {
      startCarts(node).forEach(cart -> cart.stop().join());
    }
    assertAllAreSaved(folder);
  }

  /** N1. */
  @Test
  void whenItsNodeIsClosed(@TempDir Path folder) {
    try (Node node = start(folder)) {
      startCarts(node);
    }
    assertAllAreSaved(folder);
  }

  private List<Kept<String>> startCarts(Node node) {
    var carts = node.keepAlive("cart", id -> new Cart(id, saved(node)));
    List<Kept<String>> all = IntStream.range(0, CARTS).mapToObj(id -> carts.get("" + id)).toList();
    all.forEach(cart -> cart.start().join());
    return all;
  }

  private void assertAllAreSaved(Path folder) {
    try (Node node = start(folder)) {
      assertThat(saved(node).page(CARTS).join().items())
          .as("the saved carts, after %s", failures.stream().limit(2).toList())
          .hasSize(CARTS);
    }
  }

  private static Node start(Path folder) {
    return Node.builder().unsafeSingleCopy().dataFolder(folder).start().awaitReady(PATIENCE);
  }

  private static SharedSet<String> saved(Node node) {
    return node.state().set("saved", String.class);
  }

  private final class Cart implements Behavior<String> {
    private final String id;
    private final SharedSet<String> saved;

    Cart(String id, SharedSet<String> saved) {
      this.id = id;
      this.saved = saved;
    }

    @Override
    public void onMessage(Context<String> self, String message) {}

    @Override
    public void onStop(Context<String> self, Reason reason) {
      var _ =
          saved
              .add(id)
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null) {
                      failures.add(failure.getMessage());
                    }
                  });
    }
  }
}
