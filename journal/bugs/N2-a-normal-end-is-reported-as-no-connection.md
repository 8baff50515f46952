# N2. A process that ends normally can kill those that are linked to it, or be run again

**Found by** the search for bugs at `fd9fed19`, in names and kept processes.

**How it showed.** A process sent by name and ended. If the names of its node lagged for 1.1 s, or the receiver was in a stop hook, a linked bystander died of `NO_CONNECTION`, and a supervisor ran a finished transient job again. There was no fault.

**Cause.** `DeathSignals` held back the signals of a whole node until that node had denied having the holder, and after 1 s gave them all `NO_CONNECTION`. But the order matters only to the process that gets the message.

**Fix.** The watcher's node decides, for each watcher (`LastWords`).
- The dead process's node sends the true reason at once, after a frame with the names and pids for which sends are waiting. It reports each of those when its last send has gone.
- The watching node knows whose each watch is, and which names that process has. That takes no round trip and no thread of the names. All others are signalled at once.
- A receiver that has waited 250 ms, or 2 s [in a crowd](N48-early-fetches-swamp-the-look-ups.md), fetches its messages: it tells the dead process's node its pid, and which of those names it holds. That goes over the stream, and needs the names of neither node.
  Messages that wait for room in its mailbox are given 2 s before they overdraw it. A kept process is first bound to stay (`Stay`), so that no move or passivation can come between. That needs no turn of it.
- It waits for its messages until 4 s after the death, or after its watch if that came later. If they have not come by then, it alone gets `NO_CONNECTION`, unless it is in its stop hook.

The old 1 s was what P2 leaves if a stream takes its full 4 s over the signal. Now the time that the news spent on its way is taken off instead. The stream has a bound for that (`Stream.lag`): a frame that lies beyond those which the peer
announced when it answered a ping was queued after that ping left. On a quick link the bound is about half a second.

**Test.** `TrueReasonTest` and `TrueReasonOfASenderTest`. Two stories of `UnfoundHolderTest` demanded `NO_CONNECTION` after a stall of 1.2 s, which was this bug. They now demand the message and then the true reason, and three new ones
demand the signal within 5 s when the message is later still, also when the news or the watch is stalled on its way. Since the fetch, those three also stall the link, and have the early fetches refused, or the message would be in time.
`#aHolderThatCannotBeLookedUpFetchesTheLastWords`, `#soDoesABystanderWhoseMessageWaitsBehindThem` and `FetchDuringAMoveTest` show the fetch. Without it the holder got `NO_CONNECTION`, and without the kept process's own wait a move lost the message.

`#noMessageFollowsTheNewsOfItsSendersEnd` stalls the link at nine moments, and `FetchDuringAMoveTest#oneThatIsBusyGetsTheResultAndThenTheTrueReason` has a busy receiver. Both failed while the fetch began after 2 s and needed a turn.

**What failed on the way.** At first the fetch began only after 2 s, so one stall of the link was enough to defeat it. And a kept process had to get a turn before it could promise to stay.

**What was left.** The messages have not arrived 3 to 4 s after the death. The receiver then gets `NO_CONNECTION`, and they may follow. That takes one of these:
- They wait for room in its mailbox, and the link stalls for the 2 s in which they are fetched.
- The look-up fails, and the link stalls twice in a row, or once for nearly as long as a stream survives.
- They are part of a crowd, and the look-up fails and the link stalls once, or the nodes need that long for all of its messages.
- They weigh more than a mailbox may be overdrawn by, or than [the receiver's node has room for](N47-fetches-together-pass-the-nodes-budget.md).

**Why no fix gives the true reason.** Take two histories that are the same until the signal is due, with a message still beyond a silent link. In the first the link comes back, and in the second the sender's node has died.
The receiver's node cannot tell them apart, and P2 makes it signal now. The true reason would overtake the message in the first, and hide its loss in the second. So it must say `NO_CONNECTION` in both.
An earlier fetch only makes this rarer. The one choice left is to drop the late message, which would make the signal true. We deliver it: the receiver has been told that it may have missed something, and a drop would only lose data.

**Cost.** Two more frames to each watching node for such a death, one every 250 ms for each signal that waits, and the protocol has changed. Eight bytes for each link and each watched process across nodes. A receiver's signal can now take 4 s where it took 1 s.
A watching node that has the holder is asked for up to 5 s, not 1 s, but less often. Not measured.

**Review.** On three real nodes, 50,084 processes sent by a name that was not cached and ended, while the holder linked or monitored, and in half of the cases removed or renewed its watch within 3 ms. No message followed a signal or was lost, no signal was late,
none came after a `cancel`, and none was `NO_CONNECTION`. In 281 cases an `Exit` was handled after an `unlink`; we take it that it was in the mailbox by then, as OTP allows. New stories of `UnfoundHolderTest` remove or renew a watch, or end the stream, while its signal is held back, and
all passed. The two changed stories had demanded the bug, and their successors still demand the signal within 5 s. The pacing of lobbies brought the wrong reason back with no fault, which is [N30](N30-a-paced-backlog-turns-a-normal-end-into-no-connection.md).
What is left is shown by `BacklogByNameTest#noRowFollowsTheNewsOfTheJobsEndIfTheLinkStalls`, which is expected to fail.

**At the brim.** A model review filled a node to the brim with unrelated offers. A watcher there got `NO_CONNECTION` after 21 of a job's 50 rows, and the rest followed. Before N47 it had got the true reason. `ManySlowConsumersTest#andBeyondTheBrim` is expected to fail.
No fix is possible there either. When the signal is due, the rows are in the mailbox or they are not. To put them there regardless of the budget was built, and ended the node's other processes (N47).
If they are not, the true reason would overtake them, and to wait for them would break P2's 5 s for as long as the receiver is slow. That leaves `NO_CONNECTION`. [A third node](N52-a-stop-drops-last-sends-for-a-half-full-node.md) can keep such rows, but cannot make room for them.

**The last fix.** A process now dies only when its [outbox](../the-outbox.md) is empty, so the signal follows its messages on one stream, and none waits for room. `NO_CONNECTION` means that a message was really dropped, and none follows it. The true reason under a longer stall cannot be had, as shown above. `UnfoundHolderTest` has the stories.
