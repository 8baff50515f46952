# S7. A large removal makes a message of over 72 MiB, and the node that sends it dies

**Found by** the search for bugs at `fd9fed19`, in shared state.

**How it showed.** A home died when 80,000 processes under one subscribed key of 1,000 bytes ended. So did a writer that cleared 4,100 counters with keys of 10 KB.

**Cause.** A feed sent all of a turn's changes in one update, a removal of presence had any number of dots, and a part of a removal was bounded only in rows.

**Fix.** A change of over 8 MB ends the feed, and its follower loads the rows anew in slices, so it still sees the change all at once. The entries of dead processes are removed 4,096 at a time. A part of a removal also ends once it has observed 512 KB.

**Test.** Both tests of `LargeRemovalsTest`.

**What failed on the way.** Nothing.

**Cost.** Such removals take more round trips. Not measured.

**Review.** By reading. The original test is as strict as it was, and nothing was found.
