# N46. A fetch of last words puts other senders' messages behind a stop

**Found by** a model review of processes and names, on real nodes with no fault. The fix of [N30](N30-a-paced-backlog-turns-a-normal-end-into-no-connection.md) brought it in.

**How it showed.** An archive that monitored a job was being moved. That job and a second one sent it rows and ended. In 13 of 24 stories the archive stopped with `MOVED`, and the second job's rows were lost in its mailbox.

**Cause.** A fetch hands over the messages of all senders that have ended, and no recall waits for those. But the watcher stayed only until the watched sender's had come.

**Fix.** The watched sender's node tells that its messages have gone only after the whole hand-over, and makes none once it has told that. The watcher then stays until all that has come from that node is decoded.
If its signal could wait no longer, it stays for 5 s more.

**Test.** `FetchDuringAMoveTest#aMoveWaitsForAllThatAFetchBrings`, which failed without the fix. None of the review's 12 stories now loses a row on real nodes.

**What failed on the way.** Nothing.

**Cost.** After such a late signal, a move takes 5 s longer. By reading, a fetched message that must still wait behind an older send of its own sender can come after the stay. We have not seen that.
