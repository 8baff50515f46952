# D24. The guide does not say that a volume which is attached anew after a crash counts as another disk

**Found by** an attempt to break the fix of [C12](C12-confirm-clears-a-start-that-has-not-handed-over.md), on real nodes.

**How it showed.** Three nodes were killed, and their volumes were attached to the same machine under other device numbers. Their old starts stayed listed as not handed over, and no agreed read was `byAllHomes`.
`status` said to start them on their disks, where they were. A full restore from backups that were taken one stopped node after another ended likewise. No answer was wrong, and nothing was lost.

**Cause.** Within one boot, the device number is all that tells a volume from a block-by-block snapshot of it. In one history the volume is attached anew. In the other a snapshot is attached beside it, which lacks the last writes. The node sees the same in both.

**Fix.** The listing stays, since to take a snapshot for the disk gave the wrong answer of C12. The warning in `status` and the guide now say when it happens, what it costs, and how to end it.

**Test.** None. Only words have changed.

**Cost.** After such a crash the operator must give the old starts up with `down`. An orderly stop needs nothing.
