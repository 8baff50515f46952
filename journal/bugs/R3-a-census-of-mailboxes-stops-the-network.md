# R3. When the mailbox budget is passed, the node falls silent

**Found by** the search for bugs at `fd9fed19`, in processes and supervisors.

## How it showed
With a budget of 2 GiB full of lists of small records, the network's thread stood still for over 7 s. The node lost its streams and its names.

## Cause
The sender that passed the budget, which may be the network's thread, walked all mail in one go, under a lock for which every other sender waited.

## Fix
A `Census` is now taken in slices of 1 MiB of what it finds. The sender that begins it takes 16. After that, whoever adds mail counts twelve times as much, so no flood outruns it,
and a task on a worker completes it if no more mail comes. One of Troupe's own threads waits at most 10 ms for its turn, and takes at most 16 slices for one letter.
Bounding the walk instead would have counted the rest in full, which is [R4](R4-a-burst-of-posts-ends-a-large-room.md).

## Test
`FullBudgetTest#messagesOfManySmallRecordsHarmNoBystander`, which needs a heap of over 5 GiB.

## What failed on the way
Nothing.

## What is left
Three steps are still not sliced: listing and sorting the mailboxes, walking one message, and ending the victims. They grow with the number of processes or with one message, and were not measured.

## Cost
Mail may grow by about an eighth of the budget during a census. A node within its budget reads one more field for each letter; speed was not measured.

**Review.** By reading only, and nothing was found.
