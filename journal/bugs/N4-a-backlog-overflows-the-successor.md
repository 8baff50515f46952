# N4. After a move, the messages that have waited overflow the successor's mailbox

**How it showed.** With a mailbox of 1,000, 2,010 of 4,000 messages were handled across a move. With the default mailbox and twelve sending nodes, 54,225 of 162,000.

**Cause.** Each node handed over all that had waited at once.

**Fix.** A lobby hands messages over by a `Ration`. Each node sends on trust only its share of a quarter of the mailbox, and after that its share of the room that the holder reports, without blocking a worker. The messages outwait their deadline while the holder goes on taking some. Monitors go ahead of them. If the holder is recalled meanwhile, what has not left within a second waits for its successor.

**Test.** `BacklogAfterAMoveTest`: a small mailbox, the default one, twelve nodes with a small one, a successor that needs 16 s for its backlog, and a finishing process that lets a backlog in.

**What failed on the way.** The credit of offers alone would not do: it grants every node the whole room, and it blocks its caller.

**Cost.** A large backlog takes more round trips; not measured. If a holder has no room for 10 s (5 s for a registered name), the messages whose time is up are dropped, and their senders are told. What was queued in its sender, behind a send by name, still leaves in one burst.
