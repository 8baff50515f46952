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
  ten thousand slow receivers that each keep a different one alive, and only that error can exhaust the heap.
- **`offer` polls** (0.1 ms, doubling to 20 ms). A list of waiters would cost every process a field and would not work
  across nodes.

These were reasoned, not raced against each other. `OverloadTest` runs the four floods on a 512 MiB heap.
