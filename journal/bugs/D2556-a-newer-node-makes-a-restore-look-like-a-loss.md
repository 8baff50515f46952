# D2556. A node that is newer than the backup makes a restore look like a loss

**Found by** a model's test of restores on real nodes, at `ae0fa7da`.

**How it showed.** The manual gives such a node an empty folder. `status` and `recover` then said `ACKNOWLEDGED WRITES MAY BE LOST`, although nothing was.

**Cause.** `LossSurvey` demanded a sound backup of every node that answered.

**Fix.** Each restored node tells the members of the view that it found on its disk. A backup is demanded of those, and of every start that was given up. Letting a node call itself new lost, since one whose backup is missing cannot tell that it is not.

**Test.** `RecoverTest#aNodeThatIsNewerThanTheBackupNeedsNone`, and `#aNodeThatTheBackupKnowsDoesNotPassForANewerOne` for the other side.
