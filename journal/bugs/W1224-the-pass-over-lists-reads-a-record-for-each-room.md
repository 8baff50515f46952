# W1224. The pass over the lists of members reads a user's whole record for each of its rooms

**Found by** a model's upgrade of four real nodes on two cores, with one user in 1,000 rooms of the longest names.

**How it showed.** After the conversion, lists of members stayed incomplete for 90 s, while the first node used most of a core. Adding a member took 1 to 4 s, and in one of two runs got 504.

**Cause.** `Backfill` checks each listed member against its record, and read that anew each time: 1,000 reads of about 300 KB.

**Fix.** It keeps the rooms of up to 64 users with 100 rooms or more, for one page of lists.

**Test.** None in the suite. In the same upgrade the lists were complete within 12 s.

**Cost.** Further such users on one page are still read once for each room.
