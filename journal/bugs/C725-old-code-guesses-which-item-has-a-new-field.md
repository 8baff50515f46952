# C725. Old code guesses which item has a new field

**Found by** a model's test of applications' types on three real nodes, at `3cbd999b`.

**How it showed.** Two items differed only in a field that the old version lacked. Its save of something else dropped one from a set. In a list, removing the first gave its field to the second.

**Cause.** `UnknownParts` gave a place to the first stored item that looked the same.

**Fix.** Items that read as one are taken together. A set keeps them all. A list that has changed keeps them only if they are equal and as many as before. Any other write is refused. `Vocabulary`, which merges the late rows of format 6 and cannot refuse, keeps all such elements of a set and moves no field among such items of a list whose number has changed.

**Test.** `TwinItemsTest`, of which two tests fail at `3cbd999b`, as does `VocabularyTest.itemsThatLookTheSameAreNotMatchedByChance`.

**Cost.** During a deploy, old code is refused more often.
