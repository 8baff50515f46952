# T6. A topic overflowed its subscribers

**Found by** the search for bugs at `fd9fed19`, in topics.

**How it showed.** One message of 600 KB ended a subscriber with a limit of 1 MiB. So did two smaller ones, and the suspensions of 150 topics. One message each ended 35 of 160 busy subscribers through the node's budget.

**Cause.** A relay asked whether a mailbox was congested, and never whether the next message would fit. It weighed a message from another node twice, and sent suspensions and a page's first message unasked.

**Fix.** `MailboxFit` says whether a message fits now, later or never, by the mailbox's bounds and the node's budget. Relays also count the heavy messages that other relays are about to send. What fits later makes the subscriber lag, and a suspension is kept until it fits. What never fits is a gap. An entry lets go of its bytes once it is decoded, and weighs them once.

**Test.** `OverflowingASubscriberTest`, with more tests for a message that never fits and for a reader.

**What failed on the way.** An idle process is not held to the node's budget, or a few stuck ones would silence all others. A first version sent a reader its empty pages unasked, and those of 150 topics overflowed it after a heal. They wait for room too.

**Cost.** A few more reads for each delivery, and 8 bytes for each subscriber. Speed was not measured.

**Review.** By reading; nothing was found.
