# Who held a name last

A topic's new owner continues the old epoch only if it gets the log from the node that held the name last. If a third node held it in between and published, to continue would lose those
messages with no `Gap`. So a wrong answer from the lock is a silent loss, and no answer is a needless `Gap`, which a planned move must not show.

## What a replica may pass on
Only the last row was built. The model finds the faults of the first three (`NamesModelTest`); the fourth and fifth were judged by reading.

| A replica reports | |
| --- | --- |
| the last node that it granted the name to | Wrong. That claim may have lost, or have arrived after its hold was over |
| the last node that said it had won | Wrong if that node had lost the name by then, or if a later claim won and died before it said so |
| as before, but believed from a majority of the winner's group | Wrong when the group has changed: a holder in between may have used seats from before the change |
| the last node that released the name | Says nothing after a lost lease, and a late release looks like the last |
| nothing, but the old holder reserves its grants for the heir | Exact for moves. But it changes the lock itself, a slow heir makes the name unavailable, and it too says nothing after a lost lease |
| **the signature of a valid holder, on a grant that it already had, unless a claim that may have won came after it** | Believed from a majority of both the signer's and the winner's group |

A majority overlaps every majority of the groups one change away, so two majorities cover groups up to three changes apart. Four changes can lead away from some seats and back to them,
with their old signatures intact. A signature therefore carries its view's number, and is signed afresh at a release. The model has only two changes; `SignatureStoriesTest` plays the four.

Signatures need no table of their own. A name that is given up in a move stays in a replica's table as an orphan anyway, and goes, with its signature, when its next holder forgets it.
Names that are alike share one entry.

## Two ways in which a planned move still showed a gap
- **A node that has just restarted wins too soon.** A claim waited for "every seat that answers", but a seat whose lease was still opening did not count as one. The heir won with three
  seats, one of which had restarted and had no signature. That was 2 of 120 moves in rolling restarts. Now a claim that has some signatures, but too few, waits up to 1.25 s for every seat in reach.
  For the same reason a name is not moved on until every such seat has granted it.
- **A `stop()` takes the name between the two holders**, and used to erase all that the replicas knew of it. It now clears only their belief in the process, and withdraws.

## A name without a process
The ward of a kept process was written to be used once: ledger reads, writes and reviews that are still under way find it gone. Reusing it after its process has ended would have needed a
guard in each. So the hold and the resource pass to a new, dormant ward, and the old one ends as before.

Wardens revive only orphans, and a dormant name is none. If the ledger could not be believed when the name was located, the ward therefore reads it again by itself, and the routine audit
tells the holder in place of the wardens.

## Figures
In the simulator, over 40 seeds of each story in `PreviousHolderTest` (repeated moves, races with the heir, stops, rolling restarts of 3 to 7 nodes, joins and drains for good), the winner
knew the previous holder after all of 63,111 moves. With random faults it did not after 1.5% of 9,840 moves, and it did after half of the losses of a lease.

On three real nodes in one JVM, with two cores of a busy machine:

| | |
| --- | --- |
| locate 60,000 new names, from a cold start | 10.5 s |
| locate them from another node | 0.9 s |
| drain 20,000 of them, and locate all again | 3.4 s; the previous holder was known for all |
| close a node that has 30,000, and locate all again | 3.6 s; the same |
| heap for a dormant name, with its three replicas | 500 bytes |

A first check that every name can be located after healing chose the names at random, and failed on a seed that never chose one of them. It now asks for each.
