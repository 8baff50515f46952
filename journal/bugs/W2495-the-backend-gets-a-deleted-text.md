# W2495. The backend gets a text after its deletion's answer

**Found by** models' tests on real nodes, in four ways. A backend deleted an insult during its export, and then got it as a push. An owner that was paused in the middle of a batch woke and sent the rest, so an archive kept about 175 erased posts for good. Reading showed the same for `troupe export`.

**Cause.** A batch was read once, and then left in many requests of up to 20 s each. Nothing asked whether its topics had changed, or still belonged to the node.

**Fix.** An exporter gets the batch's `Originals`, and asks them just before each part leaves. They read a topic again if it has had a notice since, and leave out one whose lease is not valid. Such a topic is not marked as exported. The node itself asks before each call, so an exporter that sends at once needs no change.

A pause can still fall between that look and the request. So the manual's archive keeps what is gone, and lets the highest number win.

**Test.** `LateExportTest`, `ExportsOriginalsTest`, and `ArchiveRecipeTest`, which runs the manual's code. `verify/cases/run . storms/on-its-way` runs that code against real nodes.

**Cost.** A look at each topic for each part, and a read for one that has changed. A repeated export asks the disks for its heads before each part.

**What lost.** To fail the batch at a change would starve the push of a room whose posts are edited more often than its backend answers.
