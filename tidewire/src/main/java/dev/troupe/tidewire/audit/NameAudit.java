package dev.troupe.tidewire.audit;

import dev.troupe.tidewire.audit.Findings.Count;
import dev.troupe.tidewire.ledger.Entry.Hold;
import java.util.Comparator;
import java.util.List;

/** No two holds of one name overlap. */
record NameAudit(long skew, Findings findings) {
  void check(List<Hold> holds) {
    findings.add(Count.HOLDS, holds.size());
    holds.sort(Comparator.comparingLong(Hold::from));
    Hold longest = null;
    for (Hold hold : holds) {
      if (longest != null && hold.from() + skew < longest.to()) {
        findings.violation("P3: a name had two holders", longest + " and " + hold);
      }
      longest = longest == null || hold.to() > longest.to() ? hold : longest;
    }
  }
}
