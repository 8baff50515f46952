# N44. A successor overtakes its predecessor's message for a receiver that is moving too

**Found by** a model review of processes and names, on real nodes with no fault.

**How it showed.** Each user sent `leave` to its room as it stopped, and `join` as it started. In a drain of 300 users with their rooms, 20 to 35 rooms got the new `join` before the old `leave`.

**Cause.** A successor waited only for those last sends whose holder was running. One between two runs was not waited for, so the old node's lobby and the new one's raced for its next run.

**Fix.** `LastSends` waits for such a holder too, for 2 s.

**Test.** `MovingTogetherTest#aSuccessorDoesNotOvertakeAMessageForAReceiverThatIsBetweenTwoRuns`, which failed without the fix. In the review's run on real nodes none is now overtaken: 300 in the drain, and 302 in single moves.

**What failed on the way.** At first the 2 s were counted wrongly ([N49](N49-given-up-last-sends-follow-the-successor.md)), and were also waited for the process's own name ([N50](N50-a-note-to-its-own-name-slows-a-drain.md)).

**The second fix.** The wait needs its bound: if two dead processes have last sends for each other, each successor waits for the other's start. After the 2 s, the old node now tells every node in reach for which names sends are left,
and only then gives up the name (`Stragglers`). A successor on any of them starts with a marker for each, as [one on the same node](N11-last-sends-keep-a-process-down.md) does, until the old node says that they have arrived or been dropped.
All nodes are told, and not just the heir, since after a stop, a passivation or a second move the next run can be anywhere.
`MovingTogetherTest#andKeepTheirOrder` and four stories of `StragglersTest` failed without it. It has not been run on real nodes.

**The third fix.** A node with no stream to the old one kept no place, since it cannot tell a cut from a death. But the others can.
- When its stream ends, it now keeps the places, and asks all nodes in its reach four times a second. It gives a run's places up once none that has them at first hand still keeps them. After a death that is so at the first or second asking.
- If a member has not answered the old node's announcement in 250 ms, four that have are asked to pass it on, before the name is given up.

Nothing is dropped for this. `StragglersTest#butNotIfItIsOnlyCutOffFromTheSuccessor`, `#norIfThatCutHealsAgain` and `#aNodeThatWasCutOffBeforeHearsOfThemFromTheOthers` failed without it. It has not been run on real nodes.
At first the passing on had 500 ms of its own. Beside a silent node, a courier then came too late for `CourierTest#itPassesThemOnIfItIsStoppedInItsTurn`, so both now share that time.

**What was left.** A successor could still overtake if no node is in reach of both runs' nodes, as when one of them is cut off from all, and that heals while the sends still wait.
No cure can keep both the messages and their order there. To the successor's side such a cut is the same as a death, after which the successor's messages must be delivered, so the older ones can only come late or never.
They could be dropped, by the old node once it has lost its streams, or by a receiver that has heard from a newer run. The first loses last sends in cuts that would have reordered nothing, and the second needs the sender's name and run on every message. Neither was built.
Nor is a place kept by a node that takes over 500 ms to read of it, or that was cut off beforehand from those four too, or beyond 131,072 places for all other nodes together, which is 1,100 waiting names among 120 nodes.

**Cost.** A move takes as much longer as its receivers need to start, and 2 s longer in such a circle. A drain of 1,250 such pairs took 12.5 s, since each wait keeps one of the 256 moves that a node makes at once.
For each name that is still down after that, every node gets two small notes, and the move takes one more round trip, or 500 ms if a node is silent. The wire's version is raised.
While a member is away, that is one more round trip to four nodes. When a node with such sends is lost, each other node asks all the rest once or twice, and successors keep its places until all have answered or lost their streams.
The names have three more questions and one more answer, within version 5 of the wire. Not measured.

**Review.** On three separate nodes, 30 users moved while their rooms were down, and the link between the old node and the new one was then cut. All 30 rooms got `leave` before `join`, and 28 before the third fix. With the old node killed instead, all 30 got their `join`. Each was run once, and the passing on was not tried.

**The last fix.** All of the above took for granted that a message cannot leave while its receiver is between two runs. Now it goes to [the mailbox of the receiver's successor](../the-successors-mailbox.md), so it has arrived
before its sender's name is released, and there is no place to keep. The story in which the old node is cut off from all passes, and in those where it dies the goodbye is no longer lost.
