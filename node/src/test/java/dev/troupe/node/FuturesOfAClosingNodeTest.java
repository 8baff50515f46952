package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.cluster.Factory;
import dev.troupe.names.KeepAlive;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Placement;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.SpawnOptions;
import dev.troupe.process.supervision.ChildSpec;
import dev.troupe.process.supervision.Children;
import dev.troupe.process.supervision.DynamicSupervisorSpec;
import dev.troupe.process.supervision.Strategy;
import dev.troupe.process.supervision.SupervisorSpec;
import dev.troupe.state.Kind;
import dev.troupe.state.State;
import dev.troupe.topics.Durability;
import dev.troupe.topics.Key;
import dev.troupe.topics.Position;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * D9: every future of the public API ends when its node is closed. The methods are found by
 * reflection, so a new one is covered, or the test says what it lacks to call it.
 */
class FuturesOfAClosingNodeTest {
  private static final Duration PATIENCE = Duration.ofSeconds(40);
  private static final Duration FOR_EVER = Duration.ofHours(1);
  private static final Behavior<String> MUTE = (_, _) -> {};
  private static final Factory<String, String> FACTORY =
      new Factory<>("mute", String.class, String.class);

  /** These change what the other calls do, so they come last. */
  private static final Set<String> LAST = Set.of("stop", "drain", "leave");

  @AutoClose private final InJvmCluster nodes = new InJvmCluster();

  @TempDir Path folder;

  @Test
  void ofANodeThatIsWell() {
    start(3);
    nodes.awaitReady(PATIENCE);

    callAllAndClose(nodes.getFirst());
  }

  @Test
  void ofANodeThatIsCutOff() {
    start(3);
    nodes.awaitReady(PATIENCE);
    nodes.get(1).close();
    nodes.get(2).close();

    callAllAndClose(nodes.getFirst());
  }

  @Test
  void ofANodeThatWasNeverAdmitted() {
    start(1);

    callAllAndClose(nodes.getFirst());
  }

  private void start(int count) {
    nodes.init(folder, 3);
    for (String name : nodes.names().subList(0, count)) {
      Node node = nodes.builder(name).set("shards", "8").start();
      nodes.add(node);
      node.cluster().define(FACTORY, _ -> MUTE);
    }
  }

  private static void callAllAndClose(Node node) {
    Pid<String> mute = node.spawn(MUTE);
    List<Object> subjects = subjects(node, mute);
    var futures = new TreeMap<String, CompletableFuture<?>>();
    callAll(subjects, mute, "before: ", futures);

    node.close();

    callAll(subjects, mute, "after: ", futures);
    await()
        .atMost(Duration.ofSeconds(10))
        .untilAsserted(
            () ->
                assertThat(futures.entrySet().stream().filter(each -> !each.getValue().isDone()))
                    .extracting(Map.Entry::getKey)
                    .isEmpty());
  }

  private static List<Object> subjects(Node node, Pid<String> mute) {
    State state = node.state();
    KeepAlive<String> kind = node.keepAlive("kind", _ -> MUTE);
    return List.of(
        mute,
        node.launch(neverStarting(node), SpawnOptions.DEFAULT),
        node.localName("local", String.class),
        node.name("name", String.class),
        kind,
        kind.get("id"),
        node.recordStore("records", String.class, ""),
        node.cluster(),
        state,
        state.set("set", String.class),
        state.map("map", String.class, Kind.flag()),
        state.counter("counter"),
        state.register("register", String.class),
        state.flag("flag"),
        state.flag("flag").enable(),
        state.flag("flag").subscribe(_ -> {}),
        state.presence("presence", String.class),
        state.group("group", String.class),
        node.durableTopics("listed", String.class, Durability.DEFAULT),
        node.topics("topics", String.class).get("id"),
        node.durableTopics("durable", String.class, Durability.DEFAULT).get("id"),
        node.entityTopics("entities", String.class, _ -> MUTE, KeepAliveOptions.DEFAULT).get("id"),
        node.supervise(SupervisorSpec.of("top", Strategy.ONE_FOR_ONE)),
        node.supervise(DynamicSupervisorSpec.<String, String>of("many", _ -> MUTE)),
        node);
  }

  private static Behavior<String> neverStarting(Node node) {
    return new Behavior<>() {
      @Override
      public void onStart(Context<String> self) {
        node.sleep(FOR_EVER);
      }

      @Override
      public void onMessage(Context<String> self, String message) {}
    };
  }

  private static void callAll(
      List<Object> subjects, Pid<String> mute, String when, Map<String, CompletableFuture<?>> all) {
    for (Method method : methodsWithFutures()) {
      boolean isStatic = Modifier.isStatic(method.getModifiers());
      List<Object> targets =
          isStatic
              ? List.of(method.getDeclaringClass())
              : subjects.stream().filter(method.getDeclaringClass()::isInstance).toList();
      assertThat(targets).as("subjects for %s", method).isNotEmpty();
      Object[] arguments =
          Arrays.stream(method.getParameterTypes()).map(type -> argument(type, mute)).toArray();
      for (Object target : targets) {
        String call = when + target.getClass().getSimpleName() + ", " + method;
        try {
          all.put(call, (CompletableFuture<?>) method.invoke(target, arguments));
        } catch (InvocationTargetException refusal) {
          assertThat(when).as("%s threw %s", call, refusal.getCause()).startsWith("after");
        } catch (IllegalAccessException impossible) {
          throw new LinkageError(call, impossible);
        }
      }
    }
  }

  private static Object argument(Class<?> type, Pid<String> mute) {
    Function<Object, String> request = _ -> "request";
    if (type.isPrimitive()) {
      return 3;
    }
    return Stream.of(
            "n1",
            FOR_EVER,
            mute,
            request,
            List.of("element"),
            Set.of(),
            new Key("publisher", "id"),
            new Position(7, 1),
            Placement.BY_LOAD,
            FACTORY,
            ChildSpec.worker("child", () -> MUTE))
        .filter(type::isInstance)
        .findFirst()
        .orElseThrow(() -> new AssertionError("This test has no argument of " + type));
  }

  private static List<Method> methodsWithFutures() {
    Set<Method> methods = new HashSet<>();
    Stream.of(Node.class, Children.class).forEach(type -> explore(type, methods));
    return methods.stream()
        .filter(method -> CompletableFuture.class.isAssignableFrom(method.getReturnType()))
        .sorted(
            Comparator.comparing((Method method) -> LAST.contains(method.getName()))
                .thenComparing(Method::toString))
        .toList();
  }

  /** Adds Troupe's methods of a type, and those of the types that they return. */
  private static void explore(Class<?> type, Set<Method> found) {
    for (Method method : type.getMethods()) {
      if (method.getDeclaringClass().getName().startsWith("dev.troupe.") && found.add(method)) {
        explore(method.getReturnType(), found);
      }
    }
  }
}
