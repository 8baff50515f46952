package dev.troupe.tidewire.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.workload.Workload;
import dev.troupe.tidewire.workload.WorkloadFile;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the deaths of replicas excuse, and what they do not. */
class ReplicasTest {
  private static final String FILE =
      """
      {"seed": 1, "nodes": 9, "duration_s": 100, "events": [
       {"at_s": 10, "kind": "kill", "nodes": [1, 5], "silent": true},
       {"at_s": 30, "kind": "kill", "nodes": [3, 7], "restart_after_s": 1}]}
      """;

  private final Workload workload = WorkloadFile.of(FILE).workload();

  @ParameterizedTest
  @CsvSource({
    "n0 n1 n2 n4 n5, 10, true",
    "n0 n1 n2 n4 n5, 8, false",
    "n0 n1 n2 n4 n5, 15, false",
    "n0 n1 n2 n4 n6, 10, false",
    "n0 n2 n3 n4 n7, 30, false"
  })
  void onlyTwoSeatsThatHaveJustFallenSilentExcuseATimeout(String seats, double time, boolean does) {
    assertThat(Replicas.areTwoSilent(workload, names(seats), time)).isEqualTo(does);
  }

  @ParameterizedTest
  @CsvSource({
    "n1 n3 n5, 35, true",
    "n1 n3 n5, 29, false",
    "n1 n3 n5, 41, false",
    "n0 n1 n5, 35, false",
    "'', 35, false"
  })
  void onlyAllHomesExcuseALatePresence(String homes, double time, boolean does) {
    assertThat(Replicas.areAllDown(workload, names(homes), time)).isEqualTo(does);
  }

  private static List<String> names(String words) {
    return words.isEmpty() ? List.of() : List.of(words.split(" "));
  }
}
