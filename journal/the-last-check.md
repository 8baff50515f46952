# The last check from outside

A model that wrote none of the code listed the promises of 0.1.0, mapped each to a check on real nodes, ran those with fresh seeds, and read the changes since `280d7acd`.

**No run showed a loss, a wrong answer or a late signal of the system's.** Four failed or could not run by errors of the checks themselves. [The check was repeated](#after-the-last-fix) on the release's code. These runs are small: [on thirty machines](thirty-machines-for-the-release.md#run-14-a-survivor-with-half-its-cores), starved nodes did signal late, and one not at all before its run ended.

## The promises and their checks

Each check records what clients send and get while nodes fail under load, and judges that record. The two *checkers* and the *field cases* were written from the documents alone, and are not in this repository. *Faults* is `bin/verify faults`, and the others are [cases](../verify/cases/README.md).

| Promise | From | Checked by |
| --- | --- | --- |
| P1 to P5 | The brief | The library's checker; faults |
| F1 to F3 | The brief | Faults, where a seed draws them or `--only` names them |
| A post is stored, and reaches every live session once and in order, or its loss is signalled within 5 s | The brief | The chat's checker; faults; `storms/zones` |
| Sends by name, entities, moves, tokens, removals of data, presence, topics, restores | [Promises](../docs/promises.md) | The library's checker; faults |
| Saved state, and an accepted post is never lost, replaced or repeated | Promises | Faults; `storms/store`, `storms/volumes`, `storms/zones` |
| A retry with its key is published once | [Protocol](../docs/protocol.md#posting-once) | Both checkers; `storms/zones`, with keys that are minutes old |
| A post outlives a zone and one more node | [Durable topics](../docs/durable.md#zones) | `storms/zones`, which is new |
| The last join or leave stands, and a complete list is right | Protocol | The chat's checker; `storms/zones` |
| After a removal's answer no later post reaches or leaves that user | [Chat](../docs/chat.md#the-server-api) | `storms/removals` |
| A list of conversations has every confirmed post and mark, and marks and times never go back | [Protocol](../docs/protocol.md#conversations) | Faults; `storms/backend` |
| A post that a webhook refuses is nowhere; the export has every post in order; the backend hears of each offline member | [Backend](../docs/backend.md) | `storms/backend` |
| All readers agree on edits and deletions | [Protocol](../docs/protocol.md#edits-and-deletions) | Faults; `storms/volumes` |
| After an erasure nothing earlier is read, and no earlier try takes anything later | [Chat](../docs/chat.md#erasing) | `storms/erasures`, which is new |
| A replaced text leaves all folders within 15 minutes | Chat | `storms/volumes wipe=600` |
| A room's own retention holds, and one room cannot fill the disks for others | [Chat](../docs/chat.md#retention) | `conversations/retention`, with fixed faults; `storms/erasures` for the limit itself |
| A rolling upgrade fails no post, and a node can go back until `finalize` | [Operations](../docs/operations.md) | `bin/verify upgrade` |
| The cluster recovers by itself | Promises | Both checkers; faults |

**The worst gap was zones.** No check on real nodes put a zone under random faults, or demanded that posts outlive one. `storms/zones` kills, cuts off and empties zones beside a node that runs for a tenth of the time. It also restarts all nodes with and without their marks in shared memory, and puts two folders back. Its 5,000 quiet rooms give each merge several pages. At the end it deletes the logs of a zone and one more node. The second gap was erasure, whose one case had fixed faults.

Both new storms fail when they should. With a merge that takes any one seat as its only source, `storms/zones` found lost posts. With an eraser that takes old tags, `storms/erasures` found six violations before it was stopped.

**No check on real nodes under faults covers these:**

- `fsync` and a loss of power, which only the simulator and thirty machines meet.
- Batches on the streams' beat, which need ten or more busy peers, and a full owner's refusals. Only the benchmark's audit meets those.
- Wrong clocks, beyond the fixed cases of `keys`.
- A restart of the leases' warden, which nothing outside a node can cause.
- Reminders and atomic handlers, whose outside rig of [an earlier check](an-earlier-last-check.md) was not run.
- Notices of read marks, which may be lost by their contract.
- Isolation, changed types, security and old folders. Those have tests and cases of their own, which were not run here.

## The runs

Each ran once. The machine's load was 50 to 160 on 32 cores, so times mean little. *Shared* cores ran other work too, as did the sets of two.

| Build | Run | Seed | Cores | What happened in it | Result |
| --- | --- | --- | --- | --- | --- |
| `e92affcb` | The chat's checker | 2240 | 4 | 6 faults, 196,212 deliveries | Passed |
| | The library's checker | 2241 | 4 | 10 faults with a restore, mostly on full cores | **Failed** P1 15 times, by an error of its judge. The record passes the mended one |
| | `storms/removals` | 2242 | 2 | 12 faults, 2,038 removals | Passed |
| | `storms/zones` | 2243 | Shared | The rig's tap could not read a message in pieces | **Could not run,** before any fault |
| | The same, with that mended | 2243 | Shared | 7 faults of all six kinds, 23,778 posts, 1,658 old keys | Passed |
| | `storms/volumes` | 2244 | 2 | Swapped, deleted and flipped volumes beside 841 edits | Passed |
| `6fbf25b7` | `storms/erasures` | 2245 | Shared | 11 faults, 792 erasures, 13,959 late tries | Passed |
| `248b30a5` | `storms/removals`, with a starved node | 2246 | 2 | 9 faults, 1,802 removals | Passed |
| | `disks/three-bad-bits` | | 2 | | Passed. No store was set aside, and nothing lost |
| | `storms/zones`, nine nodes | 2248 | Shared | A zone lost its folders | **Failed:** not well in 180 s, since it lacked the operator's step. It was then stopped |
| | `storms/backend`, three nodes | 2250 | 2 | Drains that follow a start at once, and of all nodes. The longest took 11 s | Passed |
| `4fcf1cff` | `bin/verify upgrade` | | Shared | 22,164 posts, the slowest in 619 ms | Passed. Its control was not run |
| `d044eaeb` | `storms/zones`, nine nodes | 2252 | Shared | 8 faults, in which two zones lost their folders. 34,986 posts | Passed |
| | `storms/volumes wipe=600`, three nodes | 2254 | 2 | 823 edits, 459 deletions, 30 erasures | Passed. The texts had left all files within five minutes |
| | `conversations/retention` | | 2 | | Passed |
| `42b8186c` | `storms/store` | 225351 | Shared | 11 faults, 13,830 posts | Passed |
| | `storms/erasures` | 225352 | Shared | 11 faults, 827 erasures | Passed |
| | The field cases | | Shared | | All eight hold |
| | Faults | 225401 | Shared | Two lost disks in a three-way cut, after which it took 93 s to be whole. Starved for 39% of the time | Passed. 379 signals are explained only by starvation. F1 to F3 were not tested |
| `aa339178` | Faults | 224701 | 8 | Cuts, a hung disk and two namesakes; 436,788 deliveries | Passed. F1 and F2 were not tested |
| | The library's checker | 224711 | 4 | 12 faults, 781,463 cases | Passed |
| | The chat's checker | 224721 | 4 | 194,921 deliveries | Passed |
| | The same | 224723 | 4 | 193,345 deliveries | Passed |
| | The same, with only planned stops | 225524 | 4 | 117,970 deliveries | Passed |
| | Faults, only F1 and F2 | 225503 | 8 | 500,000 monitors fired; 4,000,000 messages to a slow receiver | Passed |
| | The library's checker | 225512 | 8 | 12 faults, 2,222,691 cases | Passed |
| | The same, six nodes | 225513 | 4 | 9 faults, 613,503 cases | Passed |
| | `storms/backend`, seven nodes | 225532 | Shared | 13 faults, 7,625 posts, 2,333 marks, 718 refusals | Passed |
| `370e9d89` | `storms/zones` | 2256 | 8 | A zone cut off, killed and emptied; 15,616 posts | Passed |

The later runs of the library's checker had the mended judge. Two failures elsewhere bear on the verdicts. The benchmark's `every-fault-in-a-surge` counted 7,017 late signals, which were later traced to its audit ([R2125](bugs/R2125-a-second-fault-is-timed-from-the-first.md)). The simulator's `records --nodes 3 --seed 569303195622` saw a block expire early at `6fbf25b7`. The store's author traced that to a scenario whose steady clock ran at a twentieth of its rate, which the promises exclude. Neither was run again here.

## After the last fix

The same checks ran on `04e14df1`, after which only documents changed. Each ran once with a fresh seed, on cores of its own, six at a time on an otherwise idle machine.

| Run | Seeds | What happened in them | Result |
| --- | --- | --- | --- |
| The library's checker | 58557511 to 58557513 | 39 faults, 2.8 million cases | Passed |
| The chat's checker | 58557521, 58557523, 58557524 | 527,000 deliveries | Passed |
| The same | 58557522 | 7 faults, 173,924 deliveries | **Failed** `repeat` 7 times, by an error of its judge |
| Faults | 58557501 to 58557503 | | Passed |
| `storms/zones` | 58557531 | 9 faults, 11,689 posts | Passed |
| `storms/backend` | 58557532 | 13 faults, 8,398 posts, 2,528 marks | Passed |
| `storms/volumes` | 58557541 | 10 faults, 1,793 edits, 952 deletions, 66 erasures | Passed |
| `storms/removals` | 58557542 | 13 faults, 3,094 removals | Passed |
| `storms/store` | 58557551 | 8 faults, 15,428 posts | Passed |
| `storms/erasures` | 58557552 | 10 faults, 754 erasures | Passed |
| The field cases | | | All eight hold |

**The chat's judge remembered what a client had thrown away.** In the case that we followed, a client dropped its positions, was cut off before any room was live, and then signed in with two empty maps and no cursor. Such a client [is owed every stay](edge-cases/0.1.0.md#clients-without-a-cursor), as it was at `b09d7e51`, and so got three posts that it had had before. A second reader confirmed that, found our first change of the judge too lax, and proposed the one that we kept: it forgets a room only when a sign-in has it in neither map. The record then passes, with 17,449 of its 17,460 cases of that rule, and a planted repeat is still caught.

`bin/verify upgrade`, the wipe of erased texts and `conversations/retention` were not repeated.

## What was found

**The library's checker was wrong about links.** In seed 2241 a node's link crawled, and a stream to it took two seconds to open. Such a stream takes messages but refuses links, which fire at once with `NO_CONNECTION`. That was so at `b09d7e51` too. The judge took a message as proof that its sender's link had reached the receiver, and then missed a signal there. Each of the nine links in question had fired within 0.2 ms. The judge now takes no proof from a message whose link fired within 1 ms. That removed just the 14 false cases of 1,970, and the false gap. All 11 rules of P1 still notice the lies that `corrupt.py` tells them. **The model that made this change also judged it,** so it awaits a second reader.

**`bin/verify upgrade` could not run,** since its stand-in for a next release no longer fitted the code. That patch inverted each frame's tag, which now has a meaning. It adds one instead.

**A zone of three lost folders needs `recover`,** as [the manual says](../docs/cluster.md#removed-nodes-and-old-disks). The first version of `storms/zones` waited for it in vain with nine nodes, and now gives that command. In seed 2252 the cluster then feared a loss in one shard, and had had none. Which of its seats had caused that is not traced.

**A changed label still costs a node its whole store,** as [D2030](bugs/D2030-a-changed-bit-sets-a-whole-store-aside.md) says. In seed 2244 five changed runs became gaps, and then a label set the store aside. Nothing was lost.

Reading found no race and no lost invariant, but **it missed [D2032](bugs/D2032-a-late-write-hides-a-later-gap.md),** which lay in the code that it read, and which no run met. It covered the writer's votes and its followers, the survey of a merge, the holder's thread, the choice of seats, damaged runs, stored keys, the grantor and its warden, the clerk's pass ahead, and the eraser. The admission's figures, the threads' priorities and the health rules were not read.

## The changed checks

| Check | Judgement |
| --- | --- |
| `LateErasureTest`, for W1851 | Stricter. It delays each step of four erasures in turn, and also demands the member, the mark and the limit. The case of a closed connection went with the code that watched connections |
| The same, for W1852 | **A little looser.** Its hook waits 8.75 s, so it would miss a limit that had grown from 7 s to 8. At exactly 7 s it had no margin, and could fail on right code |
| `GroupCommitTest#aProcessThatSavesInSequenceNeverWaits` | **Looser,** with the design. It now holds only while the streams keep no beat |
| `ArchitectureTest#packagesFormNoCycle` | It counts the chat's own package as two. That allows a cycle through `Chat`, `Backend` and `Erasures`, and forbids all others among what was one package |
| `VolumesTest` | Another behaviour, as strict: a changed run must become a gap that can be filled, and many must still be damage |
| `HeadTableTest` | Twice the room for rows of up to 18 times the size. The bound is still demanded |
| `OverloadStoriesTest`, `HealthTest`, `DocumentsTest`, `OldChatFoldersTest`, `RecoverTest` | Stricter |
| All others | They gained cases, or follow a signature, a package or the key that an edit now needs |

All planted bugs still applied at `4fcf1cff`. They were not run here.
