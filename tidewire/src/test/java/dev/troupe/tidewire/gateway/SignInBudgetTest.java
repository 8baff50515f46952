package dev.troupe.tidewire.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** W781. Who has to go when sign-ins hold too much. */
class SignInBudgetTest {
  private final SignInBudget budget = new SignInBudget(100 << 10);

  @Test
  void strangersDisplaceOnlyTheOldestOfThemselves() {
    Channel brief = send(connect(), 8);
    Channel ada = send(connect("ada"), 100);

    List<EmbeddedChannel> crowd = Stream.generate(() -> send(connect(), 18)).limit(50).toList();

    assertThat(crowd.subList(0, 40)).noneMatch(Channel::isOpen);
    assertThat(crowd.subList(40, 50)).allMatch(Channel::isOpen);
    assertThat(List.of(brief, ada)).allMatch(Channel::isOpen);
  }

  @Test
  void theUserWhoHoldsTheMostGivesWay() {
    Channel ada = send(connect("ada"), 48);

    List<EmbeddedChannel> bobs = Stream.generate(() -> send(connect("bob"), 18)).limit(50).toList();

    assertThat(bobs).filteredOn(Channel::isOpen).hasSize(6);
    assertThat(ada.isOpen()).isTrue();
  }

  @Test
  void aSignInOrACloseGivesItsBytesBack() {
    EmbeddedChannel ada = send(connect(), 100);
    SignInBudget.onSignedIn(ada);
    EmbeddedChannel waiting = send(connect(), 10);
    send(connect(), 100).close();

    assertThat(List.of(send(ada, 200), send(waiting, 90))).allMatch(Channel::isOpen);
  }

  private EmbeddedChannel connect() {
    var channel = new EmbeddedChannel();
    budget.onConnected(channel);
    return channel;
  }

  private EmbeddedChannel connect(String user) {
    EmbeddedChannel channel = connect();
    SignInBudget.onToken(channel, user);
    return channel;
  }

  private static EmbeddedChannel send(EmbeddedChannel channel, int kibibytes) {
    channel.writeInbound(Unpooled.wrappedBuffer(new byte[kibibytes << 10]));
    return channel;
  }
}
