package dev.troupe.names.lock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Member;
import dev.troupe.names.rpc.NamesRpc;
import dev.troupe.names.wire.NamesQuestion.Parting;
import dev.troupe.names.wire.Signature;
import dev.troupe.names.wire.Utf8Name;
import dev.troupe.process.NodeId;
import java.lang.ref.WeakReference;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** What one replica keeps of the names of a shard. */
class GrantsTest {
  private static final NodeId NODE = new NodeId("a", 1);

  /** N2525. */
  @Test
  void namesThatHaveEndedLeaveNextToNothing() {
    var grants = new Grants(new NamesRpc(stub(Host.class), stub(NamesRpc.Respondent.class)));
    var leases = new ArrayList<WeakReference<GrantedLease>>();

    for (int room = 0; room < 1000; room++) {
      var lease = new GrantedLease(NODE, room, 10);
      var name = Utf8Name.of("room " + room);
      grants.claim(lease, 1, name, 0, _ -> {});
      grants.sign(lease, name, new Signature(NODE, 1, 3, room, null));
      grants.release(lease, name, Parting.FORGET, 0);
      leases.add(new WeakReference<>(lease));
    }

    await()
        .untilAsserted(
            () -> {
              System.gc();
              assertThat(leases.stream().filter(it -> it.get() != null).count()).isLessThan(50);
            });
    assertThat(grants.size()).isZero();
  }

  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"}) // The caller's type is erased.
  private static <T> T stub(Class<?> type) {
    InvocationHandler handler =
        (_, method, _) ->
            switch (method.getName()) {
              case "self" -> new Member(NODE, new Address("127.0.0.1", 1), "");
              case "random" -> new SplittableRandom(1);
              default -> 0L;
            };
    return (T) Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler);
  }
}
