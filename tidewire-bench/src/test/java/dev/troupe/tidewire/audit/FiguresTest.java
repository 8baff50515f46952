package dev.troupe.tidewire.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.audit.Story.Posted;
import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry.Answer;
import dev.troupe.tidewire.ledger.Entry.Setback;
import dev.troupe.tidewire.report.Report;
import dev.troupe.tidewire.witness.Latencies.Series;
import dev.troupe.topics.Position;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** Each way in which a figure could improve while users gain nothing shows in the report. */
class FiguresTest {
  private static final String CUT =
      "{'at_s': 10, 'kind': 'partition', 'sides': [[0], [1, 2]], 'for_s': 20}";
  private static final String KILL = "{'at_s': 10, 'kind': 'kill', 'nodes': [2]}";
  private static final Setback REFUSED_ONCE =
      new Setback(true, false, Answer.OVERLOADED, Cause.NONE);

  private final Path folder;

  FiguresTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @ParameterizedTest
  @CsvSource({"0.09, true, true", "0.2, true, false", "12, false, false"})
  void aSlowSignInShows(double seconds, boolean passes, boolean withinCapacity) throws IOException {
    Story story = served("");
    story.at(20);
    story.reconnect();
    story.at(20 + seconds);
    story.live();

    JsonNode report = story.report(folder).json();

    assertThat(report.path("sign_in_p99_ms").doubleValue() / seconds).isBetween(1000.0, 1010.0);
    assertThat(report.path("passed").booleanValue()).isEqualTo(passes);
    assertThat(report.path("within_capacity").booleanValue()).isEqualTo(withinCapacity);
  }

  @Test
  void aRateThatSagsInASurgeShowsBesideTheBest() throws IOException {
    Story story = new Story("{'at_s': 5, 'kind': 'surge', 'factor': 3, 'for_s': 10}");
    for (int second = 0; second < 15; second++) {
      story.at(second);
      for (int post = 0; post < (second >= 5 && second < 10 ? 6 : 2); post++) {
        story.witness.timeAccepted(story.post().tag(), null);
      }
      story.sample(second, 0.5, 0);
    }

    JsonNode surge = story.report(folder).json().requiredAt("/surges/0");

    assertThat(surge.required("accepted_per_s").intValue()).isEqualTo(4);
    assertThat(surge.required("best_accepted_per_s").intValue()).isEqualTo(6);
  }

  @Test
  void overloadDoesNotExcuseASlowSignIn() throws IOException {
    Story story = strained(0.95);
    story.reconnect();
    story.at(50);
    story.live();

    JsonNode violations = story.report(folder).json().path("violations");

    assertThat(violations).singleElement().asString().contains("a sign-in of over 5 s");
  }

  @ParameterizedTest
  @CsvSource({"0.1, false", "0.3, false", "0.63, false", "0.75, true"})
  void slowDeliveriesOnIdleNodesAreNotOverload(double busyShare, boolean above) throws IOException {
    Story story = new Story("");
    for (int second = 0; second < 10; second++) {
      deliverLate(story, second, 0.5);
      story.sample(second, busyShare, 0);
    }

    JsonNode report = story.report(folder).json();

    assertThat(report.path("above_capacity_in_calm").booleanValue()).isEqualTo(above);
  }

  @Test
  void aSeriesWithoutDeliveriesIsNullAndMeetsNoTarget() throws IOException {
    JsonNode report = served("").report(folder).json();

    assertThat(report.required("sign_in_p99_ms").isNull()).isTrue();
    assertThat(report.requiredAt("/replay_ms/p99").isNull()).isTrue();
    assertThat(report.path("passed").booleanValue()).isTrue();
    assertThat(report.path("within_capacity").booleanValue()).isFalse();
    assertThat(report.required("outside_heap_mb_per_node").intValue()).isEqualTo(7);
  }

  @Test
  void onlyWhatFellDueAfterTheClientWasToldIsTimedAsReplayed() throws IOException {
    Story story = served(CUT);
    story.at(11);
    Posted untold = story.post();
    story.at(13);
    story.client.suspended(0, Cause.NO_CONNECTION);
    story.at(21);
    Posted told = story.post();
    story.at(31);
    story.deliver(untold, told);
    story.live();

    JsonNode report = story.report(folder).json();

    assertThat(report.path("violations")).isEmpty();
    assertThat(report.path("replayed").intValue()).isOne();
    assertThat(report.at("/replay_ms/max").doubleValue()).isBetween(9900.0, 10_100.0);
    assertThat(report.at("/latency_ms/max").doubleValue()).isBetween(19_900.0, 20_200.0);
  }

  @Test
  void aPostThatNeverGetsThroughIsFailedAndBystandersAreCountedApart() throws IOException {
    Story story = served("{'at_s': 10, 'kind': 'pause', 'nodes': [2], 'for_s': 9}");
    story.at(11);
    story.deliver(story.post(Answer.ACCEPTED, REFUSED_ONCE));
    story.fail(Answer.OVERLOADED, Cause.NONE);

    JsonNode report = story.report(folder).json();

    assertThat(report.path("refused").intValue()).isEqualTo(2);
    assertThat(report.path("failed").intValue()).isOne();
    assertThat(report.path("bystanders_refused").intValue()).isEqualTo(2);
    assertThat(report.path("bystanders_failed").intValue()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"101, true", "102, false"})
  void aRunAcceptsAsManyPostsAsItsBaselineLessOnePercent(int before, boolean passes)
      throws IOException {
    Story story = new Story("");
    IntStream.range(0, 100).forEach(_ -> story.deliver(story.post()));
    Report report = story.report(folder);

    report.compareWith(JsonNodeFactory.instance.objectNode().put("posts", before));

    assertThat(report.passed()).isEqualTo(passes);
  }

  @Test
  void aStallExplainsNeitherARefusalNorAnOverflow() throws IOException {
    Story story = strained(0.1);

    assertThat(story.report(folder).json().path("violations"))
        .map(JsonNode::stringValue)
        .satisfiesExactlyInAnyOrder(
            first -> assertThat(first).contains("explains a retried post"),
            second -> assertThat(second).contains("explains a mailbox's overflow"));
  }

  /** L6. Each node uses two of its four cores, and every delivery takes 20 ms. */
  @Test
  void noiseOnHalfIdleCoresExplainsNeither() throws IOException {
    Story story = new Story("");
    for (int second = 0; second < 10; second++) {
      deliverLate(story, second, 0.02);
      if (second == 5) {
        story.deliver(story.post(Answer.ACCEPTED, REFUSED_ONCE));
      }
      story.sample(second, 0.5, second == 5 ? 1 : 0);
    }

    assertThat(story.report(folder).json().path("violations"))
        .map(JsonNode::stringValue)
        .satisfiesExactlyInAnyOrder(
            first -> assertThat(first).contains("explains a retried post"),
            second -> assertThat(second).contains("explains a mailbox's overflow"));
  }

  @Test
  void aRateAboveCapacityExplainsBoth() throws IOException {
    JsonNode report = strained(0.95).report(folder).json();

    assertThat(report.path("violations")).isEmpty();
    assertThat(report.path("above_capacity_in_calm").booleanValue()).isTrue();
    assertThat(report.path("within_capacity").booleanValue()).isFalse();
  }

  /** The cores are full until 20 s, and half idle from then on. */
  @ParameterizedTest
  @CsvSource({"29, 0", "31, 2"})
  void butNotOnceTheCoresHaveLongHadRoom(int refusedAt, int violations) throws IOException {
    Story story = new Story("");
    for (int second = 0; second < 38; second++) {
      story.at(second);
      if (second == refusedAt) {
        story.deliver(story.post(Answer.ACCEPTED, REFUSED_ONCE));
      }
      story.sample(second, second < 20 ? 0.95 : 0.5, second == refusedAt ? 1 : 0);
    }

    JsonNode report = story.report(folder).json();

    assertThat(report.path("above_capacity_in_calm").booleanValue()).isTrue();
    assertThat(report.path("violations")).hasSize(violations);
  }

  @ParameterizedTest
  @CsvSource({"5, true", "11, false", "59, false", "61, true"})
  void aNodeThatIsRestartedIsABystanderBeforeAndAfter(double due, boolean counts)
      throws IOException {
    Story story = new Story("{'at_s': 10, 'kind': 'drain', 'nodes': [0], 'restart_after_s': 5}");
    deliverLate(story, due, 0.3);

    JsonNode p99 = story.report(folder).json().required("bystander_p99_ms");

    assertThat(p99.isNumber()).isEqualTo(counts);
  }

  @Test
  void aRoomThatTheSystemHasBrokenIsStillABystander() throws IOException {
    Story story = new Story("{'at_s': 10, 'kind': 'kill', 'nodes': [2]}");
    story.at(11);
    story.client.suspended(0, Cause.TIMEOUT);
    story.live();
    deliverLate(story, 12, 0.3);

    assertThat(story.report(folder).json().path("bystander_p99_ms").doubleValue())
        .isGreaterThan(299);
  }

  @Test
  void onSeparateMachinesARoundTripThroughAHealthyNodeIsABystanders() throws IOException {
    Story story = new Story("{'at_s': 10, 'kind': 'kill', 'nodes': [2]}", 1, true);
    story.skew = 250_000;
    story.at(12);
    story.client.live(1, new Position(1, 0));
    story.client.live(2, new Position(1, 0));
    long throughHealthy = story.witness.stamp(story.now(), story.client, 1, "ada", "");
    long throughDead = story.witness.stamp(story.now(), story.client, 2, "ada", "");
    story.at(12.3);
    story.client.said(1, new Position(1, 1), "ada", "", throughHealthy);
    story.at(16);
    story.client.said(2, new Position(1, 1), "ada", "", throughDead);

    JsonNode report = story.report(folder).json();

    assertThat(report.path("bystander_p99_ms").doubleValue()).isBetween(299.0, 303.0);
    assertThat(report.at("/round_trip_ms/max").doubleValue()).isGreaterThan(3999);
  }

  @ParameterizedTest
  @CsvSource({"3, 0.0", "12, 3.0", "25, 16.0", "39,"})
  void bystandersAreBackOnlyAfterTheirLastSlowSecond(int slowSecond, Double back)
      throws IOException {
    Story story = new Story(KILL + ", {'at_s': 40, 'kind': 'kill', 'nodes': [1]}");
    for (int second = 0; second < 40; second++) {
      deliverLate(story, second, second == slowSecond ? 0.3 : 0.001);
      story.sample(second, 0.1, 0);
    }

    JsonNode figure = story.report(folder).json().requiredAt("/faults/0/bystanders_back_s");

    assertThat(figure.isNull() ? null : figure.doubleValue()).isEqualTo(back);
  }

  @ParameterizedTest
  @CsvSource({"19, 5, 1.0", "20, 300, 1.0", "25, 300, 0.5"})
  void joinsCountFromTenSecondsAfterAFaultAndPostsFromFifteen(
      int badSecond, int writeMillis, double accepted) throws IOException {
    Story story = new Story(KILL);
    for (int second = 0; second < 30; second++) {
      deliverLate(story, second, 0.001);
      story.witness.latencies().record(Series.WRITE, second == badSecond ? 300_000 : 5000);
      if (second == badSecond) {
        story.fail(Answer.OVERLOADED, Cause.NONE);
      }
      story.sample(second, 0.1, 0);
    }

    JsonNode report = story.report(folder).json();

    assertThat(report.at("/calm/write_p99_ms").doubleValue()).isBetween(5.0, 5.1);
    assertThat(report.at("/faults/0/later_write_p99_ms").doubleValue() / writeMillis)
        .isBetween(1.0, 1.02);
    assertThat(report.at("/faults/0/later_accepted_share").doubleValue()).isEqualTo(accepted);
  }

  @Test
  void aHotRoomThatItsMembersNeverGetIntoFails() throws IOException {
    Story story =
        served("{'at_s': 10, 'kind': 'hot_room', 'members': 3, 'posts_per_s': 1, 'for_s': 9}");

    JsonNode report = story.report(folder).json();

    assertThat(report.path("violations")).singleElement().asString().contains("never got in (3");
    assertThat(report.requiredAt("/hot_rooms/0/p99_ms").isNull()).isTrue();
  }

  private static Story served(String event) {
    Story story = new Story(event);
    story.deliver(story.post());
    return story;
  }

  /** In second 5 of 10, a delivery takes 2 s, a post is refused and a mailbox overflows. */
  private static Story strained(double busyShare) {
    Story story = new Story("");
    for (int second = 0; second < 10; second++) {
      deliverLate(story, second * 3, second == 5 ? 2 : 0.001);
      if (second == 5) {
        story.deliver(story.post(Answer.ACCEPTED, REFUSED_ONCE));
      }
      story.sample(second, second == 5 ? 1 : busyShare, second == 5 ? 1 : 0);
    }
    return story;
  }

  private static void deliverLate(Story story, double due, double by) {
    story.at(due);
    Posted post = story.post();
    story.at(story.now() / 1e6 + by);
    story.deliver(post);
  }
}
