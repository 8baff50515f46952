package dev.troupe.node.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.names.KeepAliveOptions;
import dev.troupe.node.Node;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.process.Behavior;
import dev.troupe.topics.Durability;
import dev.troupe.topics.EntityTopics;
import dev.troupe.topics.Event;
import dev.troupe.topics.Exporter;
import dev.troupe.topics.Key;
import dev.troupe.topics.Originals;
import dev.troupe.topics.Publisher;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Ticket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** W2495. The command {@code export} beside a withdrawal. */
class RepeatedExportTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /** With an offset it withdraws, and otherwise it publishes. */
  record Request(String text, long offset, Ticket ticket) {}

  private final CompletableFuture<Boolean> isRead = new CompletableFuture<>();
  private final CompletableFuture<Boolean> isWithdrawn = new CompletableFuture<>();
  private final Queue<String> sent = new ConcurrentLinkedQueue<>();

  @Test
  void aMessageThatIsWithdrawnAfterItWasReadDoesNotLeave(@TempDir Path folder) {
    try (var nodes = new InJvmCluster()) {
      nodes.init(folder, 3).startAll(builder -> builder.messages(Request.class));
      EntityTopics<Request, String> rooms = nodes.stream().map(this::declare).toList().getFirst();
      nodes.awaitReady(PATIENCE);
      accepted(rooms, "kept", 0);
      long secret = accepted(rooms, "secret", 0);
      var export =
          CompletableFuture.supplyAsync(
              () -> new Operator(nodes.settingsOf("n0")).run("export", "room"),
              Thread::startVirtualThread);
      assertThat(isRead).succeedsWithin(PATIENCE);

      accepted(rooms, "", secret);
      isWithdrawn.complete(true);

      assertThat(export).succeedsWithin(PATIENCE).matches(it -> it.status() == 0);
      assertThat(sent).contains("kept").doesNotContain("secret");
    }
  }

  private EntityTopics<Request, String> declare(Node node) {
    EntityTopics<Request, String> rooms =
        node.durableTopics(
            "room",
            String.class,
            RepeatedExportTest::room,
            KeepAliveOptions.DEFAULT.withStartOnDemand(),
            Durability.DEFAULT);
    rooms.export(new SlowArchive());
    return rooms;
  }

  private static Behavior<Request> room(Publisher<String> topic) {
    return (self, request) -> {
      if (request.offset() == 0) {
        topic.publish(request.text(), request.ticket());
      } else {
        topic.reviser(self, "").withdraw(List.of(request.offset()), request.ticket());
      }
    };
  }

  private static long accepted(EntityTopics<Request, String> rooms, String text, long offset) {
    var key = new Key("test", text + offset);
    Receipt receipt =
        await()
            .atMost(PATIENCE)
            .until(
                () -> rooms.get("hall").submit(key, it -> new Request(text, offset, it)).join(),
                it -> it instanceof Receipt.Accepted);
    return ((Receipt.Accepted) receipt).position().offset();
  }

  private final class SlowArchive implements Exporter<String> {
    @Override
    public void export(List<Event<String>> events) {
      // Only the repeated export is looked at.
    }

    @Override
    public void exportAgain(List<Event<String>> events, Originals<String> originals) {
      isRead.complete(true);
      isWithdrawn.join();
      originals.current(events).forEach(it -> sent.add(((Event.Published<String>) it).message()));
    }
  }
}
