# S64. A failed upgrade locks the old build out

**Found by** a check of `54a85b3e` from outside.

**How it showed.** A node that was upgraded alone was turned away, and could not go back. A folder of `682275ac` was refused by both builds.

**Cause.** A folder got the new format's number before anything else had worked.

**Fix.** It gets that number just before its first new view is saved, and its store stays closed until then. See [upgrading a folder](../upgrading-a-folder.md).

**Test.** `FolderUpgradeTest`.
