# C7. After a field is widened or removed, old elements of a shared set can never be removed

**Found by** the search for bugs at `fd9fed19`, in the cluster and its codec.

**Fix.** This is [S11](S11-changed-records-as-elements-and-keys.md), found on a real node. That also says what is still open while two versions run.

**Test.** `ChangedElementsTest`.

**Review.** By reading, with S11. Nothing more was found.
