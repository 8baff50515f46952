package dev.troupe.verify.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.verify.faults.check.Judgement;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import java.time.Duration;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The check of saves, on histories that are made up. */
class SaveJudgementTest {
  private static final String LOST = "was lost, or replaced";
  private static final String OLDER = "was older than";

  private final History history = new History();

  @Test
  void anUnconfirmedSaveMayBeLoadedOrNot() {
    acknowledged(1, 0, 10);
    proposed(2, 10, 20);
    seen(3, 3, "loads", 10);
    proposed(4, 10, 30);
    seen(5, 5, "loads", 30);

    assertThat(violations()).isEmpty();
  }

  @Test
  void aSuccessorMustLoadWhatWasAcknowledged() {
    acknowledged(1, 0, 10);
    acknowledged(2, 10, 20);
    seen(3, 3, "loads", 10);

    assertThat(violations()).contains(OLDER);
  }

  @Test
  void aSlowReplyMayBeOld() {
    acknowledged(1, 0, 10);
    acknowledged(3, 10, 20);
    seen(2, 4, "replies", 10);

    assertThat(violations()).isEmpty();
  }

  @Test
  void twoSavesCannotBothReplaceOneValue() {
    acknowledged(1, 0, 10);
    acknowledged(2, 10, 20);
    acknowledged(3, 10, 30);

    assertThat(violations()).contains(LOST);
  }

  @Test
  void aValueThatNobodySavedIsNotLoaded() {
    seen(1, 1, "loads", 99);

    assertThat(violations()).contains(LOST);
  }

  private void acknowledged(long time, long replaced, long value) {
    proposed(time, replaced, value);
    seen(time, time, "saves", value);
  }

  private void proposed(long time, long replaced, long value) {
    history.add("a#1", 10 * time, new Fact.Saving("id", replaced, value));
  }

  private void seen(long began, long ended, String how, long value) {
    history.add("a#1", 10 * ended + 1, new Fact.SawSaved("id", how, 10 * began, value));
  }

  private String violations() {
    return Judgement.of(history, Duration.ZERO).verdicts().stream()
        .filter(verdict -> verdict.promise().equals("P4 saves") && !verdict.holds())
        .map(Object::toString)
        .collect(Collectors.joining());
  }
}
