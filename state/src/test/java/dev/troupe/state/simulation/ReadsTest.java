package dev.troupe.state.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.process.Pid;
import dev.troupe.state.Kind;
import dev.troupe.state.Page;
import dev.troupe.state.Presence;
import dev.troupe.state.SharedMap;
import dev.troupe.state.SharedRegister;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.state.StateMetrics;
import dev.troupe.state.Write;
import dev.troupe.state.disk.MemoryStorage;
import dev.troupe.state.service.StateService;
import dev.troupe.state.service.ValuePreview;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pages, listings, subscriptions and presence. */
class ReadsTest {
  private static final String KEY = "key";

  @Test
  void aMapThatIsReadInSlicesMissesNoEntryThatIsBeingReplaced() {
    var story = new Story(1, 3);
    IntFunction<SharedMap<Integer, SharedRegister<Integer>, Set<Integer>>> map =
        node -> story.on(node).map("map", Integer.class, Kind.register(Integer.class));
    IntStream.range(0, 70).forEach(entry -> story.await(map.apply(0).at(entry).set(0)));
    int firstOfSecondSlice = story.await(map.apply(0).keys(65)).items().getLast();

    for (int round = 0; round < 30; round++) {
      Write set = map.apply(round % 3).at(firstOfSecondSlice).set(round);
      while (!set.isDone()) {
        assertThat(story.await(map.apply(0).read())).containsKey(firstOfSecondSlice);
      }
    }
  }

  /** D29. It gathered 10,000 rows whatever their size, which exhausted the heap. */
  @Test
  void aGlimpseOfLargeValuesReadsOnlyAFewMegabytes() {
    var story = new Story(1, 3);
    var map = story.on(0).map(KEY, Integer.class, Kind.register(String.class));
    String large = "x".repeat(500_000);
    IntStream.range(0, 40).forEach(entry -> story.await(map.at(entry).set(large)));

    StateService service = story.simulation.machine(0).node().part(StateService.class);
    ValuePreview preview = story.await(service.preview(KEY, 1_000));

    assertThat(preview.entries().size()).isBetween(10, 20);
    assertThat(preview.more()).isTrue();
  }

  /** D39. An entry that is cut short was left out, so the key seemed to hold nothing. */
  @Test
  void aGlimpseNamesAFirstEntryThatIsTooLargeToRead() {
    var story = new Story(1, 14);
    List<Write> atOnce =
        IntStream.range(0, 14)
            .mapToObj(node -> story.on(node).register(KEY, String.class).set("x".repeat(900_000)))
            .toList();
    atOnce.forEach(story::await);
    story.awaitRest();

    StateService service = story.simulation.machine(0).node().part(StateService.class);

    assertThat(story.await(service.preview(KEY, 100)).entries())
        .containsExactly(
            new ValuePreview.Entry("register<String>", List.of(), List.of("(too large to show)")));
  }

  /** D43. The first stopped each home that was asked. All were looked for in the wrong shard. */
  @ParameterizedTest
  @ValueSource(strings = {"troupe/fence/rooms/ada", "troupe/trace/key", "troupe/reset/key"})
  void aGlimpseOfTheRecordsThatLieWithAnotherKeyIsRefused(String key) {
    var story = new Story(1, 3);
    StateService service = story.simulation.machine(0).node().part(StateService.class);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> story.await(service.preview(key, 100)))
        .withMessageContaining("cannot be shown");
  }

  @Test
  void aLargeSetIsPagedFollowedWhileItChangesAndDeleted() {
    var story = new Story(1, 5);
    SharedSet<Integer> set = story.on(0).set(KEY, Integer.class);
    List<Integer> all = IntStream.range(0, 6_000).boxed().toList();
    story.await(set.addAll(all));
    story.await(story.on(1).set(KEY, Integer.class).addAll(all.subList(0, 3_000)));

    var paged = new ArrayList<Integer>();
    for (var page = story.await(set.page(501));
        ;
        page = story.await(set.page(paged.getLast(), 501))) {
      paged.addAll(page.items());
      if (!page.more()) {
        break;
      }
    }
    assertThat(paged.stream().sorted().toList()).isEqualTo(all);

    var told = new HashSet<Integer>();
    story
        .on(story.others(KEY).getFirst())
        .set(KEY, Integer.class)
        .subscribe(
            change -> {
              told.addAll(change.added());
              told.removeAll(change.removed());
            });
    for (int i = 0; i < 20; i++) {
      story.await(Clients.all(List.of(set.remove(i * 300), set.add(-i - 1))));
    }
    story.pass(100);
    assertThat(told.equals(story.await(set.read()))).isTrue();
    assertThat(story.await(set.contains(300))).isFalse();
    assertThat(story.await(set.contains(301))).isTrue();

    Machine away = story.homes(KEY).getFirst();
    var cut = story.isolate(List.of(away));
    story.pass(4_000);
    story.await(story.on(story.homes(KEY).getLast()).delete(KEY));
    cut.heal();
    story.pass(3_000);
    assertThat(story.on(away).metrics().rows()).isZero();
    assertThat(told).isEmpty();
    assertThat(story.await(story.on(3).keys("", 10)).items()).isEmpty();
  }

  @Test
  void keysAreListedInOrderWhileAHomeIsSilent() {
    var story = new Story(2, 5);
    State state = story.on(0);
    List<String> keys = IntStream.range(100, 200).mapToObj(i -> "room/" + i).toList();
    Stream.concat(keys.stream(), Stream.of("room", "rooms", "a"))
        .forEach(key -> story.await(state.flag(key).enable()));
    story.await(state.flag("room/100").disable());
    story.simulation.machine(1).crash();

    Page<String> first = story.await(state.keys("room/", 60));
    Page<String> second = story.await(state.keys("room/", first.items().getLast(), 60));

    assertThat(first).isEqualTo(new Page<>(keys.subList(1, 61), true));
    assertThat(second).isEqualTo(new Page<>(keys.subList(61, 100), false));
  }

  @Test
  void readsOfAKeyWithNoHomeInReachDoNotHoldUpOthers() {
    var story = new Story(3, 6);
    State state = story.on(story.others(KEY).getFirst());
    String near =
        IntStream.range(0, 100)
            .mapToObj(i -> "near/" + i)
            .filter(key -> !story.homes(KEY).containsAll(story.homes(key)))
            .findFirst()
            .orElseThrow();
    story.isolate(story.others(KEY));
    story.pass(4_000);

    IntStream.range(0, 5_000).forEach(_ -> state.flag(KEY).read());
    var read = state.flag(near).read();
    story.pass(50);

    assertThat(read).isCompletedWithValue(false);
  }

  @Test
  void everySubscriberHearsOfAWriteWithinTwoSecondsWhicheverHomeDiesSilently() {
    for (int victim = 0; victim < 3; victim++) {
      var story = new Story(victim, 6);
      var told = new HashMap<Machine, Long>();
      story
          .simulation
          .machines()
          .forEach(m -> story.on(m).counter(KEY).subscribe(sum -> told.put(m, sum)));
      story.pass(100);
      Machine dead = story.homes(KEY).get(victim);
      told.remove(dead);
      dead.crash();

      story.on(story.others(KEY).getFirst()).counter(KEY).add(7);
      story.pass(2_000);

      assertThat(told.values()).hasSize(5).containsOnly(7L);
    }
  }

  @Test
  void presenceGoesWithItsProcessAndIsHiddenWhileItsNodeIsAway() {
    var story = new Story(4, 5);
    Machine host = story.simulation.machine(0);
    StandIns processes = host.node().part(StandIns.class);
    Pid<?> mortal = processes.spawn(_ -> {});
    Pid<?> lasting = processes.spawn(_ -> {});
    var told = new HashMap<Pid<?>, String>();
    Presence<String> seen = story.on(1).presence(KEY, String.class);
    seen.subscribe(
        change -> {
          change.left().keySet().forEach(told::remove);
          told.putAll(change.joined());
        });
    story.await(story.on(host).presence(KEY, String.class).track(mortal, "typing"));
    story.await(story.on(host).presence(KEY, String.class).track(lasting, "idle"));

    processes.stop(mortal);
    story.pass(100);
    assertThat(told).isEqualTo(Map.of(lasting, "idle"));
    var cut = story.isolate(List.of(host));
    story.pass(5_000);
    assertThat(told).isEmpty();
    assertThat(story.await(seen.read())).isEmpty();
    cut.heal();
    story.pass(3_000);
    assertThat(told).isEqualTo(Map.of(lasting, "idle"));

    host.crash();
    host.start();
    story.pass(5_000);
    assertThat(told).isEmpty();
    story.pass(5_000);
    assertThat(story.await(story.on(1).keys("", 1)).items()).isEmpty();
  }

  @Test
  void aProcessThatDiesWhileNoDiskIsInReachLeavesNoGhost() {
    var story = new Story(4, 5);
    Machine host = story.simulation.machine(0);
    StandIns processes = host.node().part(StandIns.class);
    Pid<?> mortal = processes.spawn(_ -> {});
    story.await(story.on(host).presence(KEY, String.class).track(mortal, "here"));
    var cut = story.isolate(List.of(host));
    SimulatedStorage.of(host).become(MemoryStorage.Condition.FULL);

    processes.stop(mortal);
    story.pass(12_000);
    cut.heal();
    story.pass(3_000);

    assertThat(story.await(story.on(1).presence(KEY, String.class).read())).isEmpty();
  }

  @Test
  void aJoinerIsSentItsShareOnceAndNobodyElseAnything() {
    var story = new Story(5, 5);
    for (int i = 0; i < 200; i++) {
      story.await(story.on(0).register("r" + i, String.class).set("x".repeat(1_000)));
    }
    story.awaitRest();

    Machine joiner = story.simulation.join();
    story.awaitRest();

    List<StateMetrics> all =
        story.simulation.machines().stream().map(m -> story.on(m).metrics()).toList();
    StateMetrics own = story.on(joiner).metrics();
    assertThat(all.stream().mapToLong(StateMetrics::rows).sum()).isEqualTo(600);
    assertThat(own.rows()).isBetween(50L, 150L);
    assertThat(all.stream().mapToLong(StateMetrics::repairBytes).sum())
        .isLessThan(own.rows() * 1_300);
  }
}
