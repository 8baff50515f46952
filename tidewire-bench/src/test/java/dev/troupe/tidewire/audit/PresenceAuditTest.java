package dev.troupe.tidewire.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.ledger.Entry;
import dev.troupe.tidewire.workload.WorkloadFile;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** W2598. One node dies at second 10, which is noticed at 13. */
class PresenceAuditTest {
  @ParameterizedTest
  @CsvSource({
    "4, 2, 4.9, false, 0",
    "4, 2, 5.1, false, 1",
    "4, 11, 15.9, false, 0",
    "4, 11, 16.1, false, 1",
    "4, 14, 17.1, false, 1",
    "4, 14, 21.9, true, 0",
    "4, 14, 22.1, true, 1",
    "3, 14, 44, false, 0"
  })
  void aWatcherCountsANewSessionSoonUnlessTooFewNodesAreLeft(
      int nodes, double from, double to, boolean isAboveCapacity, int violations) {
    String json =
        """
        {"seed": 1, "nodes": %d, "users_per_node": 1, "rooms_per_node": 1, "duration_s": 100,
         "events": [{"at_s": 10, "kind": "kill", "nodes": [2]}]}
        """;
    var findings = new Findings();
    var seat = new Entry.Seat(0, 0, false);

    new PresenceAudit(
            WorkloadFile.of(json.formatted(nodes)).workload(), 0, isAboveCapacity, findings)
        .check(new Entry.Uncounted(5, seat, Math.round(from * 1e6), Math.round(to * 1e6)));

    assertThat(findings.violations()).hasSize(violations);
  }
}
