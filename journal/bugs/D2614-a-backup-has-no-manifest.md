# D2614. A restore from the wrong or uneven copies is called sound

**Found by** a model's reading of the journal.

**How it shows.** A restore from an older backup than the operator meant, or from copies of different ages, reports no loss. Unread counts may then include posts that it has lost. A save whose only copy is on a disk that returns after its seat was given up never comes back (S223), and no tool reads a store that was set aside (S220).

**Cause.** A backup has no manifest (D1890), and nothing reads a folder offline.

**Why it is open.** No fix has been tried. One is a command that writes a manifest with the view and the time.

**Test.** None.
