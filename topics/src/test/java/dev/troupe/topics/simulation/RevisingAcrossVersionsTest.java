package dev.troupe.topics.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.process.TypeName;
import dev.troupe.topics.Durability;
import dev.troupe.topics.EntityTopic;
import dev.troupe.topics.Event;
import dev.troupe.topics.Publisher;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Reviser;
import dev.troupe.topics.Ticket;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** T2436. An older version revises what a newer one has published. */
class RevisingAcrossVersionsTest {
  @TypeName("notes.Tier")
  enum OldTier {
    PLAIN
  }

  @TypeName("notes.Tier")
  enum NewTier {
    PLAIN,
    GOLD
  }

  @TypeName("notes.Note")
  record OldNote(String text, OldTier tier) {}

  @TypeName("notes.Note")
  record NewNote(String text, NewTier tier, String author) {}

  private record Tools<E>(Publisher<E> topic, Reviser<E> reviser, Ticket ticket) {}

  private final TopicCluster cluster = TopicCluster.startDurable(1, 3, TopicCluster.AMPLE);

  @Test
  void aReplacementKeepsTheFieldsThatItsVersionDoesNotKnow() {
    publish(NewTier.PLAIN);

    assertThat(oldVersion().ask(it -> replaceFirst(it))).isInstanceOf(Receipt.Accepted.class);

    var edited = new NewNote("edited", NewTier.PLAIN, "ada");
    assertThat(newVersion().history())
        .map(Event.Published::message)
        .containsExactly(edited, edited);
  }

  @Test
  void aMessageThatCannotBeDecodedIsNotReplacedButCanBeWithdrawn() {
    publish(NewTier.GOLD);
    Version<OldNote> old = oldVersion();

    assertThat(old.ask(it -> replaceFirst(it)))
        .isInstanceOfSatisfying(
            Receipt.Rejected.class, it -> assertThat(it.why()).contains("another version"));
    assertThat(old.ask(it -> it.reviser().withdraw(List.of(1L), it.ticket())))
        .isInstanceOf(Receipt.Accepted.class);
    assertThat(old.history()).hasSize(2).allMatch(Event.Published::isNotice);
  }

  private static void replaceFirst(Tools<OldNote> tools) {
    tools.reviser().replace(1, new OldNote("edited", OldTier.PLAIN), tools.ticket());
  }

  private void publish(NewTier tier) {
    newVersion().ask(it -> it.topic().publish(new NewNote("said", tier, "ada"), it.ticket()));
  }

  private Version<OldNote> oldVersion() {
    return new Version<>(OldNote.class, new OldNote("", OldTier.PLAIN));
  }

  private Version<NewNote> newVersion() {
    return new Version<>(NewNote.class, new NewNote("", NewTier.PLAIN, ""));
  }

  /** All nodes are restarted with it. */
  private final class Version<E> {
    private final List<EntityTopic<Ticket, E>> topics = new ArrayList<>();
    private Consumer<Tools<E>> deed = _ -> {};

    Version(Class<E> type, E placeholder) {
      cluster.simulation().machines().forEach(Machine::kill);
      cluster.simulation().machines().forEach(Machine::start);
      for (var node : cluster.simulation().nodes()) {
        node.part(SimulatedProcesses.class).remote().codec().register(Ticket.class);
        topics.add(
            TopicsNode.of(node)
                .service
                .<Ticket, E>durableTopics(
                    "notes",
                    type,
                    topic ->
                        (self, ticket) ->
                            deed.accept(
                                new Tools<>(topic, topic.reviser(self, placeholder), ticket)),
                    KeepAliveOptions.DEFAULT,
                    Durability.DEFAULT)
                .get("one"));
      }
      cluster.nodes.awaitReady();
      cluster.simulation().runFor(ofSeconds(5));
    }

    Receipt ask(Consumer<Tools<E>> next) {
      deed = next;
      return cluster.await(topics.getFirst().submit(null, ticket -> ticket));
    }

    List<Event.Published<E>> history() {
      return cluster.await(topics.getFirst().history(null, 9, null)).messages();
    }
  }
}
