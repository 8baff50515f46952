# S63. An upgrade from `fd9fed19` changes stored values

**Found by** a check of `54a85b3e` from outside.

**How it showed.** A null `Integer` read as 0, a set of three records read as two, and a subscription under a key with an `int` failed.

**Cause.** `3be63e8f` changed the default of a box and the kind of a whole number, within format 3, and nothing converted old rows.

**Fix.** Such a store is converted, and one whose encoding does not show is refused. See [upgrading a folder](../upgrading-a-folder.md).

**Test.** `OldFoldersTest` and `FolderUpgradeTest`, on folders that eight earlier commits wrote.
