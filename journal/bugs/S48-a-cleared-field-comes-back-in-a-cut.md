# S48. In a partition, a `set` after a `clear` brings back a field that the `clear` had seen

**Found by** a model review of [S22](S22-a-fence-erases-a-newer-versions-fields.md)'s fix, on seven real nodes of two versions.

**How it showed.** The new version stored `owner=bob`. A cut then separated its three nodes from the four old ones. On those, 0.3 s apart, the register was set, cleared and set again, each acknowledged. After the heal, 26 of 139 keys had the last title with `owner=bob`. Without the cut none of 150 had. No kept process took part.
In the same way such a `set` inherited the legacies of a cleared row, and so took in a kept process's late field: in 111 of 201 keys.

**Cause.** A `set` copies unknown fields from the rows that any node shows it. While a home is away, a stand-in or the writer keeps a row, and need not hear of the `clear` that another node makes.
`CarriedValue` knew such a row as removed only by the removal's trace, which is erased about a second after the acknowledgement. And if traces named all the rows, it copied from them anyway.

**Fix.** If one node shows a row that a home lacks, a `set` of a record observes once more, and asks which of those rows are removed. It takes neither fields nor legacies from a row that any node has removed.
If that row was replaced by one that the `set` does not see, the two are concurrent, as they would be had no node lagged. Rows that only a trace names still count if there is no other, since a trace may travel ahead of the row that replaces them.

**Test.** `HeirsTest.anOwnerThatAClearHasSeenStaysAway` and `aSetAfterAClearInheritsNothing` were seen to fail without it. On real nodes the field came back in 0 of 139 keys, and the late one in 0 of 196.

**What failed on the way.** To inherit nothing when traces name every row left 8 of 123 keys wrong with 0.3 s between `clear` and `set`, and 33 of 74 with 6 s.

**Limits.** By the code, a `set` that no home answers, or whose nodes have all missed the `clear`, still copies from what it sees. The spelling of a map's key is still chosen by the traces alone.

**Cost.** One more round of questions for a `set` of a record while the nodes disagree about its rows: in a cut, or while another write to that register is on its way. Speed was not measured. No format has changed.

**Still open.** `HeirsTest#anOwnerThatAClearHasSeenStaysAwayThoughNoHomeAnswersTheNextSet` is marked. The homes' side of a cut clears the register, and an old version on the other side then sets it. After the heal it has `owner=bob`. That `set` has not seen the `clear`, so the two count as concurrent.

**Tried again.** The writer's side has the same disks and messages whether or not the other side has cleared the register. So it must do the same in both, and it has four choices.

| The `set` | Result |
| --- | --- |
| Copies the field | The marked test fails. The outcome is that of a new version that reads the register on that side and writes it back |
| Drops the field | Without a `clear`, an old version erases an acknowledged field, which is S22 |
| Neither copies from the row nor replaces it, if no home answers | This was built, and the marked test passed. But without the `clear`, the overwritten value stayed beside the new one, which lacked the field. `HeirsTest#withoutTheClearThatSetKeepsTheOwner` shows that |
| Is refused if no home answers | This was built. `SparedValuesTest#theyAreKeptByASaveThatCannotReachTheOneBefore` and `withOneVersionAClearLeavesOneValue` then fail, as a side with three nodes must take writes. Nor would it help a side that has one home |

So no fix is possible at the write. Readers could drop the field later, if each copied field named the row that it came from, and each `clear` left a record until the horizon had passed it.
That brings back the lineages whose fixes caused S44 and this bug. It was not built.
