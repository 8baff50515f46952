package dev.troupe.names.lock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.wire.NamesMessage.Renewed;
import dev.troupe.process.NodeId;
import org.junit.jupiter.api.Test;

/** Both ends of a lease. */
class LeaseTest {
  private static final NodeId NODE = new NodeId("a", 1);

  @Test
  void anExpiredLeaseNeverRevives() {
    var grantedLease = new GrantedLease(NODE, 1, LeaseTerms.AT_REPLICA);

    assertThat(grantedLease.renew(LeaseTerms.AT_REPLICA - 1, false)).isTrue();
    assertThat(grantedLease.renew(2 * LeaseTerms.AT_REPLICA, false)).isFalse();
    assertThat(grantedLease.isLive(2 * LeaseTerms.AT_REPLICA)).isFalse();
  }

  @Test
  void theHolderCountsFromItsOwnSendingAndOnlyOnceItHasTheReplicasView() {
    var lease = new Lease(NODE, 1, 0);

    lease.onRenewed(new Renewed(1, 10, 7, false), 7);
    lease.onRenewed(new Renewed(1, 20, 8, false), 7);
    assertThat(lease.until()).isEqualTo(10 + LeaseTerms.AT_HOLDER);

    lease.onView(8);
    assertThat(lease.until()).isEqualTo(20 + LeaseTerms.AT_HOLDER);
  }

  @Test
  void theHolderGivesUpFirstEvenIfItsClockIsSlowAndTheReplicasFast() {
    assertThat(LeaseTerms.AT_HOLDER / 0.99).isLessThan(LeaseTerms.AT_REPLICA / 1.01);
    assertThat(LeaseTerms.BRIEF_AT_HOLDER / 0.99).isLessThan(LeaseTerms.BRIEF_AT_REPLICA / 1.01);
  }

  @Test
  void aBriefRenewalTakesNothingFromALongOneThatTheHolderMayGoBy() {
    var grantedLease = new GrantedLease(NODE, 1, 1);
    assertThat(grantedLease.renew(0, false)).isTrue();

    assertThat(grantedLease.renew(1, true)).isTrue();
    assertThat(grantedLease.isLive(LeaseTerms.AT_REPLICA - 1)).isTrue();

    assertThat(grantedLease.renew(LeaseTerms.AT_REPLICA - 1, true)).isTrue();
    assertThat(grantedLease.isLive(LeaseTerms.AT_REPLICA + LeaseTerms.BRIEF_AT_REPLICA)).isFalse();
  }

  @Test
  void aLeaseIsBriefOnlyWhileItsRenewalsHaveLongBeenPrompt() {
    var lease = new Lease(NODE, 1, 0);

    for (long from = 0, round = 0; round < 2; round++) {
      long now = from;
      for (; now < from + LeaseTerms.TO_BE_TRUSTED; now += LeaseTerms.BETWEEN_RENEWALS) {
        assertThat(renew(lease, now)).isEqualTo(LeaseTerms.AT_HOLDER);
      }
      assertThat(lease.nextRenewal(now).isBrief()).isTrue();
      renew(lease, now);
      now += 2 * LeaseTerms.BETWEEN_RENEWALS;
      assertThat(renew(lease, now)).isEqualTo(LeaseTerms.BRIEF_AT_HOLDER);
      from = now + LeaseTerms.LATE;
    }
  }

  /** Returns how long the lease then has left. */
  private static long renew(Lease lease, long now) {
    lease.onRenewed(new Renewed(1, now, 7, lease.nextRenewal(now).isBrief()), 7);
    return lease.until() - now;
  }
}
