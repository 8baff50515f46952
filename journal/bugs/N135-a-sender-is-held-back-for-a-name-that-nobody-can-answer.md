# N135. A sender is held back for ever where no node could answer

**Found by** the whole suite, in which two tests of `node` hung, before [the outbox](../the-outbox.md) was released. They had not been run to their end before it was merged.

**How it showed.** A thread sent to a kind that no node hosts, or published on a node that had not joined its cluster. It was held back until each 256 KiB had expired, and so never came to the bound at which it is told.

**Cause.** Only a cut or a lost holder counted as out of reach.

**Fix.** So do the lack of a view and of a host. Such entries wait as before, but count only against the bounds of their name or group.

**Test.** `WaitingForAHolderTest#pastTheBoundsEverySenderIsTold` and `HeavyBacklogsTest#aGroupWhoseMembersAreNotKnownTakesNoMoreThanAMailboxWould`, both unchanged.
