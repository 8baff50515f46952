# S225. A second cut makes a write end `Unknown`, although three nodes stay in reach

**Found by** the scenario `zones`, with seed 70 and `--nodes 3` at `e2bb4b70`.

**How it showed.** A write began 10 ms after a cut had taken all its homes. A second cut 1.7 s later took one of its stand-ins. The next stand-in got the write, but did not confirm it within the 4.25 s.

**Cause.** A stand-in for all homes confirms only once every member in reach has heard that it holds such a write. It therefore waits until the streams of the second cut have ended, which takes 3 s.

**Fix.** While all homes of a shard are silent but still count as in reach, a node sends one write of that shard to every member, at most once in a write's time. So all begin their announcements together, and any can stand in later.
To confirm sooner would let a member that is merely slow overlook an acknowledged write, as in [S60](S60-a-remove-on-a-slow-link-has-no-effect.md). To wait longer would break the 5 s of an outcome.

**Cost.** It also happens when all three homes are merely slow for a second. Each writing node then sends one copy for each such shard to every member, which is up to 60,000 among 120 nodes. Removals there ask all members until those have handed it over. That is arithmetic; nothing was measured.

**Tests.** `TwoCutsTest`, and that seed, with the scenario unchanged. `StrandedWritesTest#aRemoveUndoesAnAddWhoseHomesFellSilentWhileItWasMade` needs a remover without a copy, so another write of its shard now comes first.
