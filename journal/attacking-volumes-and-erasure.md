# Attacking volumes and erasure

A model that wrote none of the changes since `d9cf6ba9` attacked them on real nodes, and read each existing check that had changed.

## The runs

Each ran once. Those up to `ab5c6543` shared 16 cores with each other and with the whole suite, so their times mean little.

| Build | Run | What happened in it | Result |
| --- | --- | --- | --- |
| `5aeb472c` | `storms/volumes`, seed 1941, five nodes | 7,843 posts, 1,335 edits, 670 deletions and 25 erasures. Kills of two and of all, a pause, an empty store, a cut and a deleted volume | Passed, also without the logs of two nodes, twice |
| `5aeb472c` | The same, seed 1946, three nodes | 9,757 posts and 9 faults: volumes zeroed, flipped, cut and deleted, a folder put back, a cut, killed starts | Passed |
| `5aeb472c` | The same, seed 1942, begun on `d9cf6ba9` | Three killed first starts, and then 360 edits and 207 deletions. Where the kills fell within the migration is not known | Passed. The texts left all files, but two of the three stores had been emptied before that search |
| `1a255caa` | The same, seed 1949, five nodes | Each deletion and erasure raced with an edit. A cut, kills, a folder put back, a pause and an empty store | Passed. Of 591 such edits, 223 came first. The texts left all files within five minutes |
| `5aeb472c` | `storms/store`, seed 1945 | 12,633 posts. Two full disks, old logs, a flipped journal, killed starts, a restore | Passed. The rig cannot put a backup on its small disk, so one node was restored with an empty folder |
| `5aeb472c` | `conversations/erasing`, with a client of `b09d7e51` | A node down, and two restores | Passed. 570 texts had left all files 354 s after the node's return |
| `5aeb472c` | `storms/removals`, seed 1943 | 2,265 removals and 13 faults | Passed |
| `1a255caa` | The same, seed 1947, with edits of leases sent once | 1,681 removals and 12 faults, with pauses of 2 to 3.5 s | Passed |
| `5aeb472c` | The outside checker, seed 1944, changed to leave 21 s of calm before each storm | 15 pauses and cuts of 1.5 to 3.6 s, for the brief leases. It does not show which leases were brief | Passed. The slowest signal took 2.98 s |
| `1a255caa` | The outside checker, seed 1948, only kills and old, empty or damaged disks | 7 faults | **Failed:** three wrong reasons, as below |
| `1a255caa` | `disks/three-bad-bits` | One flipped bit in each volume of three nodes of five | Passed by its own rule. Three whole stores were set aside, posts were lost, and `status` said so |
| `1a255caa` | The chat's outside checker, seed 1951 | 224,097 deliveries and 6 faults | Passed |
| `ab5c6543` | `bin/verify faults --seed 1954`, on six cores that other fault runs used too | The nodes were starved for 95% of their time, and the cluster never became well enough for a first fault | **Failed:** late signals and outcomes, kept processes out of reach, and no recovery. No rule of order, names or stored data failed |
| `ab5c6543` | The outside checker, seeds 1952 and 1953 | Stopped half-way, since they disturbed the suite | Not judged |
| `49f722f9` | `bin/verify faults --seed 1955`, seven nodes on ten cores that a simulation used too | 35,603 posts, 4 lost disks, and nodes starved for 56% of their time. The first start took 54 s to become whole | **Failed** on progress alone: from second 15 to 30, before any fault, one node got no name and no post came. It is not traced. All other rules that were tested held |
| `49f722f9` | The outside checker, seeds 1957 and 1958 | 12 and 13 faults, each with a restore | Passed. Seed 1959 had not ended when this was written |

## What was found

- **[D1940](bugs/D1940-an-erased-text-stays-where-its-run-was-cut.md),** by reading: an erased text could stay on disk for a day. It is fixed. No run could have met it, since none has a run whose posts expire over an hour apart.
- **A watcher can get `NO_CONNECTION` in place of the true reason on saturated cores.** In seed 1948, 3 of 350 senders ended while their sends by name waited for 2.8 to 4 s, and no stream ended. By reading, that is the stand-in of [N412](bugs/N412-a-cut-after-last-sends-makes-a-signal-late.md), which comes earlier by the stream's lag. That rule has not changed since `d9cf6ba9`. It is open, and has no test.
- **One bad bit costs a node its whole store,** and nothing scrubs. So three nodes with bad bits in different posts lose posts, although each post still has a sound copy. That is beyond the promise of two disks.

Reading found nothing in the handbacks, the overdue copies, the choice of seats, the brief leases, the clerk's kept promise, entrusted sends or the mark in shared memory.

## The changed checks

| Check | Judgement |
| --- | --- |
| The audit, in `0c33b1f1` | **Looser.** Once a room's first node has yielded, any fault that is felt explains that room's signals, for the rest of the run. It does not ask whether that room moved, or to the faulty node, and the node's own gauge is the evidence. The checks of loss, order and lateness are as before. A ledger of each room's moves would make it as strict |
| `HeadTableTest` | **Looser,** with the design: the tables may take half of the memory, not a quarter |
| `JournalTest` | **Looser,** with the design: 256 segments for 128 |
| `SealingTest` | **A little looser.** It compares a head's entry, its blocks and its first seven numbers, where it compared the row's bytes. It gained a check of the encoding |
| `core-2`, `ops`, `ops-3` and `ops-4` in `verify/cases` | They harm volumes in place of blob files. Only `DamagedFilesTest` now harms the blob files of a migrated folder |
| The plant `journal-never-cleared` | It now names `JournalTest` in place of a story of retention. Whether the story still notices it was not tried |
| `CopiesStoriesTest`, for D610 | It is no known bug any more because an operator now vouches. Without that word the false loss remains, as the promises say |
| `RecordsStoriesTest`, full disks | Another behaviour, as strict |
| `ThreadPrioritiesTest` | One test went with its feature. The other is stricter |
| `TimingTest`, `HealthTest`, `SteadyStoriesTest`, `PassedOverStoriesTest`, `ServerApiTest`, `EncodingsTest`, the fault run | As strict or stricter |
| All others, up to `ab5c6543` | They gained cases, or follow a signature or a message. The refitted plants were read, and not run |

## Not run

A power cut, a full disk beside edits, a restore beside harmed volumes, and the migration of a large folder or of one before the format 10. Zones with a slow home, and any case aimed at entrusted sends or at the mark in shared memory, beyond what the checkers meet by chance.

## The suite on shared cores

Seed 1959 of the outside checker passed after this page was written.

A run of the whole suite at `5aeb472c` shared its cores with other work, and six classes failed.

| Class | Cause |
| --- | --- |
| `FuturesOfAClosingNodeTest`, `EncodingsTest` | Real, and mended |
| `SeparateMachinesTest` | The benchmark spread the saving of a dying node's clients over 5 s, though the kill came sooner. Mended |
| `FaultRunTest`, `SimulateTest#seedsReplayExactlyInAnotherJvm` | Starved. Each passed unchanged with fewer neighbours |
| `RollingRestartTest` | Twice a node took so long to start, once 17 s, that the next drained without it, and names were lost. It passed unchanged on quiet cores. The first failure also suggests that a drain can end before a node that has just returned serves its seats, which is not traced |

**The audit is looser in one way.** Once a starved node has handed over rooms, any fault that is felt explains the signals of all rooms that began there. The ledgers do not say where each room went.

## The last code

At `9aef208c`, on an idle machine, the suite failed only `TwoFaultsTest`: its client got no signal. The room had come back within 3.5 s, which a death as a move allows. In six of eight runs of a probe there was no signal, and a post went through while both nodes were paused.

The test now demands a signal or the client's own post within the same 5 s. A second case, whose room cannot return, keeps the old demand. A second reader refused the first replacement, which gave the post no deadline, and proposed this one. One of ten runs then failed in a new last step, on an `unavailable` just after the nodes had resumed. That step now retries, as the protocol asks.

`bin/verify faults --seed 1971` and the chat checker's seed 1972 passed on that code. In `erasing` all readers agreed, but its default time limit ended it before the files were clean.
