package dev.troupe.node;

import static dev.troupe.node.Theatre.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.process.TypeName;
import dev.troupe.state.Kind;
import dev.troupe.state.State;
import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.WrongTypeException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** S62: stored values whose classes have moved are either found, or every use fails. */
@Timeout(300)
class MovedClassesTest {
  /** The classes of {@link Theatre} in another place, with no word about that. */
  interface Moved {
    record Seat(int row) {}

    record Account(String name, @Nullable Integer limit, @Nullable Boolean optedIn) {}

    @TypeName("dev.troupe.node.Theatre$Ticket")
    record Ticket(Seat seat) {}

    enum Colour {
      RED
    }
  }

  @TypeName(value = "theatre.Place", formerly = "dev.troupe.node.Theatre$Seat")
  record Place(int row) {}

  @TypeName("dev.troupe.node.Theatre$Colour")
  enum Tint {
    RED
  }

  @TypeName(
      value = "Seat",
      formerly = {
        "dev.troupe.node.Theatre$Seat",
        "dev.troupe.node.MovedClassesTest$Moved$Seat",
      })
  record MovedTwice(int row) {}

  @TempDir private Path folder;

  @Test
  void withoutItsFormerNameEveryUseOfACollectionFails() throws IOException {
    onFoldersOfTheLastRelease(
        state -> {
          var seat = new Moved.Seat(1);
          var seats = state.set("seats", Moved.Seat.class);
          var colours = state.set("colours", Moved.Colour.class);
          var tickets = state.set("tickets", Moved.Ticket.class);
          var sales = state.map("sales", Moved.Seat.class, Kind.counter());
          var lights = state.map("lights", Moved.Seat.class, Kind.flag());
          var seated = state.map("seated", Moved.Seat.class, Kind.register(Moved.Account.class));
          List.of(
                  seats.read(),
                  seats.readAgreed(),
                  seats.contains(seat),
                  seats.page(2),
                  seats.subscribe(_ -> {}).ended(),
                  colours.contains(Moved.Colour.RED),
                  tickets.contains(new Moved.Ticket(seat)),
                  sales.read(),
                  sales.keys(2),
                  sales.at(seat).read(),
                  sales.at(seat).readAgreed(),
                  sales.at(seat).subscribe(_ -> {}).ended(),
                  state.register("nulls", Moved.Account.class).read())
              .forEach(MovedClassesTest::assertFails);
          List.of(
                  seats.add(seat),
                  seats.remove(seat),
                  colours.add(Moved.Colour.RED),
                  colours.remove(Moved.Colour.RED),
                  tickets.add(new Moved.Ticket(seat)),
                  sales.at(seat).add(1),
                  sales.at(seat).reset(),
                  sales.remove(seat),
                  lights.at(seat).enable(),
                  seated.at(seat).set(new Moved.Account("bob", 1, true)),
                  state.register("nulls", Moved.Account.class).set(new Moved.Account("", 1, true)))
              .forEach(MovedClassesTest::assertRefused);

          seats.clear().join();
          seats.add(seat).join();
          assertThat(seats.read().join()).containsExactly(seat);
        });
  }

  @Test
  void withItAllWorksAsBefore() throws IOException {
    onFoldersOfTheLastRelease(
        state -> {
          var seats = state.set("seats", Place.class);
          var sales = state.map("sales", Place.class, Kind.counter());

          seats.remove(new Place(1)).join();
          sales.at(new Place(1)).add(1).join();

          assertThat(seats.contains(new Place(2)).join()).isTrue();
          assertThat(seats.page(2).join().items()).hasSize(2);
          assertThat(seats.readAgreed().join().value())
              .containsExactlyInAnyOrder(new Place(0), new Place(2), new Place(3));
          assertThat(sales.readAgreed().join().value())
              .isEqualTo(Map.of(new Place(1), 12L, new Place(2), 7L));
          assertThat(state.set("colours", Tint.class).contains(Tint.RED).join()).isTrue();
        });
  }

  @Test
  void whatWasStoredUnderAnyOfItsNamesIsFound() {
    onOneNode(
        state -> {
          state.set("first", Theatre.Seat.class).add(new Theatre.Seat(1)).join();
          state.set("second", Moved.Seat.class).add(new Moved.Seat(1)).join();
          state.set("second", Moved.Seat.class).add(new Moved.Seat(2)).join();
        });

    onOneNode(
        state -> {
          var second = state.set("second", MovedTwice.class);
          second.addAll(List.of(new MovedTwice(1), new MovedTwice(3))).join();
          assertThat(second.contains(new MovedTwice(2)).join()).isTrue();
          second.remove(new MovedTwice(1)).join();

          assertThat(second.read().join()).isEqualTo(Set.of(new MovedTwice(2), new MovedTwice(3)));
          assertThat(state.set("first", MovedTwice.class).read().join())
              .containsExactly(new MovedTwice(1));
        });
  }

  @Test
  void twoClassesOfOneNameAndANameWithACommaAreRefused() {
    @TypeName("a,b")
    record Odd() {}

    assertThatThrownBy(Node.builder().messages(Place.class, Theatre.Seat.class)::start)
        .hasMessageContaining("the same name");
    assertThatThrownBy(Node.builder().messages(Odd.class)::start)
        .hasMessageContaining("'a,b' cannot be a @TypeName");
  }

  private static void assertFails(CompletableFuture<?> use) {
    assertThat(use)
        .failsWithin(PATIENCE)
        .withThrowableThat()
        .withCauseInstanceOf(WrongTypeException.class)
        .withMessageContaining("@TypeName");
  }

  private static void assertRefused(Write write) {
    assertThat(write.outcome().join())
        .isInstanceOfSatisfying(
            WriteOutcome.Refused.class, it -> assertThat(it.detail()).contains("@TypeName"));
  }

  private void onOneNode(Consumer<State> action) {
    try (Node node = Node.builder().dataFolder(folder).unsafeSingleCopy().start()) {
      action.accept(node.awaitReady(PATIENCE).state());
    }
  }

  private void onFoldersOfTheLastRelease(Consumer<State> action) throws IOException {
    OldFolders.unpack("54a85b3e", folder);
    int port = ThreadLocalRandom.current().nextInt(10_000, 30_000);
    List<Node> nodes =
        IntStream.range(0, 3)
            .mapToObj(i -> Theatre.withoutClasses(folder, i, port).start())
            .toList();
    try {
      nodes.forEach(node -> node.awaitReady(PATIENCE));
      action.accept(nodes.getFirst().state());
    } finally {
      Theatre.close(nodes);
    }
  }
}
