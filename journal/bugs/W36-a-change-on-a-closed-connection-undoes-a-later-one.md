# W36. A join or leave on a connection that has closed undoes a later one

**Found by** a model review of the chat, on five real nodes. It is what the fix of [W1](W1-a-change-on-the-wire-undoes-a-later-one.md) left open.

**How it showed.** A node was paused for 1.2 s. A phone sent it a leave, and closed. The laptop's join on another node was then `done`. When the first node resumed, it saved the leave, for 22 of 120 users.

**Cause.** The user asks the session whether a change is still open. The session said yes until the gateway told it of the close, which lay unread in the kernel or waited behind other sockets.

**Fix.** The session says yes only after the gateway has read all that the kernel has from the client, and has found no close in it (`Client.isConnected`). That is done after the user's question, so a change that is made after the close has reached the node overtakes it, as in W1.

**Test.** Both cases of `UnreadCloseTest#aLeaveThatIsDoneAfterACloseStands` failed without the fix. With it, the review's story undid none of 120 joins.

**A close that is still on the network.** The client's own network may deliver a change late, and the close later still. Only the client can show that it has not closed, by the pong to a numbered ping (`Challenges`).
That is asked of it only if another connection has changed the same room since this one signed in or was last asked, or if the user has restarted, moved or been out of reach, and so cannot know (`Rivalries`). The pong shows that the close came after those changes.
`UnreadCloseTest#soDoesAJoinAfterACloseThatIsStillOnTheNetwork` was expected to fail, and now passes. `ChallengeTest` has a restart of the user, a late pong, and changes that need none.

**What failed on the way.** At first every change waited for a pong of its own. That test then passed.
But the ping waits behind the client's posts. A healthy client that was 80 KB behind, and read 20 KB a second, had its leave refused as `unavailable`, where it is `done` without that cure.
So a client could not leave the very room that keeps it behind, and one that answers no pings could join none. That needs no fault, and was judged worse than the bug.

**Cost.** One more read of the socket, and two changes of thread, for each join and leave; not measured. A change that is followed at once by a close now seldom takes effect, which the protocol always allowed.
A change that needs a pong takes a round trip to the client more. If the client is over 3 s behind, its changes are `unavailable` or `unconfirmed` until it has read its way to that one ping. One that answers no pings, against RFC 6455, must then connect anew. Two messages between nodes have one more field.
