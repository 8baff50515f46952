# Drawing what the bugs needed

`bin/verify faults` found hardly any of the bugs that others found by reading. Its messages were small and plain, its stop hooks quick, and its disks either fine or full.
It now [draws more](../verify/README.md#the-faults). `--mild` draws what it did before, and the tests and the older planted bugs use that.

**Slow and hung disks** need no hook in the node and no tool. The node's JVM asks Linux, through seccomp, to report each `fsync`, and lets it through late.

| bug | planted as | on real nodes |
| --- | --- | --- |
| C1 | `overtaken-by-a-recall` | caught: 12 parcels were lost with no fault near |
| N2 | `bystander-waits-for-last-words` | caught: 4 false reasons |
| S3 | `fence-takes-anothers-add` | caught: an acknowledged add was missing from 1,790 reads. The same run without it passed |
| S2 | `restarted-without-handover` | caught: 2 replaced nodes ran on. No write is lost there, since at most two nodes are replaced |
| L1 | `agreed-without-stand-ins` | **missed** in two cuts of the homes, with 1,392 agreed reads. Caught in one `BRIDGED_HOMES_CUT`: an acknowledged add was missing 187 times. The same run without it passed |

Each was run once, on three cores of a busy machine and with `--slowdown 16`. Without a planted bug, runs of slow and hung disks, of `HOMES_CUT` with `RESTARTED_NAMESAKE`, and of even cuts passed.
No run has yet mixed the new faults with all the old ones.

**After a heal L1 has only a moment to show.** So `BRIDGED_HOMES_CUT` leaves one node in reach of both the homes and the writers. Each write of those is then acknowledged before that node has passed it on, for as long as the cut lasts.
Each node also makes ten agreed reads a second of the key that is being written.

**The worse runs.** Six nodes on those three cores never became whole at a half or a third of the load: they lacked cores for 99% of their time, and always had hints to hand over. A mild run at a third was not whole either when it was stopped after 45 s.
At a sixteenth, the run that missed L1 failed `Progress`, because three clients heard nothing of one of their rooms. They take a step every 8 s at that load, and had never posted to it or been live in it, so we take it that they had yet to join.

## A sweep of the planted bugs
**The simulator** ran its 68 at `8194a745`, and caught 65. The scenarios now draw the cases of the other three, catch each within ten seeds, and pass 160 seeds without them.
- `late-add` passed its 20 seeds, and `write-after-lost-name` was stopped after 200 s without a violation. In half of the runs of `entity-writes`, entities now have their own node cut off while they write.
- `topic-frame-begins-epoch` passed its 120. Some readers in `topics` now hear a head of an old epoch late.

**Real nodes** ran 15 of their 43, at `206f5472` and `567460ca`, on three cores and at a fifth or a sixteenth of the load. They caught 14. `lingering-presence` and `unencodable-vanishes` were missed at a sixteenth, which has few of their cases, and caught at a fifth.
**`bystander-waits-for-last-words` was missed**, and again on eight cores. That history had 33 false reasons, but the nodes were starved nearly all the time, and the check excuses a false reason then. At a fifth of the load it was caught, so the patch now asks for that load. The excuse remains.
Of the 28 that were not run there, the simulator caught 24. No check was run for `member-as-stranger`, `unbounded-mailbox`, `untold-gap` and `untold-replacement`.
Three runs whose planted bugs have nothing to do with the chat failed `Progress` at a sixteenth. In the two that we read, clients heard nothing of a room, as above.
