# N37. One offer each to many busy processes fills their node

**Not fixed.** A cure was built, and undone.

**Found by** a tester of the fix of [N33](N33-offers-to-many-processes-fill-a-node.md), on real nodes with no fault.

**How it showed.** 3,000 processes were each in a long handler, with an empty mailbox. One thread offered each one message of 128 KB. 375 MiB were accepted against a budget of 256, and 1,030 processes died of `MAILBOX_OVERFLOW`, whether they were local or remote.

**Cause.** Past half the budget, only mailboxes over 1 KiB refused offers, so that idle processes stay in reach. An empty one took an offer of any weight, however full its node was.

An offer to a name whose holder is not cached is also accepted before anything is known of that node, and is then delivered like a send.

**What failed.** Past three quarters of the budget, every offer of 1 KiB or more was refused, and each answer about room said so. Nobody died in the tester's runs any more, but pipelines deadlocked
([N40](N40-refusing-offers-to-idle-processes-is-a-deadlock.md)). That took far less load than this bug does, and gave no signal, so we undid it.

**Left to try.** Refuse only for receivers that are inside a handler, and go by a census and not by the estimate. For names, keep the message in its lobby while the holder's node is nearly full.

**Test.** `OffersDoNotOverflowTest#ifEachOfManyBusyProcessesGetsOne`, local and remote, and `#norIfItIsOfferedToANameThatIsNotCached`. They are expected to fail.

**Cost.** None, since nothing has changed.
