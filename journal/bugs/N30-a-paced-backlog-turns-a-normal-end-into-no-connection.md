# N30. A backlog that is paced turns a normal end into `NO_CONNECTION`

**Found by** a model review of the first fixes of names.

**How it showed.** A job sent 900 rows to a name that was not cached, and ended. The holder had a mailbox of 1,000, took 20 ms for each row, and watched the job. With no fault, its monitor gave `NO_CONNECTION` and rows followed it.
If it was linked to the job it died.

**Cause.** Two fixes met. Since that of N4, a lobby lets messages in only as far as the high mark. Since that of [N2](N2-a-normal-end-is-reported-as-no-connection.md), a receiver whose messages have not come after 4 s is told that it has missed them.

**Fix.** A watcher whose signal has waited 2 s fetches its messages (`LastWords`, `Fetching`). The dead process's node asks for an [overdraft](N4-a-backlog-overflows-the-successor.md) of the mailbox, and then hands over
all that dead senders have in that lobby. The signal follows them, with the true reason and within 5 s. That holds for futures, calls and links too.

**Test.** `BacklogByNameTest`, with the holder on the job's node and on another. `#aQuickArchiveThatAnotherSenderKeepsHalfFullIsToldWithinFiveSeconds` failed before the fetch.

**What failed on the way.** The first fix let the signal wait for as long as its watcher was busy. That broke P2's 5 s with no fault: another sender kept the mailbox half full, a job's 400 rows got a small
share of the room, and its `Down` was handled after 5.8 s. It did nothing for futures, calls and links that kill. It has been removed.

**Cost.** Two round trips. The mailbox can be past its limit for a while, and a move of its process must first work that off, as if the name had been cached. If more waits than an overdraft allows, 128 MiB or a quarter of the
node's budget, the messages stay paced, and the watcher gets `NO_CONNECTION` after 4 s.
