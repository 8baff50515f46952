# N23. A fault during a move keeps a message waiting beyond its 15 s

**Found by** a model review of the first fixes of names.

**How it showed.** The fix of [N12](N12-a-long-stop-hook-drops-messages.md) brought it in. The names of a third node stalled for 25 s while a process was moved. A message from another node had no fate after 15 s.

**Cause.** A recall that had taken 5 s earned a reprieve, as if a message were slow to decode. But the answer to a recall does not wait for decoding, so only a fault can delay it. The time after a process's death also earned one, whatever it was spent on.

**Fix.** Only the stop hook earns a reprieve, and the wait for what the dead process has sent or written (`Departure.awaitsTransit`).

**Test.** `FateDuringAMoveTest#whenAThirdNodeIsSlowToAnswerItsRecall`. `#whenTheDisksHangDuringAStop` passed before the fix too.

**What failed on the way.** Nothing.

**Cost.** Behind such a fault, messages are dropped after their 10 s, and their senders are told.
