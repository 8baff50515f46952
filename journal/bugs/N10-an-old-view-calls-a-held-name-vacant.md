# N10. A node with an old view calls a held name vacant

**Found by** the search for bugs at `fd9fed19`, in names and kept processes.

**How it showed.** `bin/verify sim --scenario resources --seed 11900026`, at `c786b89c`: a node with view 2, among others with view 9, found no holder of a name that had one.

**Cause.** A grant to a node that denies holding the name counts as a vacancy. Unlike `Free`, that answer had no view, so it was counted also from a replica that had lost its seat.

**Fix.** `GrantedTo` carries the replica's view. It still leads to the holder, but counts as a vacancy only if that view is not newer than the asker's.

**Test.** `StaleLookUpTest#norIsItWithOne`.

**What failed on the way.** Nothing.

**Cost.** The protocol of names has changed: the answer has one more field.

**Review.** By reading, both orders of a grant and its denial leave out a replica with a newer view.
