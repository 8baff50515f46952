package dev.troupe.state.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Member;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import dev.troupe.state.message.Query;
import dev.troupe.state.peer.BatchingOutbox;
import dev.troupe.state.peer.Holders.Roll;
import dev.troupe.state.peer.StatePeers;
import java.lang.reflect.Proxy;
import java.util.AbstractList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HoldersReadTest {
  private static final int HOLDERS = 120;

  private final List<Member> members = IntStream.range(0, HOLDERS).mapToObj(this::member).toList();
  private final StatePeers peers = new StatePeers(member(-1));
  private final BatchingOutbox<Query> queries = new BatchingOutbox<>(idleHost(), (_, _) -> {});
  private int looks;

  private final List<NodeId> holders =
      new AbstractList<>() {
        @Override
        public NodeId get(int index) {
          looks++;
          return members.get(index).id();
        }

        @Override
        public int size() {
          return HOLDERS;
        }
      };

  private final HoldersRead read =
      new HoldersRead(peers, query(), new Roll(holders, 0, 3), true, _ -> {}, 0);

  /** S3150. */
  @Test
  void anAnswerDoesNotHaveAllHoldersLookedAtAgain() {
    members.forEach(peers::onUp);
    assertThat(read.advance(0, queries)).isEmpty();

    for (Member member : members) {
      assertThat(read.awaited.remove(member.id())).isTrue();
      assertThat(read.advance(0, queries).isPresent()).isEqualTo(read.awaited.isEmpty());
    }

    assertThat(looks).isEqualTo(HOLDERS);
  }

  @Test
  void aHolderThatComesIntoReachIsAsked() {
    peers.onUp(members.getFirst());
    assertThat(read.advance(0, queries)).isEmpty();

    peers.onUp(members.getLast());
    assertThat(read.advance(0, queries)).isEmpty();

    assertThat(read.awaited).containsExactly(members.getFirst().id(), members.getLast().id());
  }

  private Member member(int index) {
    return new Member(new NodeId("n" + index, 1), Address.parse("n:7400"), "a");
  }

  private static Query query() {
    return new Query(
        1, "key", Bytes.EMPTY, Bytes.EMPTY, 1, Query.Purpose.READ, Bytes.EMPTY, Bytes.EMPTY);
  }

  /** Its clock stands, and it runs nothing. */
  private static Host<?> idleHost() {
    return (Host<?>)
        Proxy.newProxyInstance(
            Host.class.getClassLoader(),
            new Class<?>[] {Host.class},
            (_, method, _) -> method.getName().equals("nanoTime") ? 0L : null);
  }
}
