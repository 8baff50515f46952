# S30. Each remove, `set` and read of an entry under a record reads the whole collection

**Found by** a reader of the fix of [S11](S11-changed-records-as-elements-and-keys.md), and measured on real nodes.

**How it showed.** With one version and no fault, a remove from a set of records took time in proportion to the set. No outcome was late or refused at these sizes, but a node made only 2.4 awaited removes a second from a million elements.
The median of up to 100 awaited removes, on three nodes that shared four cores, from one run each:

| Elements | Before | After | The first call, after |
| --- | --- | --- | --- |
| 100 | 7 ms | 10 ms | 30 ms |
| 10,000 | 12 ms | 7 ms | 46 ms |
| 100,000 | 63 ms | 6 ms | 191 ms |
| 1,000,000 | 411 ms | 4 ms | 731 ms |

A remove of a text took 10 ms in the first run and 6 ms in the second, so smaller differences mean nothing.

**Cause.** The other version may write at any time, so each call searched the collection afresh for other spellings.

**Fix.** A node reads a large collection through once, and keeps the dots of the shard that it has thereby covered (`SpellingIndex`). Each later search asks the homes only for the rows of other dots (`Searches`, `Coverage`).
So the answer is as fresh as before. A dot whose removal still has a trace does not stay covered, since that removal could be lost with one disk. If the shard has grown by more than the collection holds, the collection is read again.

**Test.** `SpellingsTest#aLargeCollectionIsReadThroughOnceAndNotForEachCall`, which was seen to fail without the fix. `anotherSpellingIsFoundAmongManyNewRows` and the tests of S11 check that nothing is missed. The rule about traces has no test.

**What failed on the way.** Nothing that was built. A record of the versions that have written to a collection would not show a changed constructor, and could never be removed.

**Cost.** Protocol: two more purposes of a query, and one more field in an answer. The indexes take up to about 64 MiB on a node. Each node's first call still reads the collection through, and writes wait for that within their 5 s.
So does each call while the collection has a type that is not registered here, or more than some 200,000 elements of another version. An index that lists any is read afresh every ten minutes.
