# N2. A process that ends normally can kill those that are linked to it, or be run again

**Found by** the search for bugs at `fd9fed19`, in names and kept processes.

**How it showed.** A process sent by name and ended. If the names of its node lagged for 1.1 s, or the receiver was in a stop hook, a linked bystander died of `NO_CONNECTION`, and a supervisor ran a finished transient job again. There was no fault.

**Cause.** `DeathSignals` held back the signals of a whole node until that node had denied having the holder, and after 1 s gave them all `NO_CONNECTION`. But the order matters only to the process that gets the message.

**Fix.** The watcher's node decides, for each watcher (`LastWords`).
- The dead process's node sends the true reason at once, after a frame with the names and pids for which sends are waiting. It reports each of those when its last send has gone.
- The watching node knows whose each watch is, and which names that process has. That takes no round trip and no thread of the names. All others are signalled at once.
- A receiver that has waited 2 s fetches its messages: it tells the dead process's node its pid, and which of those names it holds. That goes over the stream, and needs the names of neither node.
  A kept process first counts the fetch as work of its own, so that no move or passivation can come between.
- It waits for its messages until 4 s after the death, or after its watch if that came later. If they have not come by then, it alone gets `NO_CONNECTION`, unless it is in its stop hook.

The old 1 s was what P2 leaves if a stream takes its full 4 s over the signal. Now the time that the news spent on its way is taken off instead. The stream has a bound for that (`Stream.lag`): a frame that lies beyond those which the peer
announced when it answered a ping was queued after that ping left. On a quick link the bound is about half a second.

**Test.** `TrueReasonTest` and `TrueReasonOfASenderTest`. Two stories of `UnfoundHolderTest` demanded `NO_CONNECTION` after a stall of 1.2 s, which was this bug. They now demand the message and then the true reason, and three new ones
demand the signal within 5 s when the message is later still, also when the news or the watch is stalled on its way. Since the fetch, those three stall the link as well, or the message would be in time.
`#aHolderThatCannotBeLookedUpFetchesTheLastWords`, `#soDoesABystanderWhoseMessageWaitsBehindThem` and `FetchDuringAMoveTest` show the fetch. Without it the holder got `NO_CONNECTION`, and without the kept process's own wait a move lost the message.

**What failed on the way.** Nothing that was built.

**What is left.** The look-up fails for 3 to 4 s, and the fetch fails too. The receiver then gets `NO_CONNECTION`, and the message may follow.
- The link stalls during the fetch. Then no true answer is possible: the receiver's node cannot tell a stall from a cut, must signal by P2, and must not give the true reason ahead of a message.
  Dropping the message afterwards would make the signal true, but lose the message, so that was not done.
- The receiver is a kept process that gets no turn in those 2 s, and so cannot promise to stay.

**Cost.** Two more frames to each watching node for such a death, one every 250 ms for each signal that waits over 2 s, and the protocol has changed. Eight bytes for each link and each watched process across nodes. A receiver's signal can now take 4 s where it took 1 s.
A watching node that has the holder is asked for up to 5 s, not 1 s, but less often. Not measured.

**Review.** On three real nodes, 50,084 processes sent by a name that was not cached and ended, while the holder linked or monitored, and in half of the cases removed or renewed its watch within 3 ms. No message followed a signal or was lost, no signal was late,
none came after a `cancel`, and none was `NO_CONNECTION`. In 281 cases an `Exit` was handled after an `unlink`; we take it that it was in the mailbox by then, as OTP allows. New stories of `UnfoundHolderTest` remove or renew a watch, or end the stream, while its signal is held back, and
all passed. The two changed stories had demanded the bug, and their successors still demand the signal within 5 s. The pacing of lobbies brought the wrong reason back with no fault, which is [N30](N30-a-paced-backlog-turns-a-normal-end-into-no-connection.md).
What is left is shown by `noMessageFollowsTheNewsOfItsSendersEnd`, which is expected to fail.
