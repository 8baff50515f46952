# N4. After a move, the messages that have waited overflow the successor's mailbox

**Found by** the search for bugs at `fd9fed19`, in names and kept processes.

**How it showed.** With a mailbox of 1,000, 2,010 of 4,000 messages were handled across a move. With the default mailbox and twelve sending nodes, 54,225 of 162,000.

**Cause.** Each node handed over all that had waited at once.

**Fix.** A lobby hands messages over by a `Ration`. Each node sends on trust only its share of a quarter of the mailbox, and after that its share of the room that the holder reports, without blocking a worker. The messages outwait their deadline while the holder goes on taking some. Monitors go ahead of them. If the holder is recalled meanwhile, what has not left within a second waits for its successor.

**Test.** `BacklogAfterAMoveTest`: a small mailbox, the default one, twelve nodes with a small one, a successor that needs 16 s for its backlog, and a finishing process that lets a backlog in.

**What failed on the way.** The credit of offers alone would not do, since it blocks its caller.

**Cost.** A large backlog takes more round trips; not measured.

**The same in the sender.** What was queued in its sender, behind a send by name, still left in one burst. After a lag of 2 s in the names, that killed a receiver which kept up with its sender.
Now such sends *overdraw* the mailbox (`Overdrafts`). Before they leave, their number and weight are announced, 64 at a time, and the limit is raised by that much. It falls with the backlog, and is back
within 10 s once the mailbox is below its high mark. So a receiver that is slower than its sender still dies, only later. What a lobby hands over after 30 s without room is announced too.
Pacing was not built for these sends: replies and exit signals stand in the same queue, and the receiver may be waiting for one of them.
An overdraft is bounded by 128 MiB or a quarter of the node's budget, and a larger burst still overflows the mailbox. It costs a small frame for each 64 sends that have waited over 10 ms.
`WaitingForRoomTest#whatHasWaitedInItsSenderDoesNotOverflowAMailbox`, `#norDoesWhatHasWaitedInManySenders` and `#afterSuchABurstTheMailboxHasItsOwnLimitAgain` were seen to fail without this.

**Review.** Six senders, threads and processes, on three real nodes sent a million messages through about 45 moves, with a small mailbox and the default one. None was lost or out of order; that run had the three fixes below. In the simulator the fix dropped messages without any fault ([N20](N20-a-holder-that-is-behind-loses-a-new-senders-messages.md), [N21](N21-a-move-drops-what-has-waited-for-room.md)) and made `send` throw ([N22](N22-a-backlog-never-drains-and-its-sender-is-refused.md)). Those are mended.
