# N12. A stop hook of over 10 s makes a move drop messages

**Found by** the search for bugs at `fd9fed19`, in names and kept processes.

**How it showed.** With a hook of 12 s, 210 of 400 messages were handled across a move.

**Cause.** A process in its stop hook can let nobody in, and the waiting messages expired after their 10 s.

**Fix.** While senders wait for a process that has been in its stop hook for 2 s, or whose departure has waited 5 s for what it has sent or written, its node sends theirs a `Reprieve` twice a second, and no message expires within 5 s of one. That ends 5 s after the kind's stop timeout. It holds for a move, a stop and a passivation.

**Test.** `BacklogAfterAMoveTest#aLongStopHookLosesNothing`.

**What failed on the way.** At first every delay of an ending process earned a reprieve. The simulator (`node`, seed 42000025) then found a call that had waited through a restart of most nodes, met a slow move, and had no fate after 15 s.

**Cost.** The protocol of names has one more message. A message for a process that is slow to stop can wait about 40 s by default before it is handled or dropped.

**Review.** A fault could earn a reprieve, and so break the 15 s ([N23](N23-a-fault-during-a-move-breaks-the-15-s.md)); that is mended. For a stop hook of 12 s or more, "a move loses nothing" and "a fate within 15 s" cannot both hold in general, so the promise now names just the waits that the application causes. By reading, a reprieve outlasts its cause by up to 5 s, so a message that meets a fault both before and after a slow hook can still take a few seconds more.
