# C4. The successor of a moved process overtakes its last messages by name

**Found by** the search for bugs at `fd9fed19`, in the cluster and its codec.

**How it showed.** A user sent "leave" to a room and was moved, and its successor sent "join". With a stall of 1 s on the old node's link, the room got "join" first, and nobody got a signal.

**Cause.** `LastSends` waited until the messages had left their lobbies. Nothing waited for them to arrive, and a send to a cached holder was not waited for at all.

**Fix.** A kept process has a `Trail`: one word, with a bit for each node that it has sent to by name. At its death each of those is asked (`AskArrived`), on the channel of the messages, and answers once none of that process's messages is
held any more. The name is released only after the answers, or the end of those streams. A restart in place does not wait, since it sends behind them on the same streams. A message that is not decoded within 30 s is dropped, and its loss signalled, so it cannot follow the successor's.

**Test.** `SuccessorsOrderTest`, and two stories in `SlowMessagesTest`.

**What failed on the way.** Nothing that was built. Asking all peers was rejected, since any silent node would delay every move.

**What is left.** If the old node's stream ends, the wait ends with it, though the other end may deliver what it has for a little longer. And a node that is lost waits for nothing. In both cases the links and monitors across that stream fire.

**Cost.** A move, stop or passivation of a process that has sent by name to other nodes takes one more round trip, and up to 3 s if one of them has just gone silent. Nodes can share a bit, so that may be a node that it never wrote to.
Eight bytes for each kept process, a look at the sender's attachments in each send by name to another node, and two new frames. Not measured.

**Review.** By reading, and by fresh seeds of `node`, nothing was found. What is left breaks no order between two processes, since a successor is another process.
