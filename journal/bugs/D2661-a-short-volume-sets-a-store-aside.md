# D2661. A short volume or a changed label sets a whole store aside

**Found by** a model's test of damaged disks on real nodes. It is most of what [D2030](D2030-a-changed-bit-sets-a-whole-store-aside.md) left.

**How it showed.** One volume lacked its last byte on each of three nodes. All three stores were set aside, all shards stopped until `recover`, and 128 of 600 posts were gone.

**Cause.** A volume that was shorter than its row said counted as damage of the store. So did a label that led the cleaner astray.

**Fix.** An opening looks through the table for the runs that end beyond such a file. It makes gaps of them, and only then gives the file its length back (`ShortVolumes`). So the gaps are known at once, and the node is not well until they are filled. A missing volume is one of no length. The cleaner uses the same search where labels fail it.

**Test.** `VolumesTest#whatAShortOrMissingVolumeLacksIsAGapFromTheOpeningOn` replaces the test that demanded damage of the store. See also `aVolumeWithAChangedLabelIsEmptiedAllTheSame`, and the case `short-volumes`.

**Cost.** Such an opening reads the rows of all runs, about a twentieth of the store, once for each stripe that is affected.

**What lost.** To pad the file and let reads find the damage is less code, but cold history would keep two copies while `status` was well.

**What is left.** Damage in the table or in a journal's page still sets the store aside, since it may have cost any promise or head. So do 256 changed runs in one stripe, as nothing scrubs the others.
