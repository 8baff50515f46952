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

    assertThat(grantedLease.renew(LeaseTerms.AT_REPLICA - 1)).isTrue();
    assertThat(grantedLease.renew(2 * LeaseTerms.AT_REPLICA)).isFalse();
    assertThat(grantedLease.isLive(2 * LeaseTerms.AT_REPLICA)).isFalse();
  }

  @Test
  void theHolderCountsFromItsOwnSendingAndOnlyOnceItHasTheReplicasView() {
    var lease = new Lease(NODE, 1, 0);

    lease.onRenewed(new Renewed(1, 10, 7), 7);
    lease.onRenewed(new Renewed(1, 20, 8), 7);
    assertThat(lease.until()).isEqualTo(10 + LeaseTerms.AT_HOLDER);

    lease.onView(8);
    assertThat(lease.until()).isEqualTo(20 + LeaseTerms.AT_HOLDER);
  }

  @Test
  void theHolderGivesUpFirstEvenIfItsClockIsSlowAndTheReplicasFast() {
    assertThat(LeaseTerms.AT_HOLDER / 0.99).isLessThan(LeaseTerms.AT_REPLICA / 1.01);
  }
}
