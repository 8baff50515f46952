package dev.troupe.state.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network.Damage;
import dev.troupe.state.Kind;
import dev.troupe.state.SharedCounter;
import dev.troupe.state.SharedMap;
import dev.troupe.state.State;
import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A reset undoes exactly the increments that it has observed. */
class ResetsTest {
  private static final String KEY = "unread";
  private static final String ROOM = "lobby";

  private final Story story = new Story(1, 9);
  private final List<Machine> homes = story.homes(KEY);
  private final List<Machine> others = story.others(KEY);
  private final Machine adder = others.get(0);
  private final Machine resetter = others.get(2);

  static Stream<Named<Function<State, Write>>> resets() {
    return Stream.of(
        Named.of("reset", state -> map(state).at(ROOM).reset()),
        Named.of("remove", state -> map(state).remove(ROOM)),
        Named.of("clear", state -> map(state).clear()),
        Named.of("delete", state -> state.delete(KEY)));
  }

  @ParameterizedTest
  @MethodSource("resets")
  void onlyTheIncrementsThatRaceWithItStay(Function<State, Write> reset) {
    for (int round = 0; round < 20; round++) {
      story.await(counter(adder).add(1_000_000));
      story.pass(50);
      Write resetting = reset.apply(story.on(resetter));
      int raced = 0;
      for (; !resetting.isDone(); raced++) {
        story.await(counter(adder).increment());
      }
      story.pass(50);

      assertThat(story.await(counter(resetter).read())).isBetween(0L, (long) raced);
    }
  }

  @ParameterizedTest
  @MethodSource("resets")
  void whatIsAddedBeyondACutStaysAndResetsOnTwoSidesSubtractOnce(Function<State, Write> reset) {
    var told = new ArrayList<Long>();
    counter(adder).subscribe(told::add);
    story.await(counter(adder).add(1_000));
    story.pass(1_000);
    Damage cut = cutInThree();
    story.await(reset.apply(story.on(resetter)));
    story.await(reset.apply(story.on(others.get(4))));
    for (int i = 0; i < 7; i++) {
      story.await(counter(adder).increment());
    }

    cut.heal();
    story.awaitRest();

    for (Machine home : homes) {
      assertThat(story.await(map(story.on(adder).replica(home.name())).read()))
          .isEqualTo(Map.of(ROOM, 7L));
    }
    assertThat(told.getLast()).isEqualTo(7);
  }

  @Test
  void itHoldsAgainstAWriterThatAddedBeyondACutAndThenRestarted() {
    story.await(counter(adder).add(1_000));
    story.pass(1_000);
    Damage cut = cutInThree();
    story.await(counter(adder).add(5));
    adder.crash();
    story.await(counter(resetter).reset());
    adder.start();
    story.pass(20_000);

    cut.heal();
    story.awaitRest();

    assertThat(story.await(counter(resetter).read())).isEqualTo(5);
  }

  @Test
  void aResetThatCompletesAHalfDoneOneHoldsWhenThatOnesDiskIsLost() {
    Machine witness = homes.get(1);
    story.await(counter(adder).add(1_000));
    story.pass(1_000);
    Damage away = story.isolate(List.of(homes.get(0), homes.get(2), adder));
    Damage alone = story.isolate(List.of(witness));
    assertThat(story.await(counter(witness).reset().outcome()))
        .isInstanceOf(WriteOutcome.Unknown.class);
    alone.heal();
    story.pass(4_000);
    story.await(counter(resetter).reset());
    story.await(counter(adder).add(5));

    story.loseDisksAndHeal(List.of(witness), away);

    assertThat(story.await(counter(resetter).read())).isEqualTo(5);
  }

  @Test
  void racingIncrementsAndResetsLeaveNoRowsBehind() {
    for (int round = 0; round < 200; round++) {
      Write one = counter(resetter).reset();
      Write another = counter(others.get(3)).reset();
      story.await(counter(adder).increment());
      story.await(counter(homes.getFirst()).increment());
      story.await(one);
      story.await(another);
    }
    story.pass(50);
    story.await(counter(resetter).reset());
    story.pass(5_000);

    homes.forEach(home -> assertThat(story.on(home).metrics().rows()).isZero());
  }

  @Test
  void aDeletedCounterIsGoneEvenIfItsWriterCannotBeAsked() {
    story.await(counter(adder).add(1_000));
    adder.crash();
    State state = story.on(resetter);

    story.await(state.delete(KEY));

    assertThat(story.await(state.keys("", 10)).items()).isEmpty();
    assertThat(story.await(map(state).keys(10)).items()).isEmpty();
    story.await(state.set(KEY, String.class).add("another type"));
  }

  /** Each side has a home and two other nodes, so all of them take writes and removals. */
  private Damage cutInThree() {
    var sides = new ArrayList<List<Machine>>();
    for (int side = 0; side < 3; side++) {
      sides.add(List.of(homes.get(side), others.get(2 * side), others.get(2 * side + 1)));
    }
    Damage cut = story.simulation.network().cut(sides);
    story.pass(4_000);
    return cut;
  }

  private SharedCounter counter(Machine machine) {
    return map(story.on(machine)).at(ROOM);
  }

  private static SharedMap<String, SharedCounter, Long> map(State state) {
    return state.map(KEY, String.class, Kind.counter());
  }
}
