package dev.troupe.verify.architecture;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.membership.MembershipTiming;
import dev.troupe.cluster.protocol.Disk;
import dev.troupe.cluster.stream.Timing;
import dev.troupe.log.time.LogTiming;
import dev.troupe.names.lock.LeaseTerms;
import dev.troupe.names.rpc.NamesTiming;
import dev.troupe.node.time.NodeTiming;
import dev.troupe.process.time.ProcessTiming;
import dev.troupe.state.State;
import dev.troupe.state.time.StateTiming;
import dev.troupe.tidewire.chat.ChatTiming;
import dev.troupe.topics.time.TopicTiming;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How the timeouts of all modules depend on each other, and on the promises. */
class TimingTest {
  /** P2. */
  private static final Duration SIGNAL_IS_DUE = ofSeconds(5);

  /** By then a message by name has been delivered, or its loss has been signalled. */
  private static final Duration FATE_IS_DUE = ofSeconds(15);

  /** From a peer's last answer until its stream has ended. */
  private static final Duration STREAM_ENDS = ofNanos(Timing.PATIENCE + Timing.TICK);

  private static final Duration LEASE = ofNanos(LeaseTerms.AT_REPLICA);

  /** For round trips, and for a busy node. */
  private static final Duration SLACK = ofSeconds(1);

  @Test
  void aSilentConnectionIsReplacedBeforeItsStreamEnds() {
    assertThat(Timing.PING + Timing.TICK).isLessThan(Timing.SILENCE);
    assertThat(Timing.SILENCE + Timing.TICK + Timing.CONNECT).isLessThan(Timing.PATIENCE);
  }

  @Test
  void aLongSilenceIsNoStallAndComesBeforeTheStreamsEnd() {
    assertThat(ofNanos(Timing.LONG_SILENCE))
        .isGreaterThan(ofMillis(1500).plusNanos(Timing.PING + Timing.TICK + Timing.REDIAL))
        .isLessThan(ofNanos(Timing.PATIENCE));
  }

  @Test
  void everyWayForAStreamToEndSignalsInTime() {
    assertThat(
            List.of(
                Timing.PATIENCE + Timing.LAST_DECODING,
                Timing.STALENESS,
                Timing.QUEUEING,
                Timing.ROUND_TRIP))
        .allSatisfy(limit -> assertThat(ofNanos(limit + Timing.TICK)).isLessThan(SIGNAL_IS_DUE));
  }

  /** N956. */
  @Test
  void aStreamDeliversTheWarningOfAnEndOrEndsInTime() {
    assertThat(ProcessTiming.BEFORE_THE_WARNING.plusNanos(Timing.STALENESS + Timing.TICK))
        .isLessThanOrEqualTo(SIGNAL_IS_DUE);
  }

  @Test
  void aSignalThatWaitsForSomethingElseIsStillInTime() {
    assertThat(
            List.of(
                ProcessTiming.AFTER_THE_END,
                NamesTiming.MONITOR_LOOK_UP,
                ofNanos(Timing.BEHIND_DECODING)))
        .allSatisfy(wait -> assertThat(wait.plus(SLACK)).isLessThanOrEqualTo(SIGNAL_IS_DUE));
  }

  @Test
  void whatWaitsForASignalOrAStreamsEndOutlastsIt() {
    assertThat(
            List.of(
                ProcessTiming.KILL,
                ProcessTiming.OVERDRAFT,
                ofNanos(Timing.THROTTLED),
                ofNanos(Timing.DETOUR)))
        .allSatisfy(wait -> assertThat(wait).isGreaterThanOrEqualTo(SIGNAL_IS_DUE));
    assertThat(MembershipTiming.DOUBT).isGreaterThan(STREAM_ENDS);
  }

  @Test
  void aWarningOfACutTakesEffectBeforeTheStreamEnds() {
    assertThat(Timing.WARNING).isGreaterThan(Timing.SILENCE);
    assertThat(Timing.WARNING + Timing.OVERDUE).isLessThan(Timing.PATIENCE);
  }

  @Test
  void aMemberMayMissAHeartbeatAndIsAbsentOnlyAfterItsStreamAndLeaseHaveEnded() {
    Duration beat = MembershipTiming.HEARTBEAT.plus(MembershipTiming.TICK);

    assertThat(beat.multipliedBy(2)).isLessThan(MembershipTiming.REPORT_LASTS);
    assertThat(List.of(MembershipTiming.REPORT_LASTS, STREAM_ENDS, LEASE))
        .allSatisfy(time -> assertThat(time).isLessThan(MembershipTiming.ABSENT_AFTER));
  }

  @Test
  void anAttemptAtAnEpochAsksTwiceAndStillHasTimeToPropose() {
    assertThat(MembershipTiming.WAIT_FOR_BYSTANDERS)
        .isGreaterThan(MembershipTiming.REPEAT_PREPARE.plus(MembershipTiming.TICK))
        .isLessThan(MembershipTiming.EPOCH_ATTEMPT.minus(SLACK));
  }

  @Test
  void aWriteOutwaitsASilentNodeAndEndsByItsDeadline() {
    assertThat(
            List.of(
                StateTiming.HEDGE,
                StateTiming.SLOW_HEDGE,
                StateTiming.OBSERVE,
                StateTiming.OBSERVE_WHILE_INCOMPLETE,
                StateTiming.WRITE_ENDS_WITHIN,
                State.WRITE_DEADLINE))
        .isSorted();
    assertThat(StateTiming.OBSERVE_WHILE_INCOMPLETE).isGreaterThan(STREAM_ENDS);
    assertThat(StateTiming.OBSERVE.plus(StateTiming.SLOW_HEDGE))
        .isLessThan(StateTiming.WRITE_ENDS_WITHIN);
    assertThat(StateTiming.WRITE_STARTS_WITHIN.plus(StateTiming.HEDGE))
        .isLessThan(StateTiming.WRITE_ENDS_WITHIN);
    assertThat(StateTiming.ANNOUNCE).isGreaterThanOrEqualTo(ofNanos(Timing.PATIENCE));
  }

  @Test
  void aReadOutwaitsASilentNode() {
    assertThat(StateTiming.READ).isGreaterThan(STREAM_ENDS.plus(SLACK));
    assertThat(StateTiming.READ_AGREED).isGreaterThan(StateTiming.READ_HOLDERS);
  }

  @Test
  void replicasAndFollowersConvergeInTimeThoughOneSourceIsSilent() {
    assertThat(StateTiming.FEED_HEARTBEAT.multipliedBy(2)).isLessThan(StateTiming.FEED_SILENCE);
    assertThat(StateTiming.BETWEEN_OFFERS.plus(StateTiming.PULL).plus(StateTiming.FEED_SILENCE))
        .isLessThan(StateTiming.CONVERGENCE);
  }

  @Test
  void whatReliesOnConvergenceWaitsLongerThanIsPromised() {
    assertThat(StateTiming.CONVERGENCE).as("P4").isEqualTo(ofSeconds(3));
    assertThat(StateTiming.SLOW_CONVERGENCE).isGreaterThan(StateTiming.CONVERGENCE);
    assertThat(NamesTiming.TO_CALM_DOWN).isGreaterThan(StateTiming.CONVERGENCE);
  }

  @Test
  void aHolderGivesUpBeforeItsReplicaDoesThoughItsClockIsATenthSlower() {
    assertThat(LeaseTerms.AT_HOLDER * 10 / 9).isLessThan(LeaseTerms.AT_REPLICA);
    assertThat(LeaseTerms.BRIEF_AT_HOLDER * 10 / 9).isLessThan(LeaseTerms.BRIEF_AT_REPLICA);
  }

  @Test
  void aBriefLeaseOutlastsThePromisedStall() {
    assertThat(ofMillis(1500).plusNanos(LeaseTerms.BETWEEN_RENEWALS + 2 * Timing.TICK))
        .isLessThan(ofNanos(LeaseTerms.BRIEF_AT_HOLDER));
  }

  @Test
  void readersThatAwaitANextOwnerOutwaitItsLeaseAndAreStillToldInTime() {
    assertThat(ofNanos(Timing.LONG_SILENCE + Timing.TICK + TopicTiming.AWAIT_NEXT_OWNER))
        .isGreaterThan(LEASE)
        .isLessThan(SIGNAL_IS_DUE.minus(SLACK));
  }

  @Test
  void aLeaseOutlastsTheReplacementOfAConnection() {
    long replaced = Timing.SILENCE + Timing.TICK + Timing.PEERS_REDIAL;

    assertThat(replaced + 2 * LeaseTerms.BETWEEN_RENEWALS).isLessThan(LeaseTerms.BRIEF_AT_HOLDER);
  }

  @Test
  void nodesThatDiedTogetherAreNotMadeEachOthersNextOwners() {
    assertThat(LeaseTerms.PROBABLY_DEAD)
        .isGreaterThan(LeaseTerms.UNRESPONSIVE + LeaseTerms.BETWEEN_RENEWALS)
        .isLessThan(LeaseTerms.BRIEF_AT_REPLICA);
  }

  @Test
  void nothingExpiresWhileItWaitsForATryAndThenForTheSuccessor() {
    Duration longest = NamesTiming.LAST_TRY.plus(NamesTiming.SUCCESSOR).plus(SLACK);

    assertThat(
            List.of(
                ProcessTiming.AFTER_THE_END,
                NamesTiming.MONITOR_LOOK_UP,
                NamesTiming.REGISTERED_LOOK_UP,
                NamesTiming.ENTITY_LOOK_UP))
        .allSatisfy(deadline -> assertThat(deadline).isGreaterThan(longest));
  }

  @Test
  void aSenderInAHurryIsLetInLongBeforeTheOthers() {
    assertThat(NamesTiming.HURRY.multipliedBy(10)).isLessThan(NamesTiming.TRY);
    assertThat(NamesTiming.TRY).isLessThan(NamesTiming.LAST_TRY);
  }

  @Test
  void aMessageThatLeavesAtItsDeadlineStillHasItsFateInTime() {
    assertThat(NamesTiming.ENTITY_LOOK_UP.plus(SIGNAL_IS_DUE)).isLessThanOrEqualTo(FATE_IS_DUE);
    assertThat(NamesTiming.FATE.plus(SLACK)).isBetween(NamesTiming.ENTITY_LOOK_UP, FATE_IS_DUE);
  }

  @Test
  void aMessageOutwaitsTheLossOfItsHolderAndThenOfTheNextOwner() {
    assertThat(ProcessTiming.AFTER_THE_END).isGreaterThan(LEASE);
    assertThat(List.of(NamesTiming.ENTITY_LOOK_UP, NamesTiming.SEARCH))
        .allSatisfy(wait -> assertThat(wait).isGreaterThan(LEASE.plus(SLACK).multipliedBy(2)));
  }

  @Test
  void aFastSenderIsHeldBackThroughAFailover() {
    assertThat(NamesTiming.WAIT_FOR_A_HOLDER).isGreaterThan(LEASE.plus(SLACK));
    assertThat(ProcessTiming.LONGEST_HOLD).isGreaterThanOrEqualTo(NamesTiming.ENTITY_LOOK_UP);
  }

  @Test
  void aMessageOutwaitsARegistrationThatBeganBeforeIt() {
    assertThat(NamesTiming.REGISTERED_LOOK_UP).isGreaterThanOrEqualTo(NamesTiming.CLAIM);
  }

  @Test
  void aLogOutwaitsASilentReplicaButNotAHungDisk() {
    assertThat(
            List.of(
                LogTiming.GROUP_COMMIT,
                LogTiming.SOONEST_HEDGE,
                LogTiming.FAR_BEHIND,
                LogTiming.SOONEST_STALL,
                LogTiming.LATEST_STALL))
        .isSorted();
    assertThat(LogTiming.COMMIT)
        .isGreaterThan(STREAM_ENDS.plus(LogTiming.SOONEST_STALL).plus(LogTiming.SLOWEST_RETRY))
        .isGreaterThan(LogTiming.LATEST_STALL.plus(LogTiming.SLOWEST_RETRY).plus(SLACK))
        .isLessThan(Disk.HANGS_AFTER);
  }

  @Test
  void aReadOfALogGetsToAllFiveReplicasAndWaitsForEach() {
    assertThat(LogTiming.READ)
        .isBetween(LogTiming.READ_HEDGE.multipliedBy(5).plus(SLACK), LogTiming.QUESTION);
  }

  @Test
  void aReaderOfATopicHearsOfALossInTime() {
    assertThat(
            List.of(
                ofNanos(TopicTiming.SUSPEND_AFTER + TopicTiming.LONGEST_ON_A_PAGE).plus(SLACK),
                ofNanos(TopicTiming.SUSPEND_NEW_AFTER),
                ofNanos(TopicTiming.BETWEEN_LOOKS_AT_THE_LINE).plus(STREAM_ENDS)))
        .allSatisfy(time -> assertThat(time).isLessThan(SIGNAL_IS_DUE));
  }

  @Test
  void aListOfSubscribersOutwaitsAStalledNode() {
    assertThat(ofNanos(TopicTiming.SUBSCRIBER_MISSED_FOR))
        .isGreaterThan(ofNanos(Timing.STALENESS).plus(SLACK));
  }

  @Test
  void anOwnerExpectsARelayForAsLongAsItsLookUpMayTake() {
    assertThat(List.of(TopicTiming.RELAYS_ATTACH_WITHIN, TopicTiming.NEXT_OWNER_REMEMBERED_FOR))
        .allSatisfy(time -> assertThat(ofNanos(time)).isGreaterThan(NamesTiming.LONG_SEARCH));
  }

  @Test
  void aSealedLogIsKeptForAsLongAsItsNextOwnerMayWantIt() {
    assertThat(ofNanos(TopicTiming.SEALED_LOG_KEPT_FOR)).isGreaterThan(LEASE.plus(SLACK));
    assertThat(TopicTiming.SEALED_LOG_KEPT_IN_REACH)
        .isGreaterThan(TopicTiming.PATIENCE_OF_A_NEXT_OWNER);
  }

  @Test
  void aTopicKeepsWhatARetryOrASuspendedSubscriberNeeds() {
    assertThat(ofNanos(TopicTiming.KEY_OUTLASTS_EVICTION)).isGreaterThanOrEqualTo(FATE_IS_DUE);
    assertThat(TopicTiming.KEY_GRACE).isGreaterThan(TopicTiming.LONGEST_TRY);
    assertThat(ofNanos(TopicTiming.RECENT)).isGreaterThan(SIGNAL_IS_DUE);
  }

  @Test
  void anErasureOutwaitsAllThatIsOnItsWay() {
    assertThat(ChatTiming.TO_COMMIT).isGreaterThanOrEqualTo(LogTiming.COMMIT);
    assertThat(ChatTiming.TO_DRAIN)
        .isGreaterThanOrEqualTo(ChatTiming.TO_COMMIT)
        .isGreaterThan(ChatTiming.LONGEST_WAY)
        .isGreaterThan(ChatTiming.STANDS_BY_FOR);
    assertThat(ChatTiming.OLDEST_POST)
        .isGreaterThan(ChatTiming.LONGEST_WAY.plus(ChatTiming.LONGEST_CHECK))
        .isLessThan(ChatTiming.CLOSURE_KEPT);
  }

  @Test
  void aClosingNodeOutwaitsItsParts() {
    assertThat(NodeTiming.DRAIN).isGreaterThanOrEqualTo(NamesTiming.DRAIN.multipliedBy(2));
    assertThat(NodeTiming.DRAIN).isGreaterThan(NodeTiming.STARTING_PEERS);
    assertThat(NodeTiming.LAST_SENDS).isGreaterThan(ProcessTiming.AFTER_THE_END);
    assertThat(NodeTiming.LAST_STARTS).isGreaterThanOrEqualTo(State.WRITE_DEADLINE);
    assertThat(NodeTiming.STOP_ALL)
        .isGreaterThan(NamesTiming.WORK_IN_A_CLOSE.plus(NamesTiming.STOP_HOOK));
    Duration toPassOn = NamesTiming.STOP_HOOK.plus(NamesTiming.FOR_ROOM_IN_A_CLOSE);
    assertThat(NodeTiming.STOP_ALL)
        .isGreaterThan(NamesTiming.WORK_IN_A_CLOSE.plus(toPassOn))
        .isGreaterThan(
            NamesTiming.HASTENED.plus(toPassOn).plus(NodeTiming.FINISH_WORK).plus(toPassOn));
    assertThat(NamesTiming.STOP_HOOK).isGreaterThan(ProcessTiming.LAST_STEPS);
    assertThat(NodeTiming.STOP_ALL)
        .isGreaterThan(NodeTiming.FINISH_WORK.plus(NamesTiming.STOP_HOOK).plus(LogTiming.COMMIT));
  }

  @Test
  void eachHopOfAnOperatorsCommandOutwaitsTheNext() {
    assertThat(
            List.of(
                NamesTiming.SEARCH,
                NodeTiming.WHERE_IS,
                NodeTiming.QUESTION,
                NodeTiming.COMMAND_QUESTION))
        .isSorted()
        .doesNotHaveDuplicates();
    assertThat(NodeTiming.COMMAND_ORDER).isGreaterThan(NodeTiming.ORDER.plus(NodeTiming.QUESTION));
  }
}
