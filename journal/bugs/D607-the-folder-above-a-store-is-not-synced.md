# D607. The folder above a store is not synced

**Found by** a model's review of outside assumptions, at `3cbd999b`.

**How it showed.** By reading. After a power cut a new store could be missing, or one that was set aside be back.

**Cause.** `RocksStorage` made and renamed folders, and wrote the note of their identity, without syncing the folder above.

**Fix.** It syncs that each time, through `FolderSync`, which the small files and the upgrade share.

**Test.** `DamagedFilesTest#theFolderAboveIsSyncedWhenAStoreIsMadeOrSetAside` failed before. It watches the calls; no power was cut.

**Cost.** A few syncs when a store is made or set aside.
