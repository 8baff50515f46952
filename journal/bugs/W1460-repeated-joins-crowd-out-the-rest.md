# W1460. Repeated joins crowd out the rest

**Found by** a model's run on thirty machines. It was in no release.

**How it showed.** The preload stood still at 0.8 of 14.7 million memberships, with five of eight cores idle.

**Cause.** A clerk took up 2,400 users, whose lists took 10 s to write. Their senders waited 5 s, and then sent each join again.

**Fix.** Joins wait in a `JoinLine`, which lets in as many as are answered within 300 to 600 ms. One that has waited for half of its sender's patience is refused, before it has cost anything. Leaves and removals pass the line.

**Test.** `ClerkTest#aCrowdThatIsTooLargeForItsPatienceGetsInAtThePaceOfItsLists`. It was written with the fix, and not run without it.

**Cost.** A crowd's first waves are small.
