# D47. A folder whose pulse cannot be read passes for its earlier self

**Found by** reading the fix of [D40](D40-a-failed-read-lets-another-store-pass.md).

**How it showed.** Only in the simulator. All nodes crashed, and one folder got a new lineage, as it does when its store is found to be another. If that file then could not be read, the node took the folder for the one that its last start had left.

**Cause.** A failed read was taken for lineage 0, which nearly every folder has. A running node that has heard of the folder notices that its count has fallen, but after a restart of all nodes none has.

**Fix.** A failed read begins a new lineage.

**Test.** In `UnreadablePulseTest`, `aFolderWhosePulseCannotBeReadCountsAsAnotherDisk` failed without the fix, and its two controls passed.

**What failed on the way.** Nothing.

**Cost.** After a crash and one failed read of that file, a sound folder counts as another disk, and `status` warns until `down` is given the last start. That was so already if another node had heard of the folder.
If that befalls all homes of a shard, `status` also says that their folders were old, empty or damaged, and that writes may be lost. Five real nodes with emptied pulse files did so, and had lost nothing.
The warning stays. Had their stores been replaced before a start that crashed before it was admitted, only those files would say so, and the writes would be lost indeed.
