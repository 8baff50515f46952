# R7. Exit signals of links are an unbounded mailbox

**Found by** the search for bugs at `fd9fed19`, in processes and supervisors.

## How it showed
Short-lived processes that linked to a stuck one, which trapped exits, ran a heap of 256 MiB out of memory while `mailboxBytes` stayed 0.

## Cause
A link's exit signal weighed nothing, and others can make links while the receiver takes no turn.

## Fix
Such a signal counts 176 bytes and its reason against the node's budget (`UnreadExits`), but not against the mailbox's limit, which the death of one node could pass at once.
The exits of a process's own children stay free, and so do those of remote processes that it has linked to itself (`AnyPid.ownLinkBroken`). It has spent a turn of its own on each, and charging them would make a large supervisor the first victim of a full budget.

## Test
`UncountedMailTest#exitsOfProcessesThatHadLinkedToTheReceiver`, four tests of `BudgetedMailTest`, of which the first about children is a control, and `RemoteExitsTest`.

## What failed on the way
The first fix charged a supervisor for some of its children: see the review.

## What is left
These bytes show in the node's `mailbox_bytes`, but not in `top`, and give no warning before the receiver ends.

## Cost
A trapped exit that has to wait costs two updates of a map, and every death two look-ups. Speed was not measured. A process that is behind with very many exits of links that others have made, or of local processes that are not its children, can now die of `MAILBOX_OVERFLOW`.

**Review.** The fix charged a supervisor for two kinds of its own children, and both die in crowds when a node is lost (F1). One is children on other nodes. The other is local children that die with sends still waiting:
their signals leave after they have forgotten their parent. With a budget of 1 MiB, the parent of 20,000 of those never got their exits. Both kinds are now free, and the new tests were seen to fail before.
