package dev.troupe.topics.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Bytes;
import dev.troupe.process.time.Clock;
import dev.troupe.topics.Key;
import dev.troupe.topics.Position;
import dev.troupe.topics.Retention;
import dev.troupe.topics.time.TopicTiming;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a log retains, within its store's budget and age, and what it hands to the next owner. */
class TopicLogTest {
  private static final int BUDGET = 1 << 20;
  private static final Position START = new Position(7, 0);
  private static final Duration GRACE = Duration.ofNanos(TopicTiming.KEY_GRACE);

  private long now;
  private final LogStore store = newStore();
  private final TopicLog log = new TopicLog(store, START, 42);

  @Test
  void itGivesBackWhatFollowsAPosition() {
    List<String> said = append(log, 1_000, 10);

    assertThat(readAfter(log, START)).isEqualTo(said);
    assertThat(readAfter(log, at(990))).isEqualTo(said.subList(990, 1_000));
    assertThat(readAfter(log, log.head())).isEmpty();
  }

  @Test
  void aPositionOfAnotherEpochOrBeyondTheHeadIsReadFromTheFloor() {
    append(log, 3, 10);

    assertThat(log.readAfter(new Position(8, 1))).isEqualTo(log.readAfter(START));
    assertThat(log.readAfter(at(4))).isEqualTo(log.readAfter(START));
  }

  /** T2564. */
  @Test
  void aSliceIsEmptyOnlyAtTheHeadAlthoughAnotherLogEvicts() {
    var other = new TopicLog(store, START, 43);
    for (int round = 0; round < 200; round++) {
      append(log, 1_000, 10);
      var evicting = CompletableFuture.runAsync(() -> append(other, 1_100, 1_000));
      while (!evicting.isDone()) {
        TopicLog.Slice slice = requireNonNull(log.readAfter(START));
        assertThat(slice.messages().isEmpty()).isEqualTo(slice.after() == log.head().offset());
      }
      evicting.join();
    }
  }

  @Test
  void aMessageAndItsKeyGoWhenTheyAreTooOld() {
    append(log, 2, 10);
    pass(ofSeconds(30));
    List<String> newer = append(log, 2, 10);

    pass(ofSeconds(30));

    assertThat(requireNonNull(log.readAfter(START)).after()).isEqualTo(2);
    assertThat(readAfter(log, START)).isEqualTo(newer);
    pass(GRACE.minusNanos(1));
    log.trim();
    assertThat(log.find(key(2))).isEqualTo(at(2));
    pass(Duration.ofNanos(1));
    log.trim();
    assertThat(log.find(key(2))).isNull();
    assertThat(log.find(key(3))).isEqualTo(at(3));
  }

  @Test
  void beyondTheBudgetTheOldestGoAndTheRestHasNoHoles() {
    List<String> said = append(log, 5_000, 1_000);

    log.trim();

    List<String> retained = readAfter(log, START);
    assertThat(retained).hasSizeBetween(900, BUDGET / 1_000);
    assertThat(retained).isEqualTo(said.subList(said.size() - retained.size(), said.size()));
    assertThat(store.allocatedBytes()).isLessThanOrEqualTo(BUDGET);
  }

  /** T210. */
  @Test
  void aKeyOutlastsItsEvictedMessageForFifteenSecondsAlsoAcrossAMove() {
    append(log, 5_000, 1_000);
    pass(ofSeconds(14));
    log.trim();
    var next = new TopicLog(newStore(), log.header());
    copy(next);

    for (TopicLog each : List.of(log, next)) {
      assertThat(each.floor()).isGreaterThan(3_000);
      assertFindsKeys(each, 1, 5_000);
    }
    pass(ofSeconds(26).plus(GRACE));
    for (TopicLog each : List.of(log, next)) {
      each.trim();
      assertThat(each.find(key(3_000))).isNull();
      assertFindsKeys(each, 4_200, 5_000);
      assertThat(each.headerBytes())
          .isEqualTo((5_000 - each.floor()) * (LogHeader.ROW_BYTES + KeyTable.SENT_BYTES));
    }
  }

  /** T210. */
  @Test
  void aKeyOutlastsAnyNumberOfMessages() {
    append(log, 1, 10);

    for (int i = 0; i < 600_000; i++) {
      log.append(null, new byte[1], 0, 1, now);
    }

    assertFindsKeys(log, 1, 1);
    assertFindsKeys(new TopicLog(newStore(), log.header()), 1, 1);
  }

  /** T210. */
  @Test
  void aFloodOfKeysFindsNoRoomUntilOldOnesHaveHadTheirTimeAndSparesAQuietTopic() {
    LogStore small = newStore(100_000);
    var logs = List.of(new TopicLog(small, START, 1), new TopicLog(small, START, 2));
    for (int round = 0; round < 10_000; round++) {
      for (TopicLog each : logs) {
        int before = each.keyBytes();
        append(each, each.hasRoomForAKey(now) ? 1 : 0, 1_000);
        small.keyBudget().add(each.keyBytes() - before);
      }
    }

    assertThat(logs.stream().mapToInt(TopicLog::keyBytes).sum()).isBetween(50_000, 100_000);
    assertThat(logs).noneMatch(each -> each.hasRoomForAKey(now));
    logs.forEach(each -> assertFindsKeys(each, 1, (int) each.head().offset()));
    assertThat(new TopicLog(small, START, 3).hasRoomForAKey(now)).isTrue();
    pass(ofSeconds(60).plus(GRACE));
    assertThat(logs).allMatch(each -> each.hasRoomForAKey(now));
  }

  /** T2597. */
  @Test
  void aFloodOfKeysLeavesOtherTopicsRoomForThousands() {
    for (int budget = 4_000_000; budget < 6_000_000; budget += 100_000) {
      LogStore small = newStore(budget);
      for (int topic = 0; topic <= 12; topic++) {
        var each = new TopicLog(small, START, topic);
        while (each.hasRoomForAKey(now) && (topic == 0 || each.head().offset() < 1_000)) {
          int before = each.keyBytes();
          append(each, 1, 10);
          small.keyBudget().add(each.keyBytes() - before);
        }
        assertThat(each.head().offset()).isGreaterThanOrEqualTo(topic == 0 ? budget / 100 : 1_000);
      }
    }
  }

  /** T681. */
  @Test
  void keysThatWereReadBackTakeNoRoomFromNewOnes() {
    LogStore small = newStore(100_000);
    append(log, 2_000, 10);
    var opened = new ArrayList<TopicLog>();
    for (int i = 0; i < 5; i++) {
      var keys = new LogHeader(log.head(), 42, Bytes.EMPTY, log.header().keys(), 0, 0, 0);
      opened.add(new TopicLog(small, keys, TopicTiming.DURABLE_KEY_LASTS));
      small.keyBudget().add(opened.getLast().keyBytes());
    }

    assertThat(new TopicLog(small, START, 3).hasRoomForAKey(now)).isTrue();
    assertThat(opened).allMatch(each -> each.hasRoomForAKey(now));
    opened.forEach(each -> assertFindsKeys(each, 1, 2_000));

    TopicLog busy = opened.getFirst();
    pass(ofSeconds(30));
    append(busy, 900, 10);
    assertThat(busy.keyBytes()).isBetween(900 * 24, 2_000 * 24);
    pass(ofSeconds(110));
    assertThat(busy.hasKeys(now)).isTrue();
    assertThat(busy.keyBytes()).isGreaterThan(2_900 * 24);
  }

  @Test
  void oneTopicHasRoomForNoMoreKeysThanAMoveCanCarry() {
    while (log.hasRoomForAKey(now)) {
      log.append(key(log.head().offset() + 1), new byte[1], 0, 1, now);
    }

    assertThat(log.head()).isEqualTo(at(TopicLog.MOST_KEYS));
    assertFindsKeys(log, 1, 100);
  }

  @Test
  void aHeavyTopicDoesNotEvictLightOnes() {
    var light = IntStream.range(0, 500).mapToObj(_ -> new TopicLog(store, START, 1)).toList();
    light.forEach(each -> append(each, 3, 50));

    append(log, 20_000, 1_000);

    assertThat(light).allSatisfy(each -> assertThat(readAfter(each, START)).hasSize(3));
  }

  @Test
  void expiredMemoryIsUsedAgainBeforeMoreIsTaken() {
    append(log, 200, 1_000);
    long taken = store.allocatedBytes();

    pass(ofSeconds(60));
    append(log, 150, 1_000);

    assertThat(store.allocatedBytes()).isEqualTo(taken);
  }

  @Test
  void aMessageOfOverAQuarterOfTheBudgetTakesAnOffsetButIsNotRetained() {
    append(log, 1, BUDGET / 4 + 1);
    List<String> next = append(log, 1, 10);

    assertThat(requireNonNull(log.readAfter(START)).after()).isOne();
    assertThat(readAfter(log, START)).isEqualTo(next);
  }

  @Test
  void keysAreFoundWhileTheIndexGrowsAndAfterItHasShrunk() {
    append(log, 3_000, 10);
    assertFindsKeys(log, 1, 3_000);
    pass(ofSeconds(59));
    append(log, 5, 10);

    pass(GRACE.plusSeconds(1));
    log.trim();

    assertFindsKeys(log, 3_001, 3_005);
    assertThat(log.find(key(3_000))).isNull();
    assertThat(log.find(key(3_006))).isNull();
  }

  @Test
  void aSteadyTopicHasExactlyItsLastMinuteWhileItsRowsAreUsedAgain() {
    for (int second = 1; second <= 300; second++) {
      pass(ofSeconds(1));
      append(log, 5, 10);

      int gone = 5 * Math.max(0, second - 60);
      assertRetains(log, gone + 1, 5 * second);
      assertThat(readAfter(log, at(gone)).getFirst()).startsWith((gone + 1) + ".");
      log.trim();
      assertThat(log.find(key(gone - 5 * GRACE.toSeconds()))).isNull();
    }
  }

  @Test
  void theNextOwnerKnowsTheKeysAtOnceAndHasTheMessagesOnceTheyAreCopied() {
    var said = new ArrayList<>(append(log, 600, 10));

    var next = new TopicLog(newStore(), log.header());
    said.addAll(append(next, 1, 10));

    assertThat(next.head()).isEqualTo(at(601));
    assertFindsKeys(next, 1, 601);
    assertThat(next.readAfter(START)).isNull();
    assertThat(readAfter(next, at(600))).containsExactly(said.getLast());
    copy(next);
    assertThat(readAfter(next, START)).isEqualTo(said);
  }

  @Test
  void aMoveDoesNotMakeMessagesYounger() {
    append(log, 3, 10);
    pass(ofSeconds(59));
    var next = new TopicLog(newStore(), log.header());
    copy(next);
    assertThat(readAfter(next, START)).hasSize(3);

    pass(ofSeconds(1));

    assertThat(readAfter(next, START)).isEmpty();
  }

  @Test
  void whatACopyHasNotReachedWhenItBreaksOffIsLost() {
    List<String> said = append(log, 600, 10);
    var next = new TopicLog(newStore(), log.header());
    next.addCopied(log.readBackFrom(next.nextToCopy()));
    int uncopied = (int) next.nextToCopy();

    next.addCopied(List.of());

    assertThat(uncopied).isBetween(1, 599);
    assertThat(next.nextToCopy()).isZero();
    assertThat(requireNonNull(next.readAfter(START)).after()).isEqualTo(uncopied);
    assertThat(readAfter(next, START)).isEqualTo(said.subList(uncopied, 600));
  }

  /** T40. */
  @Test
  void keysOutlastAFailedCopyAndFurtherMovesUntilTheyAreTooOld() {
    append(log, 300, 10);
    pass(ofSeconds(20));
    append(log, 300, 10);
    var second = new TopicLog(newStore(), log.header());
    second.addCopied(log.readBackFrom(second.nextToCopy()));
    second.addCopied(List.of());
    append(second, 100, 10);
    second.trim();
    assertFindsKeys(second, 1, 700);

    var third = new TopicLog(newStore(), second.header());
    third.addCopied(List.of());
    assertFindsKeys(third, 1, 700);
    assertThat(third.find(key(701))).isNull();

    pass(GRACE.plusSeconds(40));
    third.trim();
    assertThat(third.find(key(300))).isNull();
    assertFindsKeys(third, 301, 700);
    pass(ofSeconds(20));
    third.trim();
    assertThat(third.find(key(700))).isNull();
    assertThat(third.headerBytes()).isZero();
  }

  @Test
  void aCopiedLogLosesItsOldestMessagesFirst() {
    var said = new ArrayList<>(append(log, 2_000, 1_000));
    var next = new TopicLog(newStore(), log.header());
    copy(next);
    said.addAll(append(next, 200, 1_000));

    List<String> retained = readAfter(next, START);

    assertThat(retained)
        .hasSizeGreaterThan(900)
        .isEqualTo(said.subList(said.size() - retained.size(), said.size()));
  }

  @Test
  void aFullLogThatArrivesLeavesTheRecentMessagesOfABusyTopicThatIsThere() {
    LogStore nextOwner = newStore();
    var resident = new TopicLog(nextOwner, START, 1);
    for (int second = 0; second < 50; second++) {
      pass(ofSeconds(1));
      append(log, 20, 1_000);
      append(resident, 20, 1_000);
    }

    var next = new TopicLog(nextOwner, log.header());
    copy(next);

    assertThat(readAfter(resident, START)).hasSizeGreaterThanOrEqualTo(200);
    assertThat(readAfter(next, START)).hasSizeGreaterThanOrEqualTo(200);
  }

  /** T19. Each node has 50 topics, which have filled its budget in 50 s. */
  @Test
  void manyMediumLogsThatArriveLeaveTheRecentMessagesOfThoseThatAreThere() {
    LogStore nextOwner = newStore();
    var residents = new ArrayList<TopicLog>();
    var leavers = new ArrayList<TopicLog>();
    for (int i = 0; i < 50; i++) {
      residents.add(new TopicLog(nextOwner, START, 1));
      leavers.add(new TopicLog(store, START, 1));
    }
    for (int second = 0; second < 50; second++) {
      pass(ofSeconds(1));
      residents.forEach(each -> append(each, 1, 400));
      leavers.forEach(each -> append(each, 1, 400));
    }

    for (TopicLog leaver : leavers) {
      var next = new TopicLog(nextOwner, leaver.header());
      while (next.nextToCopy() > 0) {
        next.addCopied(leaver.readBackFrom(next.nextToCopy()));
      }
      residents.add(next);
    }

    residents.forEach(each -> assertRetains(each, 41, 50));
  }

  /** T19. The last 10 s of all logs would fit, but the first to arrive bring older messages too. */
  @Test
  void soDoLogsWhoseLastTenSecondsTakeHalfOfTheBudget() {
    LogStore nextOwner = newStore();
    var residents =
        IntStream.range(0, 50).mapToObj(_ -> new TopicLog(nextOwner, START, 1)).toList();
    var leavers = IntStream.range(0, 140).mapToObj(_ -> new TopicLog(store, START, 1)).toList();
    for (int second = 0; second < 50; second++) {
      pass(ofSeconds(1));
      residents.forEach(each -> append(each, 1, 400));
      // A fifth of them are steady. The rest speak only in the last 10 s.
      leavers.stream().limit(second < 40 ? 28 : 140).forEach(each -> append(each, 1, 400));
    }

    for (TopicLog leaver : leavers) {
      var next = new TopicLog(nextOwner, leaver.header());
      while (next.nextToCopy() > 0) {
        next.addCopied(leaver.readBackFrom(next.nextToCopy()));
      }
    }

    residents.forEach(each -> assertRetains(each, 41, 50));
  }

  /** T19. The last 10 s of all topics take five sixths of the budget, and they go on publishing. */
  @Test
  void whatHasArrivedMakesWayForNewerMessagesAsItGrowsOld() {
    LogStore nextOwner = newStore();
    var residents =
        IntStream.range(0, 50).mapToObj(_ -> new TopicLog(nextOwner, START, 1)).toList();
    var leavers = IntStream.range(0, 170).mapToObj(_ -> new TopicLog(store, START, 1)).toList();
    for (int second = 0; second < 50; second++) {
      pass(ofSeconds(1));
      residents.forEach(each -> append(each, 1, 400));
      leavers.forEach(each -> append(each, 1, 400));
    }
    var all = new ArrayList<>(residents);
    for (TopicLog leaver : leavers) {
      var next = new TopicLog(nextOwner, leaver.header());
      while (next.nextToCopy() > 0) {
        next.addCopied(leaver.readBackFrom(next.nextToCopy()));
      }
      all.add(next);
    }

    for (int second = 50; second < 70; second++) {
      for (TopicLog each : all) {
        assertRetains(each, second - 9, second);
      }
      pass(ofSeconds(1));
      all.forEach(each -> append(each, 1, 400));
    }
  }

  @Test
  void aBusyTopicWhoseMessagesDifferInSizeIsLeftWithoutHoles() {
    for (int i = 0; i < 280; i++) {
      append(log, 1, i % 2 == 0 ? 10 : 20_000);
    }

    int gaps = 0;
    for (Position last = START; !last.equals(log.head()); ) {
      TopicLog.Slice slice = requireNonNull(log.readAfter(last));
      gaps += slice.after() > last.offset() ? 1 : 0;
      last = at(slice.after() + slice.messages().size());
    }

    assertThat(gaps).isOne();
  }

  private void copy(TopicLog next) {
    while (next.nextToCopy() > 0) {
      next.addCopied(log.readBackFrom(next.nextToCopy()));
    }
  }

  private void assertRetains(TopicLog in, int first, int last) {
    assertThat(readAfter(in, at(first - 1))).hasSize(last - first + 1);
    assertFindsKeys(in, first, last);
  }

  private void assertFindsKeys(TopicLog in, int first, int last) {
    for (int offset = first; offset <= last; offset++) {
      assertThat(in.find(key(offset))).isEqualTo(at(offset));
    }
  }

  /** Each message, and its key, is made from its offset. */
  private List<String> append(TopicLog to, int count, int length) {
    var texts = new ArrayList<String>();
    for (int i = 0; i < count; i++) {
      long offset = to.head().offset() + 1;
      texts.add((offset + ".".repeat(length)).substring(0, length));
      to.append(key(offset), texts.getLast().getBytes(UTF_8), 0, length, now);
    }
    return texts;
  }

  private static List<String> readAfter(TopicLog from, Position position) {
    var texts = new ArrayList<String>();
    for (Position last = position; !last.equals(from.head()); ) {
      TopicLog.Slice slice = requireNonNull(from.readAfter(last));
      slice.messages().forEach(message -> texts.add(new String(message.toArray(), UTF_8)));
      last = at(slice.after() + slice.messages().size());
    }
    return texts;
  }

  private static Position at(long offset) {
    return new Position(START.epoch(), offset);
  }

  private static Key key(long offset) {
    return new Key("ada", Long.toString(offset));
  }

  private void pass(Duration time) {
    now += time.toNanos();
  }

  private LogStore newStore() {
    return newStore(Long.MAX_VALUE);
  }

  private LogStore newStore(long keyBytes) {
    Clock clock =
        new Clock(1) {
          @Override
          public long now() {
            return now;
          }
        };
    return new LogStore(new Retention(BUDGET, ofSeconds(60)), clock, keyBytes, keyBytes);
  }
}
