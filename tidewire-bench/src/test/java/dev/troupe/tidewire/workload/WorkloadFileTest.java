package dev.troupe.tidewire.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadFileTest {
  @Test
  void everyPublishedWorkloadIsValid() throws IOException {
    try (var files = Files.walk(Path.of("..", "workloads"))) {
      assertThat(files.filter(file -> file.toString().endsWith(".json")))
          .hasSizeGreaterThanOrEqualTo(7)
          .allSatisfy(file -> WorkloadFile.read(file).workload());
    }
  }

  @Test
  void aSeedAndANumberOfNodesAreEnough() {
    Workload workload = WorkloadFile.of("{\"seed\": 1, \"nodes\": 3}").workload();
    assertThat(workload.users()).isEqualTo(200_001);
    assertThat(workload.roomSize()).isEqualTo(new Workload.RoomSize(2, 5000, 1.3));
    assertThat(workload.end()).isEqualTo(30);
  }

  @Test
  void eventsAreOrderedByTimeAndMayNameNodesThatHaveJoined() {
    Workload workload =
        parse(
            """
            'events': [{'at_s': 9, 'kind': 'kill', 'nodes': [4], 'restart_after_s': 30},
                       {'at_s': 2, 'kind': 'join', 'count': 2},
                       {'at_s': 5, 'kind': 'drain', 'nodes': [0]}]
            """);
    assertThat(workload.events()).map(Event::kind).containsExactly("join", "drain", "kill");
    assertThat(workload.survivors()).containsExactly(1, 2, 3, 4);
    assertThat(workload.end()).isEqualTo(39);
  }

  @Test
  void theClientsOfANodeThatOnlyLacksCoresStay() {
    String degrade = "'events': [{'at_s': 1, 'kind': 'degrade', 'nodes': [0], 'for_s': 9, %s}]";

    assertThat(new Hosting(new World(parse(degrade.formatted("'cores': 1")))).moves()).isEmpty();
    assertThat(new Hosting(new World(parse(degrade.formatted("'sync_ms': 9")))).moves()).hasSize(1);
  }

  @Test
  void aShareOfTheUsersHaveLeftARoomOfWhichTheyAreNoMembers() {
    var world =
        new World(parse("'users_per_node': 300, 'rooms_per_node': 9, 'past_member_share': 0.3"));

    int[] past = IntStream.range(0, 900).filter(user -> world.pastRoom(user).isPresent()).toArray();

    assertThat(past).hasSizeBetween(230, 310);
    for (int user : past) {
      assertThat(world.members(world.pastRoom(user).orElseThrow())).doesNotContain(user);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'user_per_node': 5 | Unknown field 'user_per_node'
          'room_size': {'mean': 5} | Unknown field 'mean' in 'room_size'
          'room_size': {'min': 6000} | 'max' in 'room_size' must be at least 'min'
          'restart_limit': {'within': 5} | Unknown field 'within'
          'rank_by': 'age' | one of [shuffle, size]
          'remote_member_share': 1.5 | 'remote_member_share'
          'users_per_node': 2.5 | 'users_per_node'
          'payload_bytes': [9, 3] | 'payload_bytes'
          'nodes': 4 | not valid JSON
          'events': [{'at_s': 1, 'kind': 'flood'}] | Unknown event kind 'flood'
          'events': [{'at_s': 1, 'kind': 'reset', 'nodes': [0], 'for_s': 1}] | Unknown field 'for_s' in event 1
          'events': [{'at_s': 1, 'kind': 'pause', 'nodes': [0]}] | needs the field 'for_s'
          'events': [{'at_s': 1, 'kind': 'kill', 'nodes': [3]}] | from 0 to 2
          'past_member_share': 2 | 'past_member_share'
          'events': [{'at_s': 1, 'kind': 'degrade', 'nodes': [0], 'for_s': 1}] | sync_ms or cores
          'events': [{'at_s': 1, 'kind': 'degrade', 'nodes': [0], 'for_s': 1, 'cores': 0}] | 'cores'
          'events': [{'at_s': 30, 'kind': 'join', 'count': 1}] | less than the duration
          'events': [{'at_s': 1, 'kind': 'partition', 'sides': [[0], [0, 1]], 'for_s': 1}] | no node in common
          """)
  void aMistakeIsNamed(String field, String complaint) {
    assertThatThrownBy(() -> parse(field))
        .isInstanceOf(InvalidWorkloadException.class)
        .hasMessageContaining(complaint);
  }

  static Workload parse(String fields) {
    return WorkloadFile.of(("{'seed': 1, 'nodes': 3, " + fields + "}").replace('\'', '"'))
        .workload();
  }
}
