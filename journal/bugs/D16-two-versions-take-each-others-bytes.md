# D16. Two versions of Troupe take each other's folders and streams, and misread them

**Found by** a model review of the operator's tools, on real nodes.

**How it showed.** An earlier build started on folders that a later one had written. A set's `contains` was false, a counter read 0, and a remove was acknowledged and removed nothing. In a rolling upgrade the handshake passed, and the new node was never admitted and did not say why.

**Cause.** The encoding of records had changed, and neither the wire's version nor the folder's format was raised.

**Fix.** The wire has version 2, and a folder format 4. A folder in format 3 is taken, and marked before anything is stored in it.

**Test.** `HostilePeerTest.theFirstVersionIsTurnedAway` and `NodeTest.aFolderInTheFormerFormatIsTakenAndMarkedSoThatItsVersionRefusesIt` failed without the fix. The other tests of `HostilePeerTest` now greet with the current version, where they said 1.

**What failed on the way.** Nothing.

**The guard.** Three later builds shared wire version 7 and could not all talk. `EncodingsTest` therefore compares the build with `verify/encodings.txt`, which has both numbers, the fields of each record that the codec may meet, and a hash of each class that lays out bytes itself.
It finds those in the class files, so no list can miss a new protocol. `bin/record-encodings` refuses to record a change under the same numbers, unless it is told `--same-versions`.
Sample bytes for each encoder would raise fewer false alarms, but cover only what someone has thought of. The guard does not see a change in a reader alone, or in what the same bytes mean.

**Cost.** No rolling upgrade from those builds, and no way back on the same folders.
