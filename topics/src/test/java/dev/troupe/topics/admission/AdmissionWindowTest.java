package dev.troupe.topics.admission;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.topics.submit.RetryAfter;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Before one queue that serves 50,000 requests a second, in virtual time. */
class AdmissionWindowTest {
  private static final long COST = 20_000;
  private static final long NEVER = Long.MAX_VALUE;

  private record Spell(long admitted, long refused, Duration longestWait) {}

  private final AdmissionWindow window = new AdmissionWindow(ofMillis(40), 128, ofMillis(8), 16, 0);
  private final Random random = new Random(1);
  private long now;
  private long idleAt;

  /** Added to each probe, whatever is admitted. */
  private long behindOtherWork;

  /** What each probe's answer tells. */
  private long peersCalmPerSecond;

  private boolean peerKeepsUp;

  private long probeEndsAt = NEVER;

  @ParameterizedTest
  @ValueSource(doubles = {1.2, 3, 40})
  void overloadKeepsTheQueueBusyAndShort(double load) {
    offer(0.5, ofSeconds(1));
    assertThat(offer(load, ofSeconds(3)).longestWait()).isLessThan(ofSeconds(2));

    Spell spell = offer(load, ofSeconds(5));

    assertThat(spell.admitted()).isBetween(240_000L, 255_000L);
    assertThat(spell.longestWait()).isLessThan(ofMillis(30));
  }

  @Test
  void aShortStallRefusesNothing() {
    offer(0.5, ofSeconds(1));
    idleAt = now + ofMillis(100).toNanos();

    assertThat(offer(0.5, ofSeconds(2)).refused()).isZero();
  }

  @Test
  void norDoesALongPauseOfTheWholeNode() {
    offer(0.5, ofSeconds(1));
    now += ofSeconds(2).toNanos();
    idleAt = now + ofMillis(100).toNanos();

    assertThat(offer(0.5, ofSeconds(2)).refused()).isZero();
  }

  @Test
  void retriesArePutOffAsOverloadLastsAndAllIsAdmittedOnceItEnds() {
    offer(3, ofSeconds(1));
    assertThat(window.retryAfter()).isLessThan(ofSeconds(1));
    offer(3, ofSeconds(20));
    assertThat(window.retryAfter()).isBetween(ofSeconds(10), ofSeconds(20));
    offer(3, ofSeconds(40));
    assertThat(window.retryAfter()).isBetween(ofSeconds(29), ofSeconds(30));

    offer(0.5, ofMillis(100));
    assertThat(offer(0.5, ofSeconds(1)).refused()).isZero();
    assertThat(window.isShedding(now)).isFalse();
    assertThat(window.retryAfter()).isEqualTo(RetryAfter.SOONEST);
  }

  /** L211. */
  @Test
  void aTrickleIsNotRefusedWhileOtherWorkKeepsItWaiting() {
    for (int step = 0; step < 300; step++) {
      idleAt = now + ofMillis(400).toNanos();
      assertThat(offer(0.05, ofMillis(10)).refused()).isZero();
    }
  }

  @Test
  void butItIsOnceTheWaitIsLong() {
    idleAt = now + ofSeconds(2).toNanos();

    assertThat(offer(0.02, ofSeconds(1)).refused()).isPositive();
  }

  @Test
  void aStormOfRetriesGetsOnlyWhatNewRequestsLeave() {
    offer(0.75, 10, ofSeconds(3));

    Spell spell = offer(0.75, 10, ofSeconds(5));

    assertThat(spell.refused()).isZero();
    assertThat(spell.admitted()).isBetween(240_000L, 255_000L);
    assertThat(spell.longestWait()).isLessThan(ofMillis(30));
  }

  /** L440. */
  @Test
  void usualTrafficIsNotRefusedWhileOtherWorkKeepsItWaiting() {
    offer(0.5, ofSeconds(10));
    behindOtherWork = ofMillis(300).toNanos();

    assertThat(offer(0.75, ofSeconds(10)).refused()).isZero();
  }

  /** L440. */
  @Test
  void andSheddingThatHasBegunEndsMeanwhileAlthoughRetriesGoOn() {
    offer(0.5, ofSeconds(10));
    behindOtherWork = ofMillis(60).toNanos();
    idleAt = now + ofSeconds(1).toNanos();
    assertThat(offer(0.75, ofSeconds(1)).refused()).isPositive();
    offer(0.75, 2, ofSeconds(2));

    assertThat(offer(0.75, 2, ofSeconds(5)).refused()).isZero();
  }

  /** T1580. */
  @Test
  void aSlowNodeThatHasSeenNoCalmAdmitsWhatItsPeersHaveInCalm() {
    peersCalmPerSecond = 25_000;
    behindOtherWork = ofMillis(60).toNanos();
    idleAt = now + ofSeconds(1).toNanos();
    assertThat(offer(0.5, ofSeconds(1)).refused()).isPositive();
    offer(0.5, ofSeconds(5));

    assertThat(offer(0.5, ofSeconds(5)).refused()).isZero();
  }

  @ParameterizedTest
  @ValueSource(doubles = {1.2, 3, 40})
  void aSurgeAboveThePeersCalmIsNotUsual(double load) {
    peersCalmPerSecond = 25_000;

    overloadKeepsTheQueueBusyAndShort(load);
  }

  /** W2700. */
  @ParameterizedTest
  @CsvSource({"true, 25000, false", "false, 25000, true", "true, 100, true"})
  void aNodeThatIsSlowAloneDoesNotRefuseItsUsualTraffic(
      boolean keepsUp, long peersRate, boolean refuses) {
    peerKeepsUp = keepsUp;
    peersCalmPerSecond = peersRate;
    offer(0.5, ofSeconds(10));
    behindOtherWork = ofMillis(300).toNanos();
    idleAt = now + ofSeconds(2).toNanos();
    offer(0.5, ofSeconds(20));

    assertThat(offer(0.5, ofSeconds(5)).refused() > 0).isEqualTo(refuses);
  }

  @ParameterizedTest
  @ValueSource(doubles = {3, 40})
  void itStillRefusesAFloodOfItsOwn(double load) {
    peerKeepsUp = true;
    aSurgeAboveThePeersCalmIsNotUsual(load);
  }

  @Test
  void aNodeKeepsUpOnlyWhileItIsAskedAndQuick() {
    offer(0.5, ofSeconds(1));
    assertThat(window.keepsUp(now)).isTrue();
    assertThat(window.keepsUp(now + ofSeconds(1).toNanos())).isFalse();

    behindOtherWork = ofMillis(300).toNanos();
    offer(0.5, ofSeconds(1));
    assertThat(window.keepsUp(now)).isFalse();
  }

  /** Or two nodes would keep telling each other a rate that neither has any more. */
  @Test
  void aNodeTellsOnlyItsOwnCalm() {
    peersCalmPerSecond = 40_000;
    offer(0.1, ofSeconds(30));

    assertThat(window.calmPerSecond()).isBetween(4_500L, 5_500L);
  }

  @Test
  void anOverloadThatCreepsUpIsShedToo() {
    offer(0.9, ofSeconds(20));
    assertThat(offer(1.5, ofSeconds(5)).longestWait()).isLessThan(ofSeconds(2));

    Spell spell = offer(1.5, ofSeconds(5));

    assertThat(spell.admitted()).isBetween(235_000L, 265_000L);
    assertThat(spell.longestWait()).isLessThan(ofMillis(250));
  }

  private Spell offer(double load, Duration time) {
    return offer(load, 0, time);
  }

  /** Both loads are multiples of what the queue serves. Only new requests count as refused. */
  private Spell offer(double newLoad, double retries, Duration time) {
    double load = newLoad + retries;
    long admitted = 0;
    long refused = 0;
    long longestWait = 0;
    for (long end = now + time.toNanos(); now < end; ) {
      now += (long) (random.nextExponential() * COST / load);
      if (probeEndsAt <= now) {
        window.onPeersCalm(peersCalmPerSecond, peerKeepsUp);
        window.endProbe(probeEndsAt, 0);
        probeEndsAt = NEVER;
      }
      idleAt = Math.max(idleAt, now);
      boolean isRetry = retries > 0 && random.nextDouble(load) < retries;
      if (window.admits(isRetry, now)) {
        admitted++;
        idleAt += COST;
        longestWait = Math.max(longestWait, idleAt - now);
      } else if (!isRetry) {
        refused++;
      }
      if (window.beginProbe(now)) {
        probeEndsAt = idleAt + behindOtherWork;
      }
    }
    return new Spell(admitted, refused, Duration.ofNanos(longestWait));
  }
}
