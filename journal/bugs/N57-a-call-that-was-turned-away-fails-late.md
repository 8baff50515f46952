# N57. A call by name that a leaving holder turned away waits for over 15 s

**Found by** a tester's run of the simulator with fresh seeds. It is open.

**How it showed.** `bin/verify sim --scenario stranded --seed 91000181` and `--scenario node --seed 91000177` fail with "P2: the CALL ... of ByName[name=room/2] has not fired within 5 s".
The check gives a call by name 10 s to find a holder and 5 s for its signal. These two had neither a reply nor a failure after 15 s.

**Cause.** Since [N43](N43-a-sender-that-is-turned-away-misses-its-turn.md), the 10 s of all that waits in a lobby begin anew when a holder that is leaving turns it away (`Lobby.onLeavingHolderServed`).
In both runs a call had waited through a cut, its node then found a holder just as that was being moved, and new faults kept the node from a successor.

| | the call is made | its node hears `Leaving`, and the 10 s begin anew | the check fails |
| --- | --- | --- | --- |
| `stranded` | 10.24 s | 19.82 s | 25.25 s |
| `node` | 52.44 s | 58.86 s | 67.45 s |

- *Traced:* with a print in `Lobby.reprieveFor`, each run shows just one reprieve of that name on the caller's node, and it comes from that method. Without that line both seeds pass. It is older than the fixes of N53 to N56 and T38, none of which touches `Lobby`.
- *Not traced:* how the calls end, since a run stops at the violation. By the code they get a successor, or fail with `NO_CONNECTION` 10 s after the last refusal, unless their own timeout comes first.
  Nor do we know whether those later fixes changed the timing so that these very seeds meet it.

[The guide](../../docs/names.md) says that the 10 s begin anew, but P2's check does not allow for it. Monitors of a name are not reprieved, and in `node` the caller's fired in time.

**Test.** `SimulateTest#aCallThatALeavingHolderTurnedAwayEndsInTime` is expected to fail.

**Why it is not fixed.** No fix was built. Taking the reprieve out would bring back N43, which loses messages with no fault. Ending it when the node loses touch with the name's replicas might do, but was not tried. The check was left as strict as it was.
