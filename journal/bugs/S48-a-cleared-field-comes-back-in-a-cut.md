# S48. In a partition, a `set` after a `clear` brings back a field that the `clear` had seen

**Found by** a tester of [S22](S22-a-fence-erases-a-newer-versions-fields.md)'s fix, on seven real nodes of two versions.

**How it showed.** The new version stored `owner=bob`. A cut then separated its three nodes from the four old ones. On those, 0.3 s apart, the register was set, cleared and set again, each acknowledged. After the heal, 26 of 139 keys had the last title with `owner=bob`. Without the cut none of 150 had. No kept process took part.

**Cause.** A `set` copies unknown fields from the rows that any node shows it. While a home is away, a stand-in or the writer keeps a row, and need not hear of the `clear` that another node makes.
`CarriedValue` knows such a row as removed only by the removal's trace, which is erased about a second after the acknowledgement. And if traces name all the rows, it copies from them anyway.

**Still open.** No cure has been built yet.

**Test.** `HeirsTest.anOwnerThatAClearHasSeenStaysAway`, as a known bug.
