# S960. On slow links an added node never catches up

**Found by** a model's test of adding nodes, on real ones.

**How it showed.** Three nodes held 300 MB in 500 topics, and all links shared 50 Mbit/s. A fourth stayed at "catching up on 226 shards" for the last 80 s of the run. 634 MB were sent for a share of about 150 MB, and 57 requests failed.

**Cause.** Slowness made more work, in four ways.
- 512 repairs fetched at once, whatever they weighed.
- After 250 ms each asked another seat for the same blocks.
- A question was given up after 5 s, and a merge's after 10 s, although its reply only waited behind others. The reply was discarded, and asked for again.
- A spare sent each head, with its newest block, to all homes in every round until they were whole.

**Fix.**
- Repairs share a window of 512 KiB to 4 MiB, which shrinks while transfers take over a second (`Transfers`).
- A question's patience, and a merge's, counts from its seat's last answer to anything (`Silences`).
- A repair asks the home that owes it the fewest replies, and another only after 2 s of silence.
- A spare names a heavy head by its digest, and sends it only to a home that lacks it.

**Test.** `SlowLinkStoriesTest`: without the fix, four and eight times the share is sent. On real nodes the same case caught up in 40 s, with 232 MB sent. Two requests still failed: [S962](S962-merges-fill-a-slow-link.md).

**Cost, and options that lost.** The wire has one more question and one more reply. A node fetches 4 MiB a round trip at most. A seat whose disk hangs holds up the first repairs for 2 s, not 250 ms. A fixed window of 4 MiB lost: at 5 Mbit/s it still sent the share three times.
