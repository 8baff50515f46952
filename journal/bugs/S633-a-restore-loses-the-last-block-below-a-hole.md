# S633. A restore loses the last block below a hole

**Found by** a model's reading of T632, and shown by its test.

**How it showed.** The last commit from before the backup was missing after the restore, though three folders had it.

**Cause.** A block is filed when the next one vouches for it. That one was in the hole, so the block stayed a stray, and the homes gave it up with the hole.

**Fix.** Before a home gives up a gap from before a restore or a loss, it asks all seats for their strays in it, and files them. Of rivals for one place it takes the one on most disks, and then the latest.

**Test.** `RestoredTopicTest#historyGoesOnBelowWhatTheCopiesOfTheHomesAreTooOldFor`.

**Cost.** A commit that was unconfirmed when its folder was copied may be in the restored log, even if it came to nothing afterwards.
