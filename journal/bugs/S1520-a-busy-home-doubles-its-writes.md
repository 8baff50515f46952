# S1520. Each write that a busy home keeps waiting goes to a stand-in too

**Found by** [the list of loops](../slowness-makes-no-work.md), where it was the one without a budget.

**Cause.** A home that kept answering, but a second late, was passed over for every write. It got each of them all the same, and later had to compare each shard with the stand-in.

**Fix.** Passing over a node that answers takes a hedge from a `HedgeBudget`, until the write has only the 2 s left that stand-ins need. A home that is silent is passed over as before, which adds one copy to three.

**Test.** `StallingHomesTest#aHomeThatAnswersLateAddsAboutATenthOfTheWritesAsCopies`. Of 2,000 writes, all went to a stand-in without the fix, and fewer than 250 do with it.

**Cost.** Beside such a home, most writes take as long as it does, up to about 2.3 s, where they took 1 s.
