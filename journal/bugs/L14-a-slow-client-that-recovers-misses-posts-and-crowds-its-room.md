# L14. A slow client that recovers misses posts, and has those of others refused

**Found by** running `shapes/busy-room-of-large-posts.json` before and after the fixes.

**How it showed.** The workload has a room of 40 with about 2,000 posts a second of 1 to 8 KB. A node dies at 3 s, and the 40 busiest sessions are slow from 8 to 16 s. On 16 quiet cores it passed four runs of four at `fd9fed19`, with nothing missed and about 20 overflows.
At `823ce348` it failed four of four, with no overflow. Nothing was lost unsignalled, repeated or reordered.
- 17,000 to 188,000 deliveries were missed, each with a gap. The audit allows that for a slow client.
- 118 to 169 posts of clients that were not slow were refused as `OVERLOADED`, and had to be sent again. This is what fails the audit. The examples were due at 16.0 s, when the slowness ends, and were accepted 30 to 130 ms later.

We traced both on eight shared cores. All those runs counted as above capacity, and so passed; the figures are from their ledgers. Each is one run.

| | missed by eviction | refused from 16 to 18 s, of clients that are not slow | overflows |
| --- | --- | --- | --- |
| `fd9fed19` | 2,370; 0 | 42; 49 | 38; 39 |
| `cd459ee8`, the last two with counters added | 0; 412; 57,351 | 177; 567; 598 | 0 |
| the same, without the pacing of L2 | 0 | 126 | 39 |
| the same, but a user leaves out no post while it holds some back | 556 | 411 | 0 |

So both were there before, and have grown.

**Cause of the gaps.** Since [L2](L2-a-user-that-catches-up-overflows-its-sessions.md) a user holds back the posts of a slow session, which used to overflow and fetch them from the room. When the client recovers, its user sends seconds' worth at once.
If the way to the session's node is then congested, the fix of [W17](W17-forwarded-posts-end-a-stream.md) leaves posts out and has the session fetch them. That takes for granted that they are new. These are not, and the room may have evicted them.
- *Proven:* the test shows this, and its control gets every post. In the runs only slow sessions of the busy room got such gaps, from 16.7 to 18.1 s, just after users had left out tens of thousands of held posts.
- *Not proven:* that this accounts for all of them. A session that is still replaying after the death ignores what is forwarded, and can fall behind the retention too, as some did at `fd9fed19`. The runs on quiet cores were not traced.

**Cause of the refusals.** The slow clients are also the room's busiest posters. Their posts wait in their sessions, or are refused as late and sent again. When all recover in the same moment, these reach the room together, and a room refuses everybody alike while over 2,000 wait for it.
- *Proven:* the test shows this. In the runs, one node passed on over 4,000 posts in a quarter of a second, where about 200 are usual. Most refusals of that second were for the room's backlog; the rest were for its congested relays or its strained node. Nearly all were in the busy room.
- *Guessed:* that L2 has made the burst larger, since the sessions now survive and stay live, where they used to come back one by one. And that the old audit excused what there was at `fd9fed19`, by the rule that [L6](L6-noise-excuses-every-overflow.md) removed.
- *Not tried:* real sockets. The gateway allows a connection 50 frames a second, so there it should take many slow clients that recover together.

A third cause showed later. A burst of posts pauses a node's attachment, which leaves a hole in what its users forward. A slow session meets that hole only when it catches up, and must then fetch it, just when the others' waiting posts push it out of the room.

**Fix.** A session times the calls of its client (`WatchedClient`). One that has held it up for 0.1 s, and for over a quarter of the time, counts as slow for up to 5 s more.
- Its posts are then paced (`Submitter`): eight short ones may be on their way until the session has read them in their rooms, and eight go in 20 ms at most. That widens in the last two seconds. The rest wait in order, and are refused after a second. If a replay has held up the session meanwhile, they go on instead, 256 at a time. A leave or a close sends them first.
- The session says so in its answers to marks. Its user then sends what it has held back in steps of 32 KB, and leaves none of it out. A node does that for 32 sessions at a time (`Exemptions`), so a crowd is abridged as before.

**Test.** `SlowClientThatRecoversTest`: `alsoIfTheWayToHerIsCongested` and `herWaitingPostsGetNobodyElsesRefused` were expected to fail, and now pass. Their client now blocks for 1.25 s, where it blocked for a moment. The first pretends the congestion.
Its other cases have the order and the bound of the posts that wait, and `CongestedForwardingTest#ofACrowdOfSlowSessionsOnlyAFewAreSentWhatWasHeldBack` has the crowd.

The workload and its audit are as they were. Here all four nodes shared seven cores of a busy machine, mostly with counters added. No run was above capacity in calm, and every run is listed.

| | verdict | missed | failed posts | recovery from the death, s |
| --- | --- | --- | --- | --- |
| before the fix | **all four fail**: 149, 172, 906 and 307 retried posts | 45,516; 117,236; 153,748; 57,356 | 4,001; 3,275; 2,649; 4,750 | 7.4; 8.1; 10.4; 8.6 |
| a bound on a node's open posts only | **fails**: 11 | 122,649 | 2,180 | |
| a window until they are read, and the exemptions | passes | 44,580 | 4,227 | |
| and the rounds of 20 ms | passes twice | 164; 45 | 5,098; 6,764 | 6.0; 8.4 |
| and a window that doubles each second | passes three times | 9,261; 0; 2,302 | 2,931; 6,152; 5,874 | 8.6; 8.3; 7.9 |
| the fix | **fails**, passes | 0; 3,045 | 6,543; 3,640 | 11.0; 8.8 |
| the fix, without counters | passes, passes, **fails** | 12; 0; 47 | 5,999; 7,049; 5,001 | 8.2; 8.9; 9.5 |

With the fix, no post of a client that was not slow was refused as `OVERLOADED` when the slowness ended. Its two failures, of 320 and 12 retried posts, are of another kind: their examples were `UNAVAILABLE` at 14.0 and 13.0 s, at the end of a recovery on saturated cores.
We count that under [L3](L3-a-recovery-takes-longer-than-ten-seconds.md). The third run before the fix had such posts too.
On 16 quiet cores, in turn, `584bc4bc` then failed three runs of three, and `c6885ed3` passed three of three. They missed 96,802, 5,770 and 75 deliveries against 175, 0 and 55, and failed 1,712 to 4,154 posts against 3,228 to 4,336.

**What failed on the way.** To leave out no post while some are held back was not enough by itself, and would have let a crowd end a stream. Nor was a bound on open posts: a room on the same node answers so fast that the burst was nearly as large.
At first, posts that a replay had held up kept the window of eight. On real sockets, a client that read 40 KB a second and made ten posts a second then had them wait for 20 s and rising, where they had waited 2.3 s before the fix (`#herPostsKeepUpWhileSheReadsAReplaySlowly`).

**Cost.** Two readings of the clock for each call of a client; speed was not measured. A client that was slow can post 400 short posts a second for about 3 s, and while it stays behind, as few as eight in 3 s. More of those clients' posts failed in the runs above.
A session's waiting posts, up to 4,096 short ones or 8 million characters, do not count towards the node's budget for mailboxes.

**What it does not do.** A slow client that has to fetch still gets a gap if it is further behind than its room retains, which here is about 10 s. The bound is for each session, so several hundred busy posters that recover in one room together can still overload it. On real sockets, only single slow clients were tried.
