# O4. On saturated cores, streams end with no fault, and deadlines are missed

**Found by** the outside checker, at `fd9fed19`.

**Partly fixed.** It is a collection of symptoms, and only some of them have been traced.

**Overload by posts is no longer part of it**: see [L15](L15-overload-collapses-the-chat.md) and [T41](T41-a-live-reader-is-told-late.md). What is left needs no posts at all, only too few cores for a start or a recovery.
`bin/verify faults --nodes 5 --seed 81521` has since passed on 8 cores, with the chat held to 5 s instead of 10. No other seed was run.

A node that was short of cores no longer [stays behind](O1280-a-lapsed-lease-keeps-itself-lapsed.md) once they are back.
Its network's loop now [goes ahead of its other work](O2093-a-starved-network-loop-ends-its-streams.md).

**How it showed.** At `fd9fed19`, with the cores about 80% busy or more, streams ended with no fault, `register` took over 5 s, lost processes came back late, writes were refused or late, and subscribers fell behind.

**What is left.** [Six runs](../checking-the-fixes-from-outside.md) with the cores 29% to 57% busy showed none of that. Both runs on saturated cores failed. Neither lost data or gave a wrong answer.

| Run | What broke | What the history shows |
| --- | --- | --- |
| The outside checker, seed 5105: 5 nodes on 4 cores, 92% busy | Two kept processes ran nowhere for 5.9 and 6.1 s, where 5 s are allowed | They were stopped for a move just as a new node became ready and was given its share. Its code was cold, and its own writes took up to 4.6 s. One started there, and the other on its old node again |
| `bin/verify faults --nodes 7 --seed 3205` on 8 cores | Subscribers were suspended for up to 13.5 s | Probably [O5](O5-a-relay-chases-a-topic-that-keeps-moving.md) |
| The same | Two of 93,896 writes were refused only after 5.09 and 5.14 s | The node had just restarted, and waited for a core for over 80% of its time. `Attempt` gave up after 4.75 s, so the rest had 250 ms and took more. Since [O7](O7-a-short-stall-makes-a-write-late.md) it has 750 ms |
| The same | One node was given no name from 11 to 18 s after the first start | All nodes got mostly `NoMajority` then. This one got its first name at 24 s |
| The same, in the logs | One stream ended with no fault, 19 s after the first start | "An answer would take over 4.5 s". The check does not count that on starved nodes |

**Cause.** The waits inside real nodes were not traced. The simulator showed three causes for a process that is given to a slow new node, as in the first row.
- The node won the name with a bare majority, itself included, and waited only 50 ms for the other seats. So too few had told it of the process, and it gave the name up again, many times over. With packets of up to 0.4 s, a process ran nowhere for up to 11.6 s.
- Its read of the ledger sometimes took 5 s, in 7 seeds of 60, while a second read was quick. Why the first is slow was not traced.
- A node whose thread of the names ran only once a second could never claim, since each of its leases looked silent to it. Yet the wardens kept choosing it, and a process ran nowhere for 17 s.

**Fix.** A claim waits for the seats in reach, for one lease at most, if they may be all that is missing to tell that the process should run. A read of the ledger that has taken 1.5 s is made once more. And a starved node claims no names, and tells the others to [send it no processes](../pacing-a-drain.md#a-starved-heir).

**Test.** `SlowNewNodeTest#aProcessThatIsGivenToASlowNewNodeRunsAgainWithinFiveSeconds` and `#soDoesOneThatItCannotEvenClaim`. Their stories took 11.6 and 17 s without the fix. With it, the longest in 100 seeds of the first was 3.5 s. The runs on saturated cores were not repeated.
`#soDoesOneThatADrainSendsThere` took up to 17 s, and now 3.0 s at most in 300 seeds. O5 has a test of its own. The other rows have none, and have shown only on real nodes with saturated cores.

**Cost.** One more look-up for each process of a share, and up to twice the reads of a slow ledger. If a few replicas wrongly remember a process and others have just gone silent, its start can wait 2.5 s.

`LateRepairTest#soHasOneWhoseThreadGetsACoreOnlyTwiceASecond` is marked. It shows only the late convergence: a home whose thread is held up has 16,384 of 40,000 rows after 3 s.

**A survivor's lapse,** [traced beside a neighbour](../the-gate-beside-a-neighbour.md#why-a-survivor-lapses), has [a fix](R3152-two-late-tasks-lapse-a-survivor.md). In `dense-death` with a tenth of the cores taken, a node has 1.25 s for about 190,000 signals. It tells them in one. But a process that already stands among the scheduler's arrivals when its signal comes stays there, and that queue is then 0.3 s long. Two such tasks lapsed a node, which interrupted all of its clients.
