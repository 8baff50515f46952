# L8. A list of members lacks someone during a long recovery

**Found by** the benchmark's audit at full size, and traced by reading.

**How it showed.** At `b6d330cc`, both runs of `zone-loss` failed with "A list of members lacks someone", 11 and 22 times. The examples came 15 s after the kill, in recoveries that took 18.6 and 19.8 s.

**Cause.** There were two things. The audit's ledger dropped a list's `complete`. In `zone-loss` three members are out of reach from the kill to the end, so by reading each of those lists said `complete: false`.
They were no wrong answers. They showed [L3](L3-a-recovery-takes-longer-than-ten-seconds.md): users that did not run again after 10 s.

But had the nodes come back or been removed, the same lists would have been called complete. That went by the clock: 10 s after a loss, and 2 s after a crash or a move, every subscriber was taken to be back.
A user that still waited for its name, its turn, a worker or its stored rooms was missing. So was one that had been given up.

**Fix.** Completeness now goes by what is going on. A node knows of its kept processes whose start has taken over half a second, and of orphans that stay in its shards (`SlowStarts`).
A user says that it is expected until it has its feeds (`TopicKind.expect`). A node with any of these tells the others as it does for a search ([T15](T15-a-complete-list-lacks-a-slow-node.md)), is asked for every list, and denies it completeness.
The chat starts a user that was given up again after its rest, and is expected meanwhile (`Revival`).

The audit is stricter: a list that is called complete must be whole also during a fault. In calm it still demands that of every list, so `zone-loss` fails as before, with a message that tells the two apart.

**Test.** The three stories of `ListingInARecoveryTest` in `topics` and two of `SlowRestartTest` failed before. `MembershipCheckTest` has the audit's rule. The orphans have no story of their own.

**What failed on the way.** Nothing. A stored list of each room's members would be exact, but was not built: it doubles each join's writes, and puts a million rows under one key.

**Cost.** One late kept process of any kind makes all lists of the cluster incomplete, and for 3 s more. Each start adds two entries to a queue for half a second. Speed was not measured.

**Users that were not kept.** Members are listed by their feeds, so two more were missing until they next ran.

One was imported with `Chat.enroll` and never started. An import now starts the user, saves the membership through it, and ends when the user is listed (`Enrolment`).
`SlowRestartTest#norIsOneThatWasImportedAndHasNeverRun` failed before. An import costs about as much as a join. The benchmark fills its cluster with `Chat.preload`, the bare write, and starts its users before any client comes.

The other was given up, and its node was drained during its rest. Users now stay kept while they rest, as singletons do (`KeepAliveOptions.withRevival`). `GivenUpUserTest` failed before.
It did not fail when that node was only closed and started again.
