# N57. A call by name that a leaving holder turned away waits for over 15 s

**Found by** a model review's run of the simulator with fresh seeds.

**How it showed.** `bin/verify sim --scenario stranded --seed 91000181` and `--scenario node --seed 91000177` fail with "P2: the CALL ... of ByName[name=room/2] has not fired within 5 s".
The check gives a call by name 10 s to find a holder and 5 s for its signal. These two, and `stranded` 91000379, had neither a reply nor a failure after 15 s.

**Cause.** Since [N43](N43-a-sender-that-is-turned-away-misses-its-turn.md), the 10 s of all that waits in a lobby begin anew when a holder that is leaving turns it away (`SendBuffer.onLeavingHolderServed`).
In both runs a call had waited through a cut, its node then found a holder just as that was being moved, and new faults kept the node from a successor.

| | the call is made | its node hears `Leaving`, and the 10 s begin anew | the check fails |
| --- | --- | --- | --- |
| `stranded` | 10.24 s | 19.82 s | 25.25 s |
| `node` | 52.44 s | 58.86 s | 67.45 s |

**Fix.** That time is given for the holder's work, so it now lasts only while that holder is there (`Reprieve`). The lobby watches it. Once it has died, the messages have 4.5 s more for a successor;
once it is out of reach, 4.5 s from when it last turned them away. Their own 10 s, and what the holder's node grants for a slow end, are as before. A search whose messages have all failed in this way is abandoned, so that it starts no process for them.

**Test.** `TurnedAwayTest`. Three of its four cases failed without the fix, and the fourth shows that such a call still outwaits the loss of a node. The three seeds pass, and `SimulateTest#aCallThatALeavingHolderTurnedAwayEndsInTime` runs one. `HurriedMoveTest` guards against N43.

**What failed on the way.** The first cure ended the extra time when the search found the name's replicas or its holder out of reach. Two seeds passed, but not `stranded` 91000181, in which the heir was in reach and gave no answer for 5 s.

**Cost.** A message that was turned away, and whose own 10 s are over, is dropped with a signal if the successor takes over 4.5 s to start. It had up to 10 s; one that was not turned away is sure of only 3.
Each lobby that is turned away has one more watch. A backlog that was being paced when its holder moved still gets its 10 s anew, whatever happens next; no run has shown a late call for that.

**What the fix broke.** A model review drained a process whose last message took 6.5 s to decode, and 4 to 8 messages that it had turned away were dropped, with a signal, in four runs of four. Their 4.5 s ran out before the holder's node called the decoding slow, at 5.5 s.
From 3.5 s that node now asks for one more second at each look, until it knows. `TurnedAwayTest#itOutwaitsALastMessageThatIsSlowToDecode` failed before. If a fault is the cause after all, a message can wait up to 2.5 s longer for its fate.
