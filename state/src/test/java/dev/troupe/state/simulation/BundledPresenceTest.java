package dev.troupe.state.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.process.Pid;
import dev.troupe.process.WorkClass;
import dev.troupe.state.Presence;
import dev.troupe.state.State;
import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The presence entries of a shard share a delta, and each ends as it would have alone. */
class BundledPresenceTest {
  private final Story story = new Story(1, 5, 1);
  private final Machine writer = story.others("any").getFirst();
  private final State state = story.on(writer);

  @Test
  void recoveryIsWrittenTenTimesASecond() {
    SimulatedStorage disk = SimulatedStorage.of(story.homes("any").getFirst());
    long before = disk.version();
    var writes = new ArrayList<Write>();
    for (int i = 0; i < 1_000; i++) {
      writes.add(track("online/" + i, newProcess(), i));
      story.pass(1);
    }
    writes.forEach(story::await);

    assertThat(disk.version() - before).isLessThan(25);
    assertThat(story.await(state.keys("online/", 2_000)).items()).hasSize(1_000);
  }

  @Test
  void onlyTheEntryUnderAKeyOfAnotherTypeIsRefused() {
    story.await(state.set("set", Integer.class).add(1));

    List<Write> writes =
        Stream.of("first", "set", "last").map(key -> track(key, newProcess(), 0)).toList();

    assertThat(story.await(writes.get(1).outcome()))
        .isInstanceOfSatisfying(
            WriteOutcome.Refused.class,
            refused -> assertThat(refused.why()).isEqualTo(WriteOutcome.Why.WRONG_TYPE));
    story.await(writes.getFirst());
    story.await(writes.getLast());
    assertThat(story.await(presence("last").read())).hasSize(1);
  }

  @Test
  void theLastMetadataOfAProcessStands() {
    Pid<String> process = newProcess();

    Stream.of(1, 2, 3).map(it -> track("key", process, it)).toList().forEach(story::await);

    assertThat(story.await(presence("key").read())).isEqualTo(Map.of(process, 3));
  }

  @Test
  void aLiveUntrackDoesNotOvertakeATrackThatWaitsForCompany() {
    Pid<String> process = newProcess();

    List.of(track("key", process, 1), presence("key").untrack(process)).forEach(story::await);

    assertThat(story.await(presence("key").read())).isEmpty();
  }

  @Test
  void eachPartOfABundleWithAnUnknownOutcomeCanBeRetried() {
    var cut = story.isolate(List.of(writer));
    List<Write> writes = Stream.of(1, 2).map(it -> track("key", newProcess(), it)).toList();
    assertThat(story.await(writes.getLast().outcome())).isInstanceOf(WriteOutcome.Unknown.class);
    cut.heal();
    story.awaitRest();

    writes.stream().map(Write::retry).toList().forEach(story::await);

    assertThat(story.await(presence("key").read()).values()).containsExactlyInAnyOrder(1, 2);
  }

  private Write track(String key, Pid<?> process, int metadata) {
    return WorkClass.RECOVERY.call(() -> presence(key).track(process, metadata));
  }

  private Presence<Integer> presence(String key) {
    return state.presence(key, Integer.class);
  }

  private Pid<String> newProcess() {
    return writer.node().part(StandIns.class).spawn(_ -> {});
  }
}
