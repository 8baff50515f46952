package dev.troupe.names.simulation.node;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.troupe.cluster.Factory;
import dev.troupe.process.KilledError;
import dev.troupe.process.Pid;
import dev.troupe.process.Script;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** N31 and N36. A process has been killed, but its handler runs on, and asks for something. */
class DeadCallerTest {
  enum Request {
    START,
    STOP,
    MOVE,
    REACH,
    REGISTER,
    UNREGISTER,
    LAUNCH,
    PUBLISH,
    JOIN,
    LEAVE,
    TRACK,
    UNTRACK
  }

  private static final Factory<String, String> JOB =
      new Factory<>("job", String.class, String.class);

  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          3,
          node -> {
            node.names().<String>keepAlive("room", _ -> (_, _) -> {});
            node.cluster().define(JOB, _ -> (_, _) -> {});
          });

  @ParameterizedTest
  @EnumSource
  void itIsRefused(Request request) {
    Pid<String> other = cluster.node(0).processes().spawn((_, _) -> {});
    List<Throwable> refusals = new ArrayList<>();
    Script<String> zombie =
        self -> {
          var _ = catchThrowable(() -> self.processes().sleep(ofSeconds(10)));
          refusals.add(catchThrowable(() -> make(request, other)));
        };
    Pid<String> pid = cluster.node(0).processes().spawn(zombie);
    cluster.simulation().runFor(ofSeconds(1));
    cluster.node(0).processes().kill(pid);
    cluster.simulation().runFor(ofSeconds(1));

    assertThat(refusals).singleElement().isInstanceOf(KilledError.class);
  }

  private Object make(Request request, Pid<String> other) {
    WholeNode node = cluster.node(0);
    return switch (request) {
      case START -> node.kept("room", "a").start();
      case STOP -> node.kept("room", "a").stop();
      case MOVE -> node.kept("room", "a").moveTo("n1");
      case REACH -> node.kept("room", "a").reach();
      case REGISTER -> node.names().name("desk", String.class).register(other);
      case UNREGISTER -> node.names().name("desk", String.class).unregister(other);
      case LAUNCH -> node.cluster().launch("n1", JOB, "", ofSeconds(5));
      case PUBLISH -> node.state().group("all", String.class).publish("hello");
      case JOIN -> node.state().group("all", String.class).join(other);
      case LEAVE -> node.state().group("all", String.class).leave(other);
      case TRACK -> node.state().presence("here", String.class).track(other, "busy");
      case UNTRACK -> node.state().presence("here", String.class).untrack(other);
    };
  }
}
