# N30. A backlog that is paced turns a normal end into `NO_CONNECTION`

**How it showed.** A job sent 900 rows to a name that was not cached, and ended. The holder had a mailbox of 1,000, took 20 ms for each row, and watched the job. With no fault, its monitor gave `NO_CONNECTION` and rows followed it.
If it was linked to the job it died.

**Cause.** Two fixes met. Since that of N4, a lobby lets messages in only as far as the high mark. Since that of [N2](N2-a-normal-end-is-reported-as-no-connection.md), a receiver whose messages have not come after 4 s is told that it has missed them.

**Fix.** `LastWords` lets a signal wait on while its watcher is busy and over a quarter full, and looks again every 100 ms. Had the name been cached, the signal would have stood behind the same messages in the mailbox.
This holds only for what goes through the mailbox: the monitor of a pid, and a link that is trapped or ends with `NORMAL`. The lobby's own limits bound the wait.

**Test.** `BacklogByNameTest`, with the holder on the job's node and on another.

**What failed on the way.** Nothing that was built. Sending the rest unpaced was rejected, since it could overflow the mailbox, and so lose all the rows for the sake of a reason.

**What is left.** A future, a call, a monitor of a name, a link that kills and a watcher that waits in a selective receive still get `NO_CONNECTION` after 4 s. That is what is left of N2.

**Cost.** The signal enters the mailbox later than 5 s after the death. If the watcher's backlog is from others, and the dead process's message waits for another reason, it may also be handled later than it would have been. Not measured.

**Review. The fix can break P2's 5 s, with no fault.** A holder on another node took 1 ms for each row, and another sender kept its mailbox of 1,000 half full. A job's 400 rows got so small a share of the room that its `Down` was handled 5.8 s after its death, with the true reason.
By reading, it would have had `NO_CONNECTION` in time before the fix. The wait grows with the number of rows, and lasts 30 s if the holder reports no room.
`BacklogByNameTest#aQuickArchiveThatAnotherSenderKeepsHalfFullIsToldWithinFiveSeconds` shows it, and is marked as expected to fail. With a cached name the signal is in time.
