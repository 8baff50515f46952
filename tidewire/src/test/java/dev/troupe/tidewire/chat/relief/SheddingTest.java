package dev.troupe.tidewire.chat.relief;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.chat.relief.Shedding.Verdict;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SheddingTest {
  private static final Strain CALM = new Strain(5, 20, 0, 0.5);
  private static final Strain OVERLOADED = new Strain(3000, 0, 0, 0);
  private static final Strain STARVED = new Strain(150, 0, 0.5, 0);

  private final Shedding shedding = new Shedding(1);

  @Test
  void aNodeThatStaysBehindRefusesSignInsAndThenShedsWhatItIsGranted() {
    List<Verdict> verdicts = rounds(3, OVERLOADED, CALM);

    assertThat(verdicts).map(Verdict::refuses).containsExactly(false, true, true);
    assertThat(verdicts).map(Verdict::most).containsExactly(0, 0, shedding.room(CALM, 0));
  }

  @Test
  void itSpendsOnlyATenthOfTheCoresThatItHasOnEndingSessions() {
    assertThat(rounds(3, STARVED, CALM, CALM, CALM).getLast().most()).isEqualTo(300);
  }

  @Test
  void itShedsMoreTheMoreItLacks() {
    double slightly = rounds(3, STARVED, CALM, CALM).getLast().share();
    double badly = rounds(1, new Strain(2000, 0, 0.9, 0), CALM, CALM).getLast().share();

    assertThat(slightly).isPositive().isLessThan(badly / 2);
  }

  @Test
  void aNodeThatHasItsCoresMayBeAsLateAsAStarvedOneWithoutShedding() {
    assertThat(rounds(30, new Strain(900, 0, 0.1, 0), CALM, CALM)).containsOnly(Verdict.CARRY_ON);
  }

  @Test
  void aBacklogThatShrinksQuicklyCostsNoClient() {
    for (long backlog = 8000; backlog > 0; backlog = backlog * 3 / 4) {
      assertThat(rounds(1, new Strain(backlog, 0, 0, 0), CALM, CALM).getLast().most()).isZero();
    }
  }

  @Test
  void aLoadThatIsTooMuchForMostMovesNobody() {
    assertThat(rounds(30, OVERLOADED, OVERLOADED, OVERLOADED, CALM)).containsOnly(Verdict.CARRY_ON);
  }

  @Test
  void nodesThatShareTheirCoresPassNoClientsAround() {
    Strain sibling = new Strain(5, 20, 0.6, 0.3);

    assertThat(rounds(30, new Strain(500, 0, 0.4, 0.3), sibling, sibling))
        .containsOnly(Verdict.CARRY_ON);
  }

  @Test
  void halfOfItsPeersAreEnoughOnlyForANodeThatIsStarved() {
    assertThat(rounds(30, OVERLOADED, OVERLOADED, CALM)).containsOnly(Verdict.CARRY_ON);
    assertThat(rounds(3, STARVED, STARVED, CALM).getLast().most()).isPositive();
  }

  @Test
  void oneGoodSecondDoesNotMakeANodeSeemQuick() {
    rounds(1, OVERLOADED);
    rounds(1, CALM);

    assertThat(shedding.recentWaitMillis()).isGreaterThan(OVERLOADED.waitMillis() / 2);
  }

  @Test
  void peersThatAreSilentHaveNoRoom() {
    for (int round = 0; round < 30; round++) {
      assertThat(shedding.onRound(OVERLOADED, List.of(), 4)).isEqualTo(Verdict.CARRY_ON);
    }
  }

  @Test
  void aRefusalOutlastsTwoRoundsWithoutOffersButNoMore() {
    rounds(2, OVERLOADED, CALM, CALM);

    assertThat(IntStream.range(0, 3).mapToObj(_ -> shedding.onRound(OVERLOADED, List.of(), 2)))
        .map(Verdict::refuses)
        .containsExactly(true, true, false);
  }

  @Test
  void peersWithoutIdleCoresGetNewClientsButNoneThatAreShed() {
    Strain full = new Strain(5, 20, 0, 0.05);

    assertThat(rounds(30, OVERLOADED, full, full).getLast()).isEqualTo(new Verdict(true, 0, 0));
  }

  @Test
  void slowSignInsSendACrowdElsewhereAndInterruptNobody() {
    Strain slow = new Strain(200, 4000, 0, 0);
    Strain quicker = new Strain(200, 1000, 0, 0.2);

    assertThat(rounds(30, slow, quicker, quicker).getLast()).isEqualTo(new Verdict(true, 0, 0));
  }

  @Test
  void aNodeThatHasCaughtUpTakesClientsAgainAfterAWhile() {
    rounds(5, STARVED, CALM, CALM);

    assertThat(rounds(8, CALM, CALM, CALM))
        .allMatch(it -> it.most() == 0)
        .map(Verdict::refuses)
        .startsWith(true)
        .endsWith(false);
  }

  @Test
  void butNotWhileItOnlyJustKeepsUp() {
    rounds(5, STARVED, CALM, CALM);

    assertThat(rounds(60, new Strain(20, 0, 0.5, 0.05), CALM, CALM))
        .containsOnly(new Verdict(true, 0, 0));
  }

  @Test
  void theNodeThatIsBestOffNeverRefuses() {
    var random = new Random(1);
    for (int run = 0; run < 1000; run++) {
      Strain[] peers = new Strain[1 + random.nextInt(8)];
      long least = 100 + random.nextInt(3000);
      Arrays.setAll(peers, _ -> new Strain(least + random.nextInt(3000), 0, 0, 0.5));

      assertThat(rounds(5, new Strain(least, 0, 0.5, 0), peers)).containsOnly(Verdict.CARRY_ON);
    }
  }

  private List<Verdict> rounds(int count, Strain own, Strain... peers) {
    List<Vacancy> rooms =
        Arrays.stream(peers)
            .map(it -> new Vacancy(it.waitMillis(), shedding.room(it, own.idleShareToBeat())))
            .toList();
    return IntStream.range(0, count)
        .mapToObj(_ -> shedding.onRound(own, rooms, peers.length))
        .toList();
  }
}
