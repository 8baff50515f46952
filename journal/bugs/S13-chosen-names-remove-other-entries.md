# S13. A process that joins two groups with chosen names removes other processes' entries

**Found by** the search for bugs at `fd9fed19`, in shared state.

**How it showed.** After one process had joined two groups whose names have the same FNV-1a, a living member of a third group was gone.

**Cause.** `Attendance` knew a process's entries by an unkeyed hash of their key, and took the dot of an entry in one shard for a dot in another.

**Fix.** Entries are matched by shard too, so a collision can touch only that process. And the hash is keyed with a number that is drawn at each start (`SecretHash`), so no names can be chosen to collide.

**Test.** `PresenceMixUpsTest#joiningTwoGroupsWithChosenNamesRemovesNobodyElseFromAThird`. Either change alone should pass it.

**What failed on the way.** Nothing.

**Cost.** A multiplication and a remainder for each character of a key. Not measured.

**Review.** By reading. The original test is as strict as it was, and nothing was found.
