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

**Limits.** By the code, a `set` that no home answers, or whose nodes have all missed the `clear`, still copies from what it sees. The spelling of a map's key was mended [later](L2617-remainders-of-earlier-fixes.md).

**Cost.** One more round of questions for a `set` of a record while the nodes disagree about its rows: in a cut, or while another write to that register is on its way. Speed was not measured. No format has changed.

**What stayed open.** The homes' side of a cut clears the register, and an old version on the other side then sets it. After the heal it has `owner=bob`. That `set` has not seen the `clear`, so the two count as concurrent.

**Tried again.** The writer's side has the same disks and messages whether or not the other side has cleared the register. So it must do the same in both, and it has four choices.

| The `set` | Result |
| --- | --- |
| Copies the field | The marked test fails. The outcome is that of a new version that reads the register on that side and writes it back |
| Drops the field | Without a `clear`, an old version erases an acknowledged field, which is S22 |
| Neither copies from the row nor replaces it, if no home answers | This was built, and the marked test passed. But without the `clear`, the overwritten value stayed beside the new one, which lacked the field. `HeirsTest#withoutTheClearThatSetKeepsTheOwner` shows that |
| Is refused if no home answers | This was built. `SparedValuesTest#theyAreKeptByASaveThatCannotReachTheOneBefore` and `withOneVersionAClearLeavesOneValue` then fail, as a side with three nodes must take writes. Nor would it help a side that has one home |

We concluded that no fix is possible at the write. Readers could drop the field later, if each copied field named the row that it came from, and each `clear` left a record until the horizon had passed it.
That brings back the lineages whose fixes caused S44 and this bug. It was not built.

**Second fix.** That conclusion was wrong: the refusal had only been too wide. A `set` is now refused only if it would really copy unknown fields, and a removal may be out of its reach (`Holders.mayHideARemoval`). A `clear` needs a home and three disks, so that is when no home answers, or a home and three nodes in all are away. Former homes and former members count too, since the three may have been removed meanwhile; the first form of the fix forgot them.

An old version therefore cannot write such a register in a cut of three, or after the loss of a zone until its nodes are back or given up. A rolling restart is not affected, nor is one version that declares its removed fields.

`HeirsTest#anOwnerThatAClearHasSeenStaysAwayThoughNoHomeAnswersTheNextSet` and both cases of `anOwnerThatWasClearedBeyondACutStaysAway` failed without it. Six tests had demanded such a write in a cut. They now demand its refusal, and reach their old state by a write of the new version, or after the heal with two nodes away.
