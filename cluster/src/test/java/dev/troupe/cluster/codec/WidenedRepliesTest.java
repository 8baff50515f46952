package dev.troupe.cluster.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Recipient;
import dev.troupe.process.TypeName;
import dev.troupe.process.runtime.Engine;
import dev.troupe.process.runtime.EngineSettings;
import dev.troupe.process.time.ManualClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Later versions call one that answers with a set of integers. */
class WidenedRepliesTest {
  @TypeName("test.Ask")
  record Narrow(@Nullable Pid<List<Integer>> listener, Pid<Set<Integer>> reply) {}

  @TypeName("test.Ask")
  record Wide(@Nullable Pid<List<Integer>> listener, Pid<Set<Long>> reply) {}

  @TypeName("test.Ask")
  record BothWide(@Nullable Pid<List<Long>> listener, Pid<Set<Long>> reply) {}

  @TypeName("test.Ask")
  record ToRecipient(Recipient<Set<Long>> reply) {}

  @TypeName("test.Ask")
  record ToWildcard(Pid<? super Set<Long>> reply) {}

  @TypeName("test.Ask")
  record ToStrings(Pid<? super Set<String>> reply) {}

  @TypeName("test.Ask")
  record Either(Pid<? super Set<Integer>> reply, Pid<? super Set<String>> errors) {}

  private final Engine engine =
      Engine.start(EngineSettings.of(new NodeId("a", 1)), new ManualClock());

  @AfterEach
  void close() {
    engine.close();
  }

  /** C1032. */
  @Test
  void aReplyToARecipientIsConverted() {
    assertThat(call(ToRecipient::new)).isEqualTo(Set.of(7L));
  }

  /** C1032. */
  @Test
  void aWildcardNeverGetsTheOldNumbers() {
    Pid<Set<Long>> process = engine.spawn((_, _) -> {});

    assertThatThrownBy(() -> call(_ -> new ToWildcard(process)))
        .hasMessageContaining("Narrow.reply is a pid that takes values of another type");
  }

  /** C1032. */
  @Test
  void aReplyToAWildcardIsConverted() {
    assertThatCode(() -> assertThat(this.<Set<Long>>call(ToWildcard::new)).isEqualTo(Set.of(7L)))
        .doesNotThrowAnyException();
  }

  @Test
  void aWildcardDoesNotNarrowWhatItsCallTakes() {
    assertThat(this.<Object>call(reply -> new Either(reply, reply))).isEqualTo(Set.of(7));
  }

  /** Its one wildcard is all that the request shows, but a local process has the pid as well. */
  @Test
  void norDoesItNarrowWhatOthersMayAnswer() {
    var replies = new ArrayList<Pid<Object>>();
    CompletableFuture<Object> answer =
        engine.<Object>spawn((_, _) -> {}).<Object>ask(replies::add, Duration.ofMinutes(1));
    Pid<Object> reply = replies.getFirst();
    var _ = new Codec((_, _) -> reply).register(ToWildcard.class).encode(new ToWildcard(reply));

    reply.send(Set.of(7));

    assertThat(answer.join()).isEqualTo(Set.of(7));
  }

  @Test
  void theSameVersionGetsTheCallsOwnPidAndAnotherOneThatEndsWithIt() {
    var replies = new ArrayList<Pid<Set<Long>>>();
    var _ = engine.<Object>spawn((_, _) -> {}).<Set<Long>>ask(replies::add, Duration.ofMinutes(1));
    PidMapping mapping = (_, number) -> engine.pid(number);
    var request = new ToWildcard(replies.getFirst());
    Codec own = new Codec(mapping).register(ToWildcard.class);
    byte[] bytes = own.encode(request);
    var twin = new Codec(mapping).register(Narrow.class).decode(bytes, Narrow.class).reply;
    var down = engine.whenDown(twin);

    assertThat(own.decode(bytes, ToWildcard.class)).isEqualTo(request);
    assertThat(own.encode(request)).isEqualTo(bytes);
    assertThat(down).isNotDone();
    replies.getFirst().send(Set.of(7L));
    assertThat(down.join()).isEqualTo(Reason.NORMAL);
  }

  @Test
  void aWildcardOfOtherElementsFailsTheCall() {
    assertThatThrownBy(() -> this.<Set<String>>call(ToStrings::new))
        .hasStackTraceContaining("found a java.lang.Integer in ToStrings.reply");
  }

  /** C1033. */
  @Test
  void eachPidOfARequestIsJudgedAlone() {
    assertThat(this.<Set<Long>>call(reply -> new Wide(null, reply))).isEqualTo(Set.of(7L));
    assertThatThrownBy(() -> this.<Set<Long>>call(reply -> new BothWide(null, reply)))
        .hasMessageContaining("Narrow.listener");
  }

  private <R> Object call(Function<Pid<R>, Object> request) {
    var replies = new ArrayList<Pid<R>>();
    CompletableFuture<R> answer =
        engine.<Object>spawn((_, _) -> {}).<R>ask(replies::add, Duration.ofMinutes(1));
    PidMapping mapping = (_, number) -> engine.pid(number);
    Object sent = request.apply(replies.getFirst());
    byte[] bytes = new Codec(mapping).register(sent.getClass()).encode(sent);
    new Codec(mapping).register(Narrow.class).decode(bytes, Narrow.class).reply.send(Set.of(7));
    return answer.join();
  }
}
