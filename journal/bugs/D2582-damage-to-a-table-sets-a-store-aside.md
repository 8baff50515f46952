# D2582. Damage to the table or the journal sets a whole store aside

**Found by** a model's reading of the store.

**How it showed.** If three nodes of a shard each had damage in the logs' table or in a page of the journal, or 256 changed runs in a stripe, all three stores were set aside. Posts were then lost although each had a sound copy. Nothing scrubs, so old damage shows only when a repair reads everything.

**Cause.** Such damage counted for the whole store, and the new one began empty. A short volume did too, until D2661.

**Fix.** The new store first takes over all that is sound in the old one: each head, each block whose checksum holds, and each whole page of the journal (`Rescue`). It is then treated as before, like an old disk: its seats merge before they vote, and fetch their gaps. If three of a group were damaged, the view still records a loss for an operator to accept, since nobody knows what the damaged bytes were. Topics then begin a new epoch, with their history.

Each of the table's files is read by itself, around its damaged blocks, so a damaged manifest or write-ahead log hides nothing either. A file alone does not show what a later one has deleted, so the database as a whole decides on each key where it can.

**Test.** `RescueTest` damages each kind of file. `ChangedBitsStoriesTest#aChangedPageInEachJournalLosesNoEarlierPost` and `lostRowsInEachTableLoseNoPost` failed without the fix, and so did the case `three-damaged-stores`. Half of the simulator's damaged disks now lose only a few rows and pages.

**Cost.** The node stores nothing until it has copied its store once, where it voted after a merge and fetched the rest meanwhile. That needs as much room as fetching did, and without room it takes only the heads. A sound store pays one listing of its folder at each opening.

**What damage still costs.** A block of the table has the rows of a few dozen logs. A log whose head is among them is lost on that disk, since nothing says which history its runs are of. A table file whose last few hundred bytes are gone cannot be read at all. Either loses a post only if all of its disks are hit in that same log, and that is on record.

**What lost.** To mend the store in place would need no copy. But every row that is derived from others would have to be made anew: the indexes, the volumes' counts, and the wipes, of which a stale one destroys sound bytes. A copy gets those right by the usual code, and leaves the damaged folder as it was. To read through the database alone stops at the first damaged block of any file, for all files.
