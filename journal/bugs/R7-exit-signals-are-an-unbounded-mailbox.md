# R7. Exit signals of links are an unbounded mailbox

## How it showed
Short-lived processes that linked to a stuck one, which trapped exits, ran a heap of 256 MiB out of memory while `mailboxBytes` stayed 0.

## Cause
A link's exit signal weighed nothing, and others can make links while the receiver takes no turn.

## Fix
Such a signal counts 176 bytes and its reason against the node's budget (`UnreadExits`), but not against the mailbox's limit, which the death of one node could pass at once.
The exits of a process's own local children stay free. It has started each in a turn of its own, and charging them would make a large supervisor the first victim of a full budget.

## Test
`UncountedMailTest#exitsOfProcessesThatHadLinkedToTheReceiver`, and three tests of `BudgetedMailTest`, of which the one about children is a control.

## What failed on the way
Nothing.

## What is left
These bytes show in the node's `mailbox_bytes`, but not in `top`, and give no warning before the receiver ends.

## Cost
A trapped exit that has to wait costs two updates of a map, and every death two look-ups. Speed was not measured. A process that is behind with very many exits, also of its children on other nodes, can now die of `MAILBOX_OVERFLOW`.
