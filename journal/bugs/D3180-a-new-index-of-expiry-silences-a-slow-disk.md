# D3180. Working out the index of expiry silences a slow disk

**Found by** a model that ran two stories of `SteadyStoriesTest` on other seeds than their own, and traced the largest writes.

**How it showed.** With disks of 100 kB a second and one silent seat, logs lost their names for 5 seeds of 60, and made too little progress for 3 more. With five disks of 400 kB a second, commits took over 3.4 requests for 4 seeds of 12. Nothing was lost.

**Cause.** When the rules of retention change, as they do after each start, every stripe visits its logs to index them anew. To write a log's row is to seal it. A step of the sealer touches 96 kB, because commits wait behind what it writes, but this step touched 512 kB, and all four stripes took it in the same moment. A seat then answered nothing for 3 s or more, although its disk worked all the time.

**Fix.** The step has the sealer's bound.

| | Before | After |
| --- | --- | --- |
| Seeds of 60 that fail the first story | 8 | 0 |
| Requests a commit in the second story | 3.00 to 3.63 | 3.00 to 3.35 |

**Tried first, and not kept.**

- Stripes that gather fewer payloads while batches are slow changed nothing, since these stories' stores gather none.
- `BatchLimit` compares a batch with the last small one, which may have waited behind sealing, so batches of 550 kB reach these disks. Comparing with the quickest of the last eight gave 3.00 requests for 19 seeds of 24 and 3.4 for the rest, and 6% fewer commits. By reading, it would hold a disk whose syncs are slow and uneven to the least batch.

**Test.** `ExpiryIndexTest`, in which a step touched 1.1 MB before.

**Cost.** A step indexes fewer busy logs, and applies fewer amendments. It still takes 64 quiet logs, and further steps follow at once where they did before. This was not measured on real nodes.
