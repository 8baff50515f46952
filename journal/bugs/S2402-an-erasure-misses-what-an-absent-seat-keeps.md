# S2402. An erasure misses what an absent seat keeps

**Found by** the [model of who may delete](../who-may-delete.md). No real node has shown it.

**How it showed.** A post expired while one home was away. An erasure found nothing, and succeeded. The limit was raised, the home returned, and the post was back.

**Cause.** "Gone" was the word of the seats in reach, and no commit had it.

**Fix.** A scan or a withdrawal that passes over expired records asks all seats (`Doubts`). Unless every home has them below its floor and no spare has any, the holder first commits that floor as a cut, which seats of 0.1.0 obey too.

**Test.** `ExpiryStoriesTest#aWithdrawalThatFindsItsMessageGoneHoldsForASeatThatIsAway` and `#soDoesAScanThatFindsNothing` failed before, with a home away. With a spare away they passed.

**Cost.** Such a scan asks five more questions. While a seat is away, it starts each topic of that seat's shards that has newly expired messages, for one commit. If that topic's owner still runs 0.1.0, the scan fails, and an erasure waits for the upgrade.
