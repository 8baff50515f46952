package dev.troupe.state.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import dev.troupe.state.crdt.Delta;
import dev.troupe.state.message.StateMessage;
import dev.troupe.state.peer.StatePeers;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** S3153. Where a write goes among 120 members, all of which have kept its writer waiting. */
class StandInsTest {
  private final List<Member> members = IntStream.range(0, 120).mapToObj(this::member).toList();
  private final Member self = members.getLast();
  private final StatePeers peers = new StatePeers(self);
  private final Set<Object> silent = new HashSet<>();
  private final List<Object> sentTo = new ArrayList<>();
  private final WriteCoordinator writer = new WriteCoordinator(host(), peers, 3);

  StandInsTest() {
    Map<String, Member> byName =
        members.stream().collect(Collectors.toMap(Member::name, Function.identity()));
    var group = new Group(members.stream().limit(Group.SEATS).map(Member::name).toList(), 1);
    members.forEach(peers::onUp);
    peers.onView(new View(1, byName, Set.of(), List.of(group)));
    members.forEach(member -> peers.setLate(member.id(), true));
  }

  @Test
  void toAFewIfAllAreHeard() {
    write();

    assertThat(sentTo).hasSizeBetween(6, 10);
  }

  @Test
  void toItsHomesAndThoseThatAreHeardInACut() {
    members.subList(0, 116).forEach(member -> silent.add(member.id()));
    write();
    sentTo.clear();
    write();

    assertThat(sentTo).hasSizeLessThan(10);
    assertThat(members.subList(116, 120)).allMatch(member -> sentTo.contains(member.id()));
  }

  private void write() {
    writer.write(new Delta(0, List.of(), Bytes.EMPTY), false, 0, (_, _) -> {});
    var _ = writer.arrived(); // It flushes the batches.
  }

  private Member member(int index) {
    return new Member(new NodeId("n" + index, 1), Address.parse("n:7400"), "a");
  }

  /** Its clock stands, and it runs nothing. */
  @SuppressWarnings("unchecked")
  private Host<StateMessage> host() {
    return (Host<StateMessage>)
        Proxy.newProxyInstance(
            Host.class.getClassLoader(),
            new Class<?>[] {Host.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "nanoTime", "backlog" -> 0L;
                  case "self" -> self;
                  case "isSilent" -> silent.contains(arguments[0]);
                  case "send" -> sentTo.add(arguments[0]);
                  default -> null;
                });
  }
}
