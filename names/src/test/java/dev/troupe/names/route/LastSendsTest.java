package dev.troupe.names.route;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.SpawnOptions;
import dev.troupe.process.runtime.Engine;
import dev.troupe.process.testing.Testbed;
import dev.troupe.suite.Cores;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** N49. A kept process has died, and its goodbye waits in a lobby for a room that is not found. */
@Cores(2)
class LastSendsTest {
  private final Testbed testbed = Testbed.withVirtualTime();
  private final Engine engine = (Engine) testbed.processes();
  private final Router router = new Router(engine, resolver());
  private final Route<String> room = new Route<>(router.routes("room"), "main") {};
  private final CompletableFuture<Consumer<Pid<?>>> search = new CompletableFuture<>();
  private final List<String> heard = new CopyOnWriteArrayList<>();
  private volatile boolean roomRuns = true;
  private volatile boolean successorMayStart;

  @AfterEach
  void close() {
    testbed.close();
  }

  @Test
  void theSuccessorStartsOnceTheRoomHasBeenDownForTwoSeconds() {
    sayGoodbye();
    keepTheRoomDown(2_200);
    assertThat(successorMayStart).isTrue();

    findTheRoom();
    assertThat(heard).containsExactly("goodbye");
  }

  @Test
  void butNotAfterTwoShortGapsThatAreTwoSecondsApart() {
    sayGoodbye();
    keepTheRoomDown(300);
    testbed.advance(ofSeconds(2));
    keepTheRoomDown(300);

    assertThat(successorMayStart).isFalse();
  }

  /** It could otherwise follow the messages of a successor on another node. */
  @Test
  void aGoodbyeThatHasBeenGivenUpIsNotDeliveredAfterAll() {
    engine.evict(sayGoodbye(), Reason.NAME_LOST);
    testbed.settle();
    assertThat(successorMayStart).isTrue();
    keepTheRoomDown(2_200);
    findTheRoom();

    assertThat(heard).isEmpty();
  }

  /** N92. The room has been found, so the goodbye is in no lobby. The hall is never found. */
  @Test
  void aGoodbyeThatWaitsOnlyForAnEarlierRunsMakesWay() {
    var earlier = new Place(room.name(), new CompletableFuture<>());
    Route<String> hall = new Route<>(router.routes("hall"), "main") {};
    Pid<String> user =
        endAfter(
            word -> {
              router.sendBehind(List.of(earlier));
              room.send(word);
              hall.send(word);
            });
    findTheRoom();
    testbed.advance(ofSeconds(7));
    assertThat(successorMayStart).isFalse();

    assertThat(Router.lastSendsMakeWay(engine, user)).isTrue();
    testbed.settle();
    assertThat(successorMayStart).isTrue();
    List<Place> places = Router.placesOf(engine, user);
    assertThat(places).hasSize(2);

    earlier.gone().complete(null);
    testbed.advance(ofSeconds(4));
    assertThat(heard).containsExactly("goodbye");
    assertThat(places).allMatch(place -> place.gone().isDone());
  }

  private Pid<String> sayGoodbye() {
    return endAfter(room::send);
  }

  private Pid<String> endAfter(Consumer<String> sends) {
    Pid<String> user =
        engine.spawn(
            (self, word) -> {
              sends.accept(word);
              self.stop();
            },
            SpawnOptions.DEFAULT,
            (dead, _) ->
                Router.afterLastSends(
                    engine, dead, "user/main", () -> {}, () -> successorMayStart = true));
    user.send("goodbye");
    testbed.settle();
    return user;
  }

  private void keepTheRoomDown(int millis) {
    roomRuns = false;
    testbed.advance(ofMillis(millis));
    roomRuns = true;
  }

  private void findTheRoom() {
    search.join().accept(testbed.<String>start((_, word) -> heard.add(word)));
    testbed.settle();
  }

  @SuppressWarnings("unchecked") // The third argument of a search takes its result.
  private Resolver resolver() {
    return (Resolver)
        Proxy.newProxyInstance(
            Resolver.class.getClassLoader(),
            new Class<?>[] {Resolver.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "patience" -> ofSeconds(10);
                  case "members" -> 1;
                  case "mailboxOf" -> MailboxLimit.DEFAULT;
                  case "mayBeHeld" -> CompletableFuture.completedFuture(roomRuns);
                  case "resolve" -> search.complete((Consumer<Pid<?>>) arguments[2]);
                  default -> null;
                });
  }
}
