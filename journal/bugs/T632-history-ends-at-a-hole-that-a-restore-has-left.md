# T632. History ends at a hole that a restore has left

**Found by** a model's test of restores on real nodes, at `3cbd999b`.

**How it showed.** Five nodes were backed up one after another, under load. After the restore, paging gave none of the earlier messages in up to 25 of 40 topics.

**Cause.** A spare that is copied late has a head whose blocks the homes' older copies lack. Those may go, since they are newer than the backup. But `history` took an empty read for the start of the log, and numbered a page from its end even if that lay in the hole.

**Fix.** `Histories` looks below a page that is short, and finds the last message under a hole by bisection.

**Test.** `RestoredTopicTest#historyGoesOnBelowWhatTheCopiesOfTheHomesAreTooOldFor`.

**Cost.** The oldest page of a topic may take one more read.
