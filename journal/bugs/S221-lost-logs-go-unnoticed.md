# S221. The loss of three seats' logs goes unnoticed

**Found by** a separate model review of [the log](../one-log-for-each-name.md), before any release had it.

**How it showed.** An entity started from nothing, and `status` said that all was well.

**Cause.** A seat with too few voters merges from all others, and did not ask what those had kept.

**Fix.** Each seat says whether it is known to have lost its store: its folder is old, or `logs` is damaged or behind its mark. That stays in the file `logs.lost` until all its seats have merged.
If such seats and those that were given up may be a whole majority, the merge waits until the view records a loss of the shard. The record raises the roster's number, so nobody can open a log there without knowing of it.
Four of five no longer go on after a power cut if two of the four are known to be old.

**Dropped.** A mark on each store that *has* merged would notice more: a folder `logs` that is deleted together with the marks beside it. But a new seat has none either, so a restart just after a step, or just after the first `keepSaved`, would raise a false alarm.

**Tests.** `SavedStoriesTest#theLossOfThreeSeatsIsOnRecordBeforeAnEntityStartsAndUntilItIsAccepted`, the two after it, and `SavedStateInAClusterTest` on real disks.

**Cost.** With three seats, two lost disks are recorded although a save is on all three, since notes and posts may be on two.
