# D2851. `status --wait` ends its wait, and then says that no backup may begin

**Found by** `BeforeBackupTest`, once, in the full suite on a busy machine. It was never released.

**How it showed.** The command stopped waiting and said `All is well`, but also that data was on its way home within the application.

**Cause.** By reading: the command compares how old the last finished check is with how long it has run itself. It did so again for the answer that it prints. If that question took longer to arrive than the one which had begun the check, the same check then seemed to be from before the command.

**Fix.** Once the wait has seen the writes settled, the last answer is not judged again.

**Test.** `SettledStatusTest` gives the command those two answers, and fails without the fix.

**Cost.** None.
