# D2151. A crowd that reads huge messages ends a stream (open)

**Found by** an outside case, in which 240 callers at once ask for a history with one message of 15 MB that is only on disk.

**How it showed.** Calls to other entities failed with `NO_CONNECTION`. The owner's log says why: "protocol 'log' is 45000831 bytes behind with its messages". On a busy machine, calls failed in one of six runs, and streams ended in one more. At `b09d7e51` calls failed in one of five, with the same line. Nothing was lost.

**Cause.** `Reads` lets 256 pages be asked for at once, whatever their size. A page has at least one message, and the asker does not know how large that is. If the log's thread is short of a core, a few such answers pass the bound of its inbox, and `ThreadHost` ends the stream.

**A cure** needs a seat to name a large page's size first, so that the asker can bound the bytes on their way. To share equal reads would mend this case alone.

**Test.** `OpenBugsTest#aCrowdThatReadsAHugeMessageEndsNoStream` is marked. It runs the case `open/history-crowd` on real nodes. That showed it in two runs of three on two cores.
