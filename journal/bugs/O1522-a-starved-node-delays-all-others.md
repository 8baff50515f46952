# O1522. A node that does not get its cores delays the posts of all others

**Found by** runs on lent machines, whose hosts took two to five of eight cores from some.

**Cause.** Only a bad disk or link made a node rest. A starved one kept its rooms, so every post to them waited in its queues, and it refused most posts of its own clients to make room.

**Fix.** It *yields*: it hands over its kept processes, and keeps its clients. It must have been behind in 10 of 16 seconds while it used under 60% of its cores, and a majority must be four times quicker. See [the runs](../short-pauses-and-serial-threads.md#a-starved-node).

**Test.** `HealthTest#aNodeThatIsBehindWithoutItsCoresYieldsAndStaysReady` and the three after it, with simulated symptoms. No test of the suite starves a real node that far.

**Cost.** The moves take CPU from a node that has none to spare, and its entities do not come back afterwards.
