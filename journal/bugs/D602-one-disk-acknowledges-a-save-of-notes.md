# D602. One disk acknowledges a save of notes

**Found by** a model's test of saved state on real nodes, at `3cbd999b`.

**How it showed.** A node that ran alone, without `unsafe-single-copy`, acknowledged a save of `keepWithNotes`. One of `keepSaved` threw.

**Cause.** Notes skipped the check of the cluster's size, and their commit asked for one disk.

**Fix.** They have the same check, and need at least two disks, as posts do.

**Test.** `NotesStoriesTest#aNodeThatIsAloneRefusesToSaveThem` failed before.

**Cost.** Such a program needs three nodes, or `unsafe-single-copy`, as the manual said.
