package dev.troupe.tidewire.audit;

import dev.troupe.tidewire.audit.Findings.Count;
import dev.troupe.tidewire.ledger.Entry.Hold;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** No two holds of one name overlap. */
record NameAudit(long skew, Findings findings) {
  void check(List<Hold> holds) {
    findings.add(Count.HOLDS, holds.size());
    holds.sort(Comparator.comparingLong(Hold::from));
    List<Hold> open = new ArrayList<>();
    for (Hold hold : holds) {
      open.removeIf(earlier -> earlier.to() <= hold.from());
      open.stream()
          .filter(earlier -> overlap(earlier, hold))
          .forEach(
              earlier ->
                  findings.violation("P3: a name had two holders", earlier + " and " + hold));
      open.add(hold);
    }
  }

  /** Whether no shift of one node's clock, within the skew, parts the two in either order. */
  private boolean overlap(Hold one, Hold other) {
    long shift = one.node() == other.node() ? 0 : skew;
    return other.from() + shift < one.to() && one.from() + shift < other.to();
  }
}
