package dev.troupe.verify.faults;

import static dev.troupe.verify.faults.history.Fact.ReadValues.ENABLED;
import static dev.troupe.verify.faults.history.Fact.Writing.EVERY_ENTRY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.verify.faults.check.Judgement;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import dev.troupe.verify.faults.history.Span;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * The judge of registers, flags and maps allows the reads that the documents allow, and no more.
 */
class ValueJudgementTest {
  private static final List<String> MACHINES = List.of("a", "b", "c", "d", "e", "f");
  private static final String DROPPED = "an acknowledged value was dropped";
  private static final String BACK = "an overwritten, disabled or removed value was read";
  private static final String DISAGREE = "replicas disagree";

  private record Write(long second, String machine, String action, int entry, String outcome) {
    Write(long second, String machine, String action) {
      this(second, machine, action, 0, "Acknowledged");
    }
  }

  /** Each write's id, and so its value, is the second in which it is made. */
  private List<Write> writes = List.of();

  /** Whether a, b and c are cut off from the rest from second 20 to second 30. */
  private boolean cut;

  @Test
  void aSetReplacesAValueThatHasSettled() {
    writes = List.of(new Write(10, "a", "set"), new Write(14, "d", "set"));

    assertThat(violations("0=14")).isEmpty();
    assertThat(violations("0=10,0=14")).contains(BACK);
    assertThat(violations("")).contains(DROPPED);
  }

  @Test
  void butNeedNotSeeAnotherNodesNewerOne() {
    writes = List.of(new Write(10, "a", "set"), new Write(12, "d", "set"));

    assertThat(violations("0=10,0=12")).isEmpty();
    assertThat(violations("0=12")).isEmpty();
    assertThat(violations("0=10")).contains(DROPPED);
  }

  @Test
  void itReplacesItsOwnNodesAtOnce() {
    writes = List.of(new Write(10, "a", "set"), new Write(11, "a", "set"));

    assertThat(violations("0=10,0=11")).contains(BACK);
  }

  @Test
  void valuesFromBothSidesOfACutStay() {
    cut = true;
    writes = List.of(new Write(22, "a", "set"), new Write(27, "d", "set"));

    assertThat(violations("0=22,0=27")).isEmpty();
    assertThat(violations("0=27")).contains(DROPPED);
  }

  @Test
  void twoSetsCannotBothGiveWay() {
    writes = List.of(new Write(10, "a", "set"), new Write(10, "d", "set"));

    assertThat(violations("")).contains(DROPPED);
  }

  @Test
  void enablingWinsOverADisablingBeyondACut() {
    cut = true;
    writes = List.of(new Write(22, "a", "enable"), new Write(27, "d", "clear"));

    assertThat(violations(ENABLED)).isEmpty();
    assertThat(violations("")).contains(DROPPED);
  }

  @Test
  void aDisabledFlagStaysSo() {
    writes = List.of(new Write(10, "a", "enable"), new Write(14, "d", "clear"));

    assertThat(violations("")).isEmpty();
    assertThat(violations("", ENABLED)).contains(BACK);
  }

  @Test
  void removingAnEntrySparesTheOthers() {
    writes = List.of(new Write(10, "a", "set"), new Write(14, "d", "clear", 1, "Acknowledged"));

    assertThat(violations("0=10")).isEmpty();
    assertThat(violations("")).contains(DROPPED);
  }

  @Test
  void clearingAMapSparesNone() {
    writes =
        List.of(
            new Write(10, "a", "set"), new Write(14, "d", "clear", EVERY_ENTRY, "Acknowledged"));

    assertThat(violations("")).isEmpty();
    assertThat(violations("0=10")).contains(BACK);
  }

  @Test
  void aRefusedWriteHasNoEffect() {
    writes = List.of(new Write(10, "a", "set"), new Write(14, "d", "set", 0, "Refused"));

    assertThat(violations("0=10")).isEmpty();
    assertThat(violations("0=14")).contains(DROPPED, "refused or never written");
  }

  @Test
  void anUnknownWriteMayGoEitherWayButNotBoth() {
    writes = List.of(new Write(10, "a", "set"), new Write(14, "d", "set", 0, "Unknown"));

    assertThat(violations("0=10", "0=10")).isEmpty();
    assertThat(violations("0=14", "0=14")).isEmpty();
    assertThat(violations("0=10", "0=14")).contains(DISAGREE);
  }

  /** What is found against the writes and these reads, which are made long after them. */
  private String violations(String... reads) {
    var history = new History();
    MACHINES.forEach(machine -> live(history, machine));
    if (cut) {
      history.add("faults", micros(30), cutBetween("a,b,c", "d,e,f"));
      history.add("faults", micros(30), cutBetween("d,e,f", "a,b,c"));
    }
    for (Write write : writes) {
      long time = micros(write.second);
      long id = write.second + 100L * history.during(at(time), Fact.Writing.class).count();
      history.add(
          life(write.machine), time, new Fact.Writing(id, "key", write.action, write.entry));
      history.add(life(write.machine), time + 10_000, new Fact.Written(id, write.outcome, 0));
    }
    for (int index = 0; index < reads.length; index++) {
      long time = micros(50 + index);
      String machine = MACHINES.get(index);
      history.add(life(machine), time + 1, new Fact.ReadValues("key", machine, time, reads[index]));
    }
    return Judgement.of(history, Duration.ZERO).verdicts().stream()
        .filter(verdict -> verdict.promise().equals("P4 values") && !verdict.holds())
        .map(Object::toString)
        .collect(Collectors.joining());
  }

  private static void live(History history, String machine) {
    history.add(life(machine), 0, new Fact.Health(true, String.join(",", MACHINES)));
    for (long time = 0; time <= micros(60); time += 100_000) {
      history.add(life(machine), time, new Fact.Beat());
    }
  }

  private static Fact cutBetween(String from, String to) {
    return new Fact.Hindered(from, to, true, micros(20), micros(20), micros(30));
  }

  private static Span at(long time) {
    return new Span(time, time);
  }

  private static String life(String machine) {
    return machine + "#1";
  }

  private static long micros(long seconds) {
    return seconds * 1_000_000;
  }
}
