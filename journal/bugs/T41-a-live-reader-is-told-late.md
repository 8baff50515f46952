# T41. A live reader lacks a message for up to 12 s before it is told

**Found by** the benchmark's audit, at `54a85b3e`.

**How it showed.** With faults in a surge, 22,853 signals came over 5 s after their posts were due. A slow page or move was then called `NO_CONNECTION`, although the owner was in reach.

**Cause.** Each wait had a patience of its own, and frames that a congested link left out were not mentioned until it was clear.

**Fix.** [One deadline](../one-deadline-for-a-reader.md), with the reason `TIMEOUT`.

**Test.** `SlowFetchSignalsTest`, whose reader was uninformed for 8.35 s; `CongestedConnectionTest`; the workload `shapes/faults-in-a-surge`.

**Cost.** A reader that needs over 2 s to catch up is now suspended meanwhile, and its chat client cannot post to that room until it is live.
