package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.state.SharedMap;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** W10. A write whose outcome is unknown may take effect at any time. */
class LateJoinTest {
  private final CompletableFuture<Callable<?>> firstJoin = new CompletableFuture<>();

  @Test
  @KnownBug("W10")
  void anUnconfirmedJoinThatTakesEffectLateDoesNotPassTheLimit() throws Exception {
    Class<?>[] messages = Chat.MESSAGES.toArray(Class<?>[]::new);
    try (Node node = Node.builder().unsafeSingleCopy().messages(messages).start()) {
      var rooms = node.awaitReady(PATIENCE).state().map("rooms/ada", String.class, Joins.KIND);
      IntStream.range(1, Chat.MAX_ROOMS_OF_USER)
          .mapToObj(room -> rooms.at("room " + room).add(Joins.LONG_AGO).retrying(PATIENCE))
          .toList()
          .forEach(Write::join);
      var ada = new Person(new Chat(delayingTheFirstJoin(node), RestartLimit.DEFAULT), "ada");

      ada.send(new Request.Join(1, "attic"));
      ada.next(Notice.Answer.class);
      ada.send(new Request.Join(2, "cellar"));
      ada.next(Notice.Answer.class);
      if (firstJoin.isDone()) {
        ((Write) firstJoin.join().call()).join();
      }

      assertThat(rooms.readAgreed().join().value().size())
          .isLessThanOrEqualTo(Chat.MAX_ROOMS_OF_USER);
    }
  }

  private Node delayingTheFirstJoin(Node node) {
    Function<Callable<?>, Object> add =
        real -> firstJoin.complete(real) ? new Unknown() : call(real);
    Function<Callable<?>, Object> at = real -> changing(SharedSet.class, call(real), "add", add);
    Function<Callable<?>, Object> map = real -> changing(SharedMap.class, call(real), "at", at);
    return changing(
        Node.class, node, "state", real -> changing(State.class, call(real), "map", map));
  }

  private static final class Unknown extends Write {
    @Override
    public CompletableFuture<WriteOutcome> outcome() {
      return CompletableFuture.completedFuture(new WriteOutcome.Unknown("It is on its way"));
    }

    @Override
    public Write retry() {
      return this;
    }

    @Override
    public Write retrying(Duration patience) {
      return this;
    }
  }

  /** The real thing, but for one method, whose real call is given to {@code change}. */
  private static <T> T changing(
      Class<T> type, Object real, String method, Function<Callable<?>, Object> change) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, called, arguments) -> {
              Callable<?> call = () -> called.invoke(real, arguments);
              return called.getName().equals(method) ? change.apply(call) : call.call();
            }));
  }

  private static Object call(Callable<?> real) {
    try {
      return real.call();
    } catch (Exception failure) {
      throw new IllegalStateException(failure);
    }
  }
}
