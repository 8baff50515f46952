# D2582. Small damage sets a whole store aside

**Found by** a model's test of the store on real nodes.

**How it shows.** One volume lacks its last byte on each of three nodes. All three stores are set aside, and 128 of 600 posts are gone, although the folders still have most of them.

**Cause.** `Volume` takes a short file for a damaged store. So is any damage to the table or the journal.

**Why it is open.** No fix has been tried. One is to discard only the runs that are damaged.

**Test.** `OpenBugsTest#aMissingByteOnThreeDisksCostsNoSoundPost` is marked. It runs the case `open/short-volumes` on real nodes.
