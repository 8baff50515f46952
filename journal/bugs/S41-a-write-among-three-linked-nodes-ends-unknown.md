# S41. A write among three linked nodes ends `Unknown`

**Not fixed, and not traced.**

**Found by** the simulator, in one of 5,016 fresh runs after the last fix.

**How it showed.** In `bin/verify sim --scenario zones --seed 75000058 --nodes 3`, a node had been linked to two others for over 3 s, so its write had to be acknowledged. It ended `Unknown` after 5 s. That outcome is true, and nothing was lost.

**Cause.** Unknown. We do not know whether a recent fix brought it in, since those shifted all seeds.

**Fix.** None was tried.

**Test.** `SimulateTest#aWriteAmongThreeLinkedNodesIsAcknowledged` replays that seed, and is expected to fail. It is marked as a race, since any change of timing gives a seed another meaning.

**Cost.** None, since nothing has changed.
