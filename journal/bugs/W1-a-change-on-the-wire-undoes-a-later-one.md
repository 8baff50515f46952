# W1. A join or leave that was `done` is undone by an earlier one that is still on the wire

**Found by** the search for bugs at `fd9fed19`, in the chat.

**How it showed.** A link stalled for 1.4 s with a phone's join on it. The join was answered `unconfirmed`, the laptop's leave was `done`, and then the join arrived and was saved. A leave whose connection had closed did the same to a join.

**Cause.** The user saved whatever arrived. Its writes keep their order, but two sessions' messages have none.

**Fix.** A session now *proposes* a change. The user asks it whether the change is still unanswered, and saves it only on a yes. That answer can be late too, so it counts only if no opposite change of the room
has been saved since the question; otherwise the user asks again (`Proposals`). This needs no clocks, and the user remembers only its open questions, each for at most 3 s.

**Test.** Both stories of `OvertakenChangeTest`.

**What failed on the way.** Two designs were dropped on paper. A count of changes for each room has to be kept for ever. Sparing the question for the session that made the last change is wrong:
its next proposal may have waited on the wire just behind its last answer.

**Cost.** One more round trip between a session and its user for each join and leave; not measured. A change whose connection closes before that round trip has no effect, which the protocol always allowed.
The messages between nodes have changed, and those of clients have not.

**Review.** By reading, no order of proposals, answers and a restart of the user lets an ended change undo a later one. An outside checker with five real nodes under faults met no breach of it.
