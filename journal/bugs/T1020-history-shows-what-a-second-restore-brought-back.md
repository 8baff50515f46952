# T1020. History shows messages from before a join, once a second restore has brought them back

**Found by** a model's reading for [T897](T897-a-limit-from-a-lost-epoch-withholds-a-replay.md), and shown in the simulator.

**How it showed.** A topic had `b` and `c`. Too old a backup was restored, a reader joined, and then the right backup was restored. `history` with that reader's `joinedAt` gave `c`, which was published before the join. A subscription rightly withheld it.

**Cause.** `Histories` compared the limit's offset with those of the ended epochs, although the log did not know the limit's epoch. With `FROM_ONE`, such offsets have nothing to do with each other.

**Fix.** With `FROM_ONE`, a limit from an unknown epoch withholds all ended epochs, as it does from a subscriber. With `FROM_TIME_OF_DAY`, which the chat uses, offsets rise across epochs and are still compared.

**Test.** `RestoredTopicTest#suchALimitWithholdsWhatWasPublishedBeforeItAndRestoredAfterIt` failed without the fix.

**Cost.** If such a limit is in truth older than an ended epoch, history now leaves out all of that epoch. Before, it left out as many messages as the limit's offset. That belongs to T897.
