# L14. A slow client that recovers misses posts, and has those of others refused

**Found by** a tester who ran `shapes/busy-room-of-large-posts.json` before and after the fixes. It is open.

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

**Test.** `SlowClientThatRecoversTest`: `alsoIfTheWayToHerIsCongested` and `herWaitingPostsGetNobodyElsesRefused` are expected to fail. The first pretends the congestion.

**What failed on the way.** We had a user leave out no post while it held some back. Four sessions still got gaps, perhaps since a reader that lacks one post drops all that follow and fetches them. It would also let a crowd that is behind send its posts into a congested stream, which is W17 again. So it was not kept.

Nothing was built against the refusals. A room would have to refuse its heaviest posters first, or a session bound its open posts, and either changes who is refused in every overload.
L2 and W17 stay, since they were worse: with no fault, they ended the sessions of quick clients and the streams between nodes.
