# T18. A subscriber whose page stood in line was not told

**Found by** a model review of the first fixes of topics.

**How it showed.** 60 topics each published 550 KB and one more post to a node behind a slow link. After 10 s some subscribers there had neither the post nor `Suspended`.

**Cause.** Only a lost attachment or a slow copy suspended anybody. A page could wait at the owner, at the relay, or for one of a reader's eight open fetches, all without a limit.

**Fix.** While a relay has fetches it looks at them each second, and tells those for whom live work waits once it has found them there four times. A reader suspends the live topics that wait for their turn to fetch, once some have been waiting for 3 s. It notices that with its next page or news of a delay.

**Test.** `SlowPagesTest`, with plain subscribers and with one reader of all the topics.

**What failed on the way.** At first a live topic could still wait behind eight slow fetches of recovery, whose delay is not told. So live topics may now open up to eight more, which `ReaderStoriesTest#aLiveTopicFetchesBesideThoseThatAreStillCatchingUp` shows.

**Cost.** An overloaded subscriber sees `Suspended` and `Live` where it saw only a delay. A relay sets one alarm while it has fetches. Speed was not measured.
