package dev.troupe.topics.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.log.Saved;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Placement;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.topics.Durability;
import dev.troupe.topics.EntityTopics;
import dev.troupe.topics.Event;
import dev.troupe.topics.Publisher;
import dev.troupe.topics.Reviser;
import dev.troupe.topics.Ticket;
import dev.troupe.topics.TopicLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * D2430. Entities publish a booking and save their count of bookings, while their topics are edited
 * and given limits, and their node crashes. The property {@code seeds} asks for more.
 */
class SavesBesideEditsTest {
  private static final List<String> IDS = IntStream.range(0, 30).mapToObj(it -> "" + it).toList();

  private enum Deed {
    GREET,
    BOOK,
    BOOK_ASIDE,
    EDIT,
    KEEP,
    COUNT
  }

  private record Request(Deed deed, Ticket ticket) {}

  private final Map<String, Long> confirmed = new HashMap<>();
  private final Map<String, Long> saved = new HashMap<>();

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aCrashNeverPartsASaveFromItsMessage(long seed) {
    TopicCluster cluster = TopicCluster.startDurable(seed, 5, TopicCluster.AMPLE);
    Simulation simulation = cluster.simulation();
    List<EntityTopics<Request, String>> kinds = new ArrayList<>();
    simulation.machines().forEach(it -> kinds.add(declare(it)));
    simulation.runFor(ofSeconds(5));
    for (String id : IDS) {
      cluster.await(kinds.getFirst().get(id).entity().start(Placement.NEAR_CALLER));
      cluster.await(kinds.getFirst().get(id).submit(null, it -> new Request(Deed.GREET, it)));
    }

    var deeds = List.of(Deed.BOOK, Deed.BOOK_ASIDE, Deed.EDIT, Deed.EDIT, Deed.KEEP);
    for (int step = 0; step < 1500; step++) {
      Deed deed = simulation.pick(deeds);
      var _ = kinds.getFirst().get(simulation.pick(IDS)).submit(null, it -> new Request(deed, it));
      simulation.runFor(Duration.ofNanos(simulation.random().nextLong(200_000)));
    }
    cluster.machine(0).crash();
    simulation.runFor(ofSeconds(20));

    assertThat(confirmed).isNotEmpty();
    for (String id : IDS) {
      var topic = kinds.getLast().get(id);
      var _ = topic.submit(null, it -> new Request(Deed.COUNT, it));
      simulation.runUntil(ofSeconds(10), () -> saved.containsKey(id));
      simulation.runFor(ofMillis(10));
      long bookings =
          cluster.await(topic.history(null, 1000, null)).messages().stream()
              .map(Event.Published::message)
              .filter("booked"::equals)
              .count();
      assertThat(bookings)
          .as("the bookings of %s", id)
          .isEqualTo(saved.get(id))
          .isGreaterThanOrEqualTo(confirmed.getOrDefault(id, 0L));
    }
  }

  private EntityTopics<Request, String> declare(Machine machine) {
    machine.node().part(SimulatedProcesses.class).remote().codec().register(Request.class);
    return TopicsNode.of(machine.node())
        .service
        .durableTopics(
            "ledger",
            String.class,
            Long.class,
            0L,
            Ledger::new,
            KeepAliveOptions.DEFAULT,
            Durability.DEFAULT);
  }

  private final class Ledger implements Behavior<Request> {
    private final Saved<Long> count;
    private final Publisher<String> topic;
    private @Nullable Reviser<String> reviser;

    Ledger(Saved<Long> count, Publisher<String> topic) {
      this.count = count;
      this.topic = topic;
    }

    @Override
    public void onMessage(Context<Request> self, Request request) {
      reviser = reviser != null ? reviser : topic.reviser(self, "");
      switch (request.deed()) {
        case GREET -> topic.publish("hello", request.ticket());
        case BOOK -> {
          topic.publish("booked");
          self.onComplete(count.save(count.get() + 1), this::confirm);
        }
        case BOOK_ASIDE -> {
          topic.publish("booked");
          count.saveAside(self, count.get() + 1, this::confirm);
        }
        case EDIT -> reviser.replace(1, "hello again", request.ticket());
        case KEEP -> reviser.keep(new TopicLimits(Duration.ofDays(2), null), request.ticket());
        case COUNT -> saved.put(topic.id(), count.get());
      }
    }

    private void confirm(long bookings) {
      confirmed.merge(topic.id(), bookings, Math::max);
    }
  }
}
