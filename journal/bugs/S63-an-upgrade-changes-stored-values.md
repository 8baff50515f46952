# S63. An upgrade from `fd9fed19` changes stored values

**Found by** a check of `54a85b3e` from outside.

**How it showed.** A null `Integer` read as 0, a set of three records read as two, and a subscription under a key with an `int` failed.

**Cause.** `3be63e8f` changed the default of a box and the kind of a whole number, within format 3, and nothing converted old rows.

**Fix.** Such a store is converted, and one whose encoding does not show is refused. See [upgrading a folder](../upgrading-a-folder.md).

**Test.** `OldFoldersTest` and `FolderUpgradeTest`, on folders that eight earlier commits wrote.

**Checked again from outside**, on real nodes. None of 26 answers changed in an upgrade from `682275ac`, `fd9fed19` (stopped or killed) or `54a85b3e`. A single upgraded node was turned away, and went back to either of the last two.
No remove of 351 was lost, of which 14 came over a slow link (S60). A counter did not wrap (S61), and 11 cases of tokens, moved classes, edited files and bad settings passed.
