# D1523. A node begins to rest after its links have mended

**Found by** the chat's checker, with seed 4411: a node rested after flapping cuts on saturated cores. **That run was not repeated,** so the cause is by reading.

**Cause.** Links count as bad if they were poor in four of the last eight seconds. Each heal has retransmissions, so a few flaps suffice, and they still count four seconds after the last. Only then does the node reach the majority that it needs.

**Fix.** A rest begins only from a symptom of the last two seconds. One that begins at the very heal is still possible, and lasts its 20 s.

**Test.** `HealthTest#nobodyBeginsToRestFromLinksThatHaveMended`.
