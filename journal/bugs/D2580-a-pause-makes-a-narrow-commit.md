# D2580. A short pause makes a commit lie in too few zones

**Found by** a model's test of the store on real nodes.

**How it shows.** Two of five nodes pause for 1.5 s. Right after that, a zone and one more node lose their disks. 263 of the 306 posts from the pause are gone. The loss is put on record.

**Cause.** A seat counts as failed after half a second of silence. With two such seats, `QuorumRound` takes any three disks.

**Why it is open.** No fix has been tried. One is to take a narrow set only once the seats' streams have ended, and to widen such commits first.

**Test.** `OpenBugsTest#aPostFromAShortPauseOutlivesAZoneAndANode` is marked. It runs the case `open/narrow-commit` on real nodes.
