# S2404. A third disk that is a little slower is given up after one burst

**Found by** `LargePostsStoriesTest`, when a longer message shifted its random choices. With the code before that, it failed for five seeds of eight.

**How it showed.** In the simulator, the third disk of three ended 11 to 21% behind, where [at most 7%](../merging-once.md) had been recorded. Nothing is lost by that.

**Cause.** While the quorum is behind, a commit waits for a third seat that is less than four times as far behind. One burst put it beyond that, and then nothing held the load to its pace.

**Fix.** A seat that is less than a second behind is waited for too. Half a second was too little.

**Test.** That test, unchanged. Four of five seeds that had failed now pass, and one still ends 13% behind, so the wait is more reliable but not sure.

**Cost.** In groups of three, commits wait for a slow third disk more often while the other two are 50 ms behind. It was not measured on real nodes.
