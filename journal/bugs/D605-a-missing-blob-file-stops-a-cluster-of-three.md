# D605. A missing blob file stops a cluster of three

**Found by** a model's review of outside assumptions, at `3cbd999b`.

**How it showed.** One `.blob` file of a stopped node's `logs` was deleted. After a start of all three nodes, a topic was still unavailable 45 s later.

**Cause.** RocksDB opens without the file, and answers each read of it with an I/O error. That was taken for a failing disk, so the store was opened again without end.

**Fix.** Opening checks that every live blob file exists. Otherwise the store is damaged, and is set aside and fetched again.

**Test.** `DamagedFilesTest#soIsAFileOfValuesThatWasDeletedOrCut` failed before for the deleted blob file. An emptied one, and a deleted or emptied table, already counted as damage.

**Cost.** One look at each blob file when the store opens.
