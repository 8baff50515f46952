# Keeping a process stopped

After [four patches](bringing-processes-back.md#a-stop-that-came-undone) the simulator still found a stopped process running, about once in
15,000 runs. That rate was flattering. The check looked only at the end, never started an id again, and never stopped one whose start was in
doubt. A new scenario, `keeping`, switches 60 ids on and off and checks at every spawn: **the same code failed 10 of its first 96 seeds.**

## What the old seeds showed
| seed | what happened |
| --- | --- |
| `names` 4200288 | A replica that had granted the name to a rival answered "forgotten" all the same, and was counted towards the stop's majority |
| `stack` 4700134, 6300004, 7600029 | The first holder lost the name before its start was confirmed, and a second wrote the id again. We take it that the stop removed only one of the two |
| `stack` 6800421 | A revival 9 s after the stop found the id in the ledger. We did not find out why |
| `stack` 2850324 | The other way round: a start was confirmed by *reading* its own unacknowledged row from two homes, and both copies were then lost |

## The rule
A process runs only if no stop has been confirmed since it was last asked for. Three things can say "run", and each can be older than a stop.
Instead of trying to clear them all away, each is now ordered against the stop.

**A start on some disk.** Starts and stops carry a fencing token of their name, and the newest wins. One token serves a shard's whole batch of
starts. Only `stop()` writes a tombstone; an idle or orderly end just removes the starts, since nobody was promised anything. We looked for a way
to drop tombstones, and built none:

| | why not |
| --- | --- |
| after the cluster has been calm, or after an hour | a removed node can come back with its disk at any time, and the simulator's two minutes would never show it |
| a start counts only with a second row, written after the first was acknowledged | exact if replicas converge in time, but every start pays two syncs for the sake of a rare stop |

They lie under keys that nothing lists, so they cost disk and no heap or audit time.

**A replica's memory**, which is what lets a dead node's processes start without a disk. A claim used to make a replica sure. But a claim can
arrive late, from a holder that has lost the name to the very node that then stopped it. Now it takes a second message, sent only by a valid holder
and only about a grant that it already has, so no stop can come between at that replica. A stop counts only replicas at which it had the grant.
A change of the group makes all unsure, and living holders affirm again. Since that is exact, a majority now suffices where one dissenter used to
send the revival to the ledger, as every node that had just restarted did.

**A request.** "A request dies with its stream" was wrong twice: the two ends of a stream see it end up to 3 s apart, and an asker also gives up
by its own timeout. The winner of a name now asks the asker whether it still waits. That is one more round trip for a first start, and none for a revival.

## The ledger is eventually consistent
At first a stop was confirmed once two of its three homes showed it, and a revival read two. 8,000 seeds were clean. The next 27,000 had six violations:

| | |
| --- | --- |
| four | A node was paused while it read the ledger, and then spawned the process under a hold that had lapsed. It could never have acted; now it is not spawned |
| `keeping` 12501775 | A joiner bridged a cut, a home was replaced, and two homes of three now lacked the stop |
| `keeping` 12500416 | Of the two homes that had it, one lost its disk and the other declined to answer. The third copy was, we believe, on a paused node that was no seat |

Waiting for all three homes would fail `stop()` for the minute that a dead one keeps its seat. We built waiting for calm among the name's five
seats, and the last seed showed that to be too little. So the ledger alone is now believed only when every member has been in touch for 4 s, which
is when shared state promises to agree. A death while seats move must not wait for that. There a majority was sure one group ago (`Memory.FADED`), which
the minority that missed a stop can hardly be, and the ledger only has to agree. The price is paid after a restart of the whole cluster with a node missing.

For the case that shared state is late all the same, a process revived on the ledger's word is on probation: it does not make the replicas sure, reads
again in the next calm, and ends if it finds a newer stop. The simulator counts even that as a violation.

Since then 5,700 seeds of `keeping` and 3,600 of `names` have shown no violation, which is fewer than it took to find these.
`KeepingStoriesTest` plays each case. We took six of the rules out, and each time a story failed.
