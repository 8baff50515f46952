# L2617. Small remainders of earlier fixes

**Found by** a model's reading of the journal. Each was what an earlier page said that its fix had left.

**Shown by a test.**

| Remainder | State |
| --- | --- |
| A deletion on its way outlasts its sender's removal | Mended: [W2881](W2881-a-removed-users-deletion-is-carried-out.md) |
| So does a signal | Marked: [W2883](W2883-a-removed-users-signal-arrives.md) |
| An edit that was given up undoes a later one | Marked: [W1854](W1854-a-held-erasure-takes-later-posts.md) |
| An expired post's edit stays on the disks | Mended: [T2439](T2439-an-edit-outlives-its-post.md) |
| An empty imported stay gets a gap with `--keep-posts 0` | Marked: [W1040](W1040-an-imported-stay-with-no-post-gets-a-gap.md) |
| A message's time goes back when a topic in memory is lost | Marked: [T2882](T2882-times-go-back-in-a-lost-topic.md) |
| Greedy sessions use up a node's watches | Marked: [W38](W38-watches-use-up-a-nodes-subscriptions.md) |
| Healthy topics wait behind those beyond a cut | Marked: [T32](T32-a-cut-is-told-for-eight-topics-at-a-time.md) |

**Read against today's code and manual, and not run.** None of these breaks a promise.

| Remainder | Why |
| --- | --- |
| A send by name takes a few seconds over its 15 ([N12](N12-a-long-stop-hook-drops-messages.md)) | That came of reprieves, which [were deleted](../addressing.md) |
| A watcher gets `NO_PROCESS` ([N101](N101-a-monitor-in-a-move-fires-no-process.md)) | Only if its monitor arrives after the death, as for any process |
| An add is refused behind its own node's slow removal | One node's writes to an element keep their order, and the refusal is true and in time |
| Returning posters overload a room ([L14](L14-a-slow-client-that-recovers-misses-posts-and-crowds-its-room.md)) | Their posts are refused as `overloaded`, which is what that is for |
| A client puts off an exit by 30 s ([W39](W39-half-closed-sockets-let-a-few-users-lock-a-node.md)), and a hung disk by 80 s ([D2](D2-a-node-on-a-hung-disk-never-exits.md)) | The manual allows a node two minutes |
| Nothing limits the rooms that a user makes | `mayJoin` does, and the manual says that by default anybody may join any room |
| An empty node joins the wrong cluster ([C3](C3-a-node-of-another-cluster-makes-nodes-exit.md)) | Only one with the same name, which also trusts its certificate. It has nothing else to tell them apart by |
| A Kotlin value of format 7 that was ported to a record ([C729](C729-a-changed-value-class-gives-a-wrong-value.md)), and a counter that had wrapped ([S61](S61-a-counter-wraps.md)) | Builds before 0.1.0 stored the same bytes as for a right value. The steps of the upgrade cover both |

**Mended last.**

- After a cut between two versions, a removed field of a map's key came back ([S48](S48-a-cleared-field-comes-back-in-a-cut.md)). A `set` chose its spelling by rows that a lagging node still showed. It now asks which of those are removed, as it does for a record's fields. `HeirsTest#aLabelOfAKeyThatARemovalHasSeenStaysAway` failed without that.
- The folders of seven commits from long before 0.1.0 stopped the node ([D37](D37-new-fences-kept-the-old-format-number.md)), since their lineages lack a byte. One with a single flag is now read, and that flag stands for both, which can only keep more. Those commits are not in this history, so `LineageTest` makes such bytes by itself, and no real folder was tried.

**Cost.** A `set` under a key that is a record now fetches the old value, and asks once more while the nodes disagree about its rows.
