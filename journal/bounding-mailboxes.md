# Bounding mailboxes

**Problem.** A node must outlive any flood, and no message may vanish without a signal. A bound for each mailbox is not
enough: 10,000 mailboxes just under theirs fill any heap.

- **The receiver dies, not the message.** Dropping would break P1, and blocking every sender lets one slow session stall a
  room. Senders that would rather wait or be refused say so with `offer`.
- **The sender enforces the budget.** A background sweeper can be outrun: one thread allocates a 512 MiB heap in well under
  a second. The sender that crosses the budget walks the process table and ends the largest mailboxes until a quarter is
  free, so the walk stays rare.
- **The shared counter moves in kibibytes.** One counter touched by every send would be the only cache line that all cores
  fight over. A mailbox reports only when its size crosses a kibibyte, which a chat post in an empty mailbox never does.
  The price: up to 1 KiB a process goes uncounted. So do up to 128 letters of 16 KiB that a worker has handed to idle processes.
- **A shared message counts in every mailbox that holds it.** That overstates a fan-out. Counting it once would understate
  ten thousand slow receivers that each keep a different one alive, and only that error can exhaust the heap. This was a mistake: see below.
- **`offer` polls** (0.1 ms, doubling to 20 ms). A list of waiters would cost every process a field and would not work
  across nodes.

These were reasoned, not raced against each other. `OverloadTest` runs the four floods on a 512 MiB heap.

## One broadcast ended a node
We had thought an estimate that is too high harmless. But one message of 8 KB to 250,000 idle processes counted as 2 GB. About 20,000 handled it, the budget ended
others that held that one message, and their supervisor took the node down. Our tests had empty handlers, which drained their mailboxes while the budget walked the table.

| | |
| --- | --- |
| Divide a fan-out's weight among its receivers | The last slow receiver keeps all of it alive and pays for a sliver. A loop of plain sends shares bytes too |
| Count references to each message | Every send and every receipt would write to a shared counter |
| **Keep the cheap estimate, and measure before ending anybody** | Past the limit a `Census` walks the mailboxes and counts each shared part once. Calm pays nothing |

Only the last was built. If the mail really is too much, the receivers that are behind are ended; if it merely waits for their turns, its senders are held back.
Now all 250,000 handle that message. `SharedMessagesTest` also has the opposite case, of many receivers that hold different messages.
