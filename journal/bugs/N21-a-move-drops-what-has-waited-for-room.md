# N21. A move drops what has waited for room

**Found by** a model review of the first fixes of names.

**How it showed.** The fix of [N4](N4-a-backlog-overflows-the-successor.md) brought it in. A holder had been taking a backlog for 12 s when it was moved. It needed under 6 s to finish and stop, and 75 of 300 messages were dropped.

**Cause.** A process that is finishing counts on its senders to wait 10 s. These messages were overdue, and had only the 5 s of their last reprieve.

**Fix.** When a recall ends a flush, the time of what is left begins anew.

**Test.** `WaitingForRoomTest#aMoveLosesNothingThatHasWaitedForRoom`.

**What failed on the way.** A first test gave the holder about 50 s of work, and lost messages with the fix too. By reading, a finishing process lets its backlog in until its 30 s are over, and is then killed with its mail, as any process is whose work takes longer.

**Cost.** Such a message can wait 5 s longer.
