package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.Pid;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.state.SharedMap;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import dev.troupe.tidewire.chat.Notice.Accepted;
import dev.troupe.tidewire.chat.Notice.Answer;
import dev.troupe.topics.Position;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * A leave that was unconfirmed takes effect while the next join is being written. That join begins
 * before posts that the client has read since. So the client must not be told that it has left: it
 * would forget its position, and get those posts again in its next session.
 */
class LateLeaveTest {
  private static final String ROOM = "attic";
  private static final UserMessage LEFT = new Stored(Map.of(), Set.of(ROOM));

  private volatile CompletableFuture<Boolean> joinsMayStart = open();
  private volatile CompletableFuture<Boolean> readsMayEnd = open();
  private final Semaphore joinsMade = new Semaphore(0);
  private final Semaphore readsAnswered = new Semaphore(0);

  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(PATIENCE);
  private final Chat chat = new Chat(withSlowState(), new RestartLimit(3, Duration.ofSeconds(1)));
  private final Person host = new Person(chat, "host", ROOM);
  private final Person ada = new Person(chat, "ada", ROOM);
  private final Pid<UserMessage> user = chat.users().get("ada").reach().join();
  private final Position joinedAgainAt = ((Accepted) host.say(ROOM, "first")).position();

  LateLeaveTest() {
    host.say(ROOM, "second");
    ada.hearUpTo("second");
    joinsMade.drainPermits();
    readsAnswered.drainPermits();
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void noPostComesAgainIfTheUserHearsOfTheLeaveDuringTheJoin() {
    joinsMayStart = new CompletableFuture<>();
    CompletableFuture<Answer> joined = joinAgain();
    chat.storedRoomsOf("ada").remove(ROOM).join();
    await().during(Duration.ofMillis(500)).until(ada.notices::isEmpty);
    joinsMayStart.complete(true);
    joined.join();

    assertThatNothingComesAgain();
  }

  @Test
  void noPostComesAgainIfTheJoinComesWhileTheUserDoubtsTheLeave() {
    joinsMayStart = new CompletableFuture<>();
    user.send(LEFT); // Its replica has the leave before the others.
    CompletableFuture<Answer> joined = joinAgain();
    chat.storedRoomsOf("ada").remove(ROOM).join();
    await().during(Duration.ofMillis(500)).until(ada.notices::isEmpty);
    joinsMayStart.complete(true);
    joined.join();

    assertThatNothingComesAgain();
  }

  @Test
  void noPostComesAgainIfTheJoinOvertakesTheReadThatConfirmsTheLeave() {
    readsMayEnd = new CompletableFuture<>();
    readsAnswered.drainPermits();
    chat.storedRoomsOf("ada").remove(ROOM).join();
    await().until(readsAnswered::tryAcquire);
    joinAgain().join();
    await().during(Duration.ofMillis(100)).until(ada.notices::isEmpty);
    user.send(LEFT); // Its replica has yet to show the join.
    readsMayEnd.complete(true);
    await().until(() -> readsAnswered.tryAcquire() || !ada.notices.isEmpty());
    user.send(new Stored(Joins.firstByRoom(chat.roomsOf("ada").read().join()), Set.of()));

    assertThatNothingComesAgain();
  }

  private CompletableFuture<Answer> joinAgain() {
    CompletableFuture<Answer> answer =
        user.ask(
            reply ->
                new UserMessage.Save(ada.session(), 1, ROOM, joinedAgainAt, null, false, reply),
            PATIENCE);
    await().until(joinsMade::tryAcquire);
    return answer;
  }

  private void assertThatNothingComesAgain() {
    ada.send(new Request.Close());
    node.whenDown(ada.session()).join();
    ada.signIn(chat);
    host.say(ROOM, "third");
    assertThat(ada.hearUpTo("third")).containsExactly("third");
  }

  /** The node, with joins and agreed reads that wait for the test. */
  private Node withSlowState() {
    State state = changing(State.class, node.state(), "map", map -> withSlowRooms(map.call()));
    return changing(Node.class, node, "state", _ -> state);
  }

  private Object withSlowRooms(Object rooms) {
    return changing(
        SharedMap.class,
        rooms,
        "at",
        at -> withSlowReads(changing(SharedSet.class, at.call(), "add", Join::new)));
  }

  private Object withSlowReads(Object room) {
    return changing(
        SharedSet.class,
        room,
        "readAgreed",
        read ->
            ((CompletableFuture<?>) read.call())
                .whenComplete((_, _) -> readsAnswered.release())
                .thenCombine(readsMayEnd, (agreed, _) -> agreed));
  }

  private final class Join extends Write {
    private final CompletableFuture<WriteOutcome> outcome;

    Join(RealCall add) {
      outcome = joinsMayStart.thenCompose(_ -> ((Write) add.call()).outcome());
      joinsMade.release();
    }

    @Override
    public CompletableFuture<WriteOutcome> outcome() {
      return outcome;
    }

    @Override
    public Write retry() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Write retrying(Duration patience) {
      throw new UnsupportedOperationException();
    }
  }

  private interface RealCall {
    Object call();
  }

  /** The real thing, but for one method, whose real call is given to {@code change}. */
  private static <T> T changing(
      Class<T> type, Object real, String method, Function<RealCall, Object> change) {
    InvocationHandler handler =
        (_, called, arguments) -> {
          RealCall call =
              () -> {
                try {
                  return called.invoke(real, arguments);
                } catch (ReflectiveOperationException failure) {
                  throw new IllegalStateException(failure);
                }
              };
          return called.getName().equals(method) ? change.apply(call) : call.call();
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static CompletableFuture<Boolean> open() {
    return CompletableFuture.completedFuture(true);
  }
}
