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
    var tenant = new Tenant(NODE, 1, Terms.AT_REPLICA);

    assertThat(tenant.renew(Terms.AT_REPLICA - 1)).isTrue();
    assertThat(tenant.renew(2 * Terms.AT_REPLICA)).isFalse();
    assertThat(tenant.isLive(2 * Terms.AT_REPLICA)).isFalse();
  }

  @Test
  void theHolderCountsFromItsOwnSendingAndOnlyOnceItHasTheReplicasView() {
    var lease = new Lease(NODE, 1, 0);

    lease.onRenewed(new Renewed(1, 10, 7), 7);
    lease.onRenewed(new Renewed(1, 20, 8), 7);
    assertThat(lease.until()).isEqualTo(10 + Terms.AT_HOLDER);

    lease.onView(8);
    assertThat(lease.until()).isEqualTo(20 + Terms.AT_HOLDER);
  }

  @Test
  void theHolderGivesUpFirstEvenIfItsClockIsSlowAndTheReplicasFast() {
    assertThat(Terms.AT_HOLDER / 0.99).isLessThan(Terms.AT_REPLICA / 1.01);
  }
}
