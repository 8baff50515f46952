# N770. A killed entity has no successor while its last sends wait

**Found by** the scenario `node`, seed 29. The fix of N750 caused it.

**How it showed.** Beside a cut, `reach()` gave no pid within 1.5 s.

**Cause.** Senders got a successor only while the last run was alive and stopping. One that was dead and not yet buried had been a matter of moments, and can last 3.5 s.

**Fix.** A dead run counts as being between two runs too.

**Test.** That seed, in `SimulateTest`. It has no story of its own yet.
