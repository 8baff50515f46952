# N124. Offers from every node at once overflow a mailbox

**Found by** `bin/verify faults --seed 84319 --nodes 5 --seconds 110 --mild`, once, on real nodes.

**How it showed.** A process with room for 48 messages died of `MAILBOX_OVERFLOW`, although it was only ever offered to. One thread on its own node offered without a pause, and four other nodes now and then.

**Cause.** The room below the high mark, 24, was shared among the *other* nodes, and rounded up. The senders of its own node take no credit and fill the mailbox to 25. With fresh credit on all others, that is 49.
The first guess was the mailbox of a successor, which was new that day. But the process had started, and the arithmetic is older.

**Fix.** A node's share of messages counts the receiver's own node too, and is rounded down, to one at least. The share of bytes was half the room already.

**Test.** `OffersFromEveryNodeTest`, which failed without the fix with 3, 5 and 9 nodes. The run on real nodes was not repeated.

**Cost.** Between two nodes, an offering node asks for credit twice as often: every 12,500 messages with the default mailbox. Not measured.
