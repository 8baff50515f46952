# L763. Thirty machines fail their audit

**Where it stands.** They no longer collapse, and no stored post has been lost since [D1581](D1581-a-death-and-a-zone-lose-posts-that-a-slow-home-missed.md) was mended. This stays **open** because no run has passed its audit. [The newest](../120-machines-again.md) read every room back whole. On 120 machines some nodes once stayed behind for good after a partition, which [S3150](S3150-slow-homes-make-all-nodes-holders.md) and [W3151](W3151-a-slow-lessee-fills-every-wardens-time.md) mended. What is left there comes mostly from machines that have lost half of their cores. In [the runs of 0.1.0](../thirty-machines-for-the-release.md#what-stands-in-the-way), machines that lost cores to their hosts had slow sign-ins and late signals. In one of them, a survivor with half its cores left 311,839 deliveries neither delivered nor signalled when the run ended, since its workers were up to a minute behind. That silence is [W2460](W2460-a-late-node-leaves-its-clients-in-silence.md), and is mended. The losses of earlier runs [are traced](../where-the-time-goes.md#every-counted-loss). The rest of this page is about the first collapse.

**Found by** a model's [run on thirty machines](../thirty-machines.md), at `0d5451cd`.

**How it showed.** The cluster collapsed before any fault. The audit counted 312,380 lost deliveries, 106 gaps and 8 repeats. The ledgers are gone.

**Cause.** That run cannot be traced. Three bugs that were found on one machine fit parts of it: S810 the collapse, T811 the gaps, and W812 the repeats. The last run below shows one way to count lost deliveries with no post lost.

**What was tried on one machine.** The audit now reads back each room in which it has counted a loss, a gap or a repeat. These runs were each made once, with the chat of `0c4e54b5` and about half a core for each node. A fifth, with 8,000 users a node, did not get through its set-up.

| Run | Counted | Read back |
| --- | --- | --- |
| Four nodes, of which one returns with an empty disk. 184,454 posts failed and 2,294 were accepted | No loss, gap or repeat | |
| The same at an eighth of the rate, with the node stopped 3 s before its kill | 18 repeats, 5 gaps | No post was stored twice ([W812](W812-the-audit-counts-what-a-killed-node-forgot-as-repeats.md)). The gaps are [W1040](W1040-an-imported-stay-with-no-post-gets-a-gap.md) |
| Five nodes in a surge, of which three die for good | 26,402 missed, none of them lost | All were late |
| Likewise, and a survivor is stopped for 14 s before that, of which the audit is not told | 71,162 missed, 12,514 of them lost; 1 gap | 71,161 were late, and one counted as skipped |

No post was gone from a room that was read. The killed nodes' disks took part in the reading.

- **The lost deliveries** were on the stopped node. Its clients stayed live for over 5 s with no post and no signal, and then signed in again to rooms that never came back. That is a late signal, and still fails the run. The thirty machines had late signals too, and lost a zone during a repair.
- **The skipped one** was the audit's. The client had joined again, and got eight posts just before it was told `live`, whose positions it did not record ([W1050](W1050-the-audit-drops-a-rooms-first-posts.md)).
- **The last gap is not traced.** A client signed in after an unconfirmed leave, and its user joined again. It got an `EVICTED` gap to the position that it had, and then `left`, and missed no post. By reading, `Remainders` was not sure that it knew all of the user's stays.

| Option for reading | Why it lost |
| --- | --- |
| Keep the nodes running during the audit | Every clean run would pay for it, and a collapsed cluster may not answer |
| Have receivers enter each post's tag | Every delivery would pay for it, and it does not show what is stored |

**Test.** None is marked. No run on one machine has shown a post that was gone, and the ledgers that could name a cause are lost, so no test can be known to show this bug. `StoredCheckTest` has planted losses and repeats, and `SeparateMachinesTest#theHistoriesThatANodeReadsBackAreSetAgainstItsLedger` reads a real node.

**Cost.** A run that fails in this way starts its nodes once more and is audited twice. The disks are kept until then.
