package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.names.Kept;
import dev.troupe.names.Name;
import dev.troupe.names.NameUnavailableException;
import dev.troupe.process.Behavior;
import dev.troupe.process.CallFailedException;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Recipient;
import dev.troupe.process.Undelivered;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WaitingForAHolderTest {
  @Test
  void pastTheBoundsEverySenderIsTold() {
    try (Node node = Node.start().awaitReady(Duration.ofMinutes(1))) {
      Kept<Object> homeless = node.keepAlive("homeless", _ -> (_, _) -> {}).get("a");
      node.drain().join();

      CompletableFuture<Reason> monitor = node.whenDown(homeless);
      CompletableFuture<?> tracked = homeless.sendTracked("first");
      CompletableFuture<String> call = homeless.ask(replyTo -> replyTo, Duration.ofMinutes(1));
      var told = new CompletableFuture<Undelivered>();
      node.spawn(new Writer(homeless, told)).call(replyTo -> replyTo, Duration.ofMinutes(1));
      long offered = IntStream.range(0, 20_000).filter(homeless::offer).count();
      assertThat(offered).as("offers to a mailbox whose room is not known").isZero();
      assertThatThrownBy(() -> IntStream.range(0, 50_000).forEach(homeless::send))
          .isInstanceOf(NameUnavailableException.class)
          .hasMessageContaining("Too many messages are waiting for the holder of homeless 'a'");
      assertThatThrownBy(homeless.ask(replyTo -> replyTo, Duration.ofMinutes(1))::join)
          .hasCauseInstanceOf(CallFailedException.class)
          .hasMessageContaining("MAILBOX_OVERFLOW");

      assertThat(monitor).isCompletedWithValue(Reason.NO_CONNECTION);
      assertThatThrownBy(tracked::join).hasCauseInstanceOf(NameUnavailableException.class);
      assertThatThrownBy(call::join).hasCauseInstanceOf(CallFailedException.class);
      assertThat(told.orTimeout(1, TimeUnit.MINUTES).join())
          .isEqualTo(new Undelivered(homeless, "plain", Reason.NO_CONNECTION));
    }
  }

  @Test
  void aProcessIsToldOfASendToANameThatNobodyHolds() {
    try (Node node = Node.start().awaitReady(Duration.ofMinutes(1))) {
      Name<Object> vacant = node.name("vacant", Object.class);
      var told = new CompletableFuture<Undelivered>();

      node.spawn(new Writer(vacant, told)).call(replyTo -> replyTo, Duration.ofMinutes(1));

      assertThat(told.orTimeout(1, TimeUnit.MINUTES).join())
          .isEqualTo(new Undelivered(vacant, "plain", Reason.NO_PROCESS));
    }
  }

  private record Writer(Recipient<Object> name, CompletableFuture<Undelivered> told)
      implements Behavior<Pid<Object>> {
    @Override
    public void onMessage(Context<Pid<Object>> self, Pid<Object> replyTo) {
      name.send("plain");
      replyTo.send("sent");
    }

    @Override
    public void onUndelivered(Context<Pid<Object>> self, Undelivered undelivered) {
      told.complete(undelivered);
    }
  }
}
