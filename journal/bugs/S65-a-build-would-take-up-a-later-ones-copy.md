# S65. A build would take up the unfinished copy of a later one

**Found by** a separate model review, by reading. No build that writes a later format exists yet.

**Cause.** A start finishes the swap of any converted store that it finds in a folder of its own format. A later build that was killed before its commit would leave such a copy, half written.
A second conversion would also have found the first one's old store in its way.

**Fix.** The folders of a conversion are named by the format that it leads to.

**Test.** `FolderUpgradeTest#theUnfinishedCopyOfALaterBuildIsLeftAlone`.
