# T39. A subscription that races the release of an unused topic gets a gap

**Found by** reading. It was not seen on real nodes.

**How it would show.** Somebody subscribes just as a topic that has long been unused is given up. It is told `Live`, and at once a `Gap` to a new epoch, with no fault and nothing lost.

**Cause.** The thread of the names asked the topic whether it was in use, and sealed it in a second step. Another thread could attach a relay in between, and send it the head of the epoch that was about to end.

**Fix.** A topic that answers no seals itself under the same lock. A relay that comes later is told to look for the owner again, and its subscribers begin in the next epoch. Both places that ask release the name at once, and `Resource.needsName` now says so.

**Test.** `OwnedTopicTest#aTopicThatHasGivenUpItsNameTakesNoMoreRelays` failed without the fix. It stands in for the two threads.

**What failed on the way.** Nothing.

**Cost.** None known.
