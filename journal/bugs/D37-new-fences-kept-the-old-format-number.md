# D37. New fences and frames kept the old numbers of the wire and the folder

**Found by** a separate model review, by reading their entries in the changelog. It was not shown on real nodes.

**How it showed.** The fixes of S22 and S25 made fences and stamps longer, in a way that earlier builds misread. Such a build would still have taken their folders and streams, as in [D16](D16-two-versions-take-each-others-bytes.md).

**Cause.** Nothing makes whoever changes an encoding raise these numbers. That is still so.

**Fix.** The wire has version 3, and a folder format 5. A folder in format 3 or 4 is taken, and marked before anything is stored in it. A flag tells the longer rows from the old ones.

**Test.** `HostilePeerTest#theSecondVersionIsTurnedAway` and `NodeTest#soIsAFolderFromBeforeFencesKnewTheirVersion` failed without the fix.

**What is left.** A model review found that folders from four commits with format 4 are read rightly. Seven commits from `33adb902` on wrote a `Lineage` that lacks a byte. Their folders stopped the node until [L2617](L2617-remainders-of-earlier-fixes.md).

**Cost.** No rolling upgrade from earlier builds, and no way back on the same folders.
