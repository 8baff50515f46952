# S640. A crowd of readers of large messages ends streams

**Found by** a model's test on real nodes, at `3cbd999b`.

**How it showed.** 240 callers asked for a history with a message of 15 MB. Streams between healthy nodes ended, and unrelated calls failed.

**Cause.** A seat looked at its stream's backlog when a question came. All questions came before the first answer left.

**Fix.** It looks again before each answer. What has been read and waits for a worker counts against a `ReadBudget`, which is a quarter of the mailboxes' budget.

**Test.** `LargeReadsTest#aCrowdThatReadsFromOtherNodesDisksEndsNoStream` and `ReadBudgetTest`.

**Cost.** A refused answer was read from the disk in vain.
