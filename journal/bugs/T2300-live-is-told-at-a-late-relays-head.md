# T2300. `Live` is told at the head of a relay that is late

**Found by** the benchmark's audit, on [starved nodes](../above-capacity.md): "A room was called live before the client had caught up".

**How it shows.** A client signs in on a node whose frames come late. It is told `live`, although it lacks posts that were acknowledged before it began to sign in. They follow as live posts, once and in order. Nothing is skipped, and the room is suspended in time if they stay away. But a program that takes `Live` for "I have all that was accepted before I asked" gets a wrong answer. The manual says only that the subscriber "has caught up".

**Cause.** A new reader is told its relay's head, and turns live if it stands there (`Cursor.onFeedAt`). The owner is asked only if it is behind that head, and in a recovery the relay's tail may answer in its place. So `Live` is as old as the frames that are still on their way to the node.

**Measured** on four nodes of two cores, with 30,000 users and 400,000 deliveries a second each, and without `CAP_SYS_NICE`. One was held to one core for 15 s. Each build ran once, on a shared machine. A copy of the audit compared each `Live` of a sign-in with the posts' receipts.

| | Today | With the candidate |
| --- | --- | --- |
| `Live` without a post from before the sign-in, on the starved node | 824 of 33,991 | 0 of 33,987 |
| The same on the other nodes | 27 of 100,639 | 0 of 100,624 |
| Of those, cases of the audit, which allows a second | 136 | 0 |
| Posts missed or repeated | 0 | 0 |
| Suspensions | 15,118 | 30,587 |
| Longest time from a sign-in to `Live` | 7.0 s | 10.5 s |

All 136 were on the starved node. They lacked 1 to 8 posts, of which the oldest was acknowledged 1.0 to 2.2 s before the sign-in began. At 330,000 deliveries the audit passed, with 288 such answers of at most 0.6 s. The ledgers of the earlier starved runs (27, 109, 295 and 7,801 cases) were not kept, so that this was their cause is inferred.

**Candidate,** in [experiments/live-from-the-owner](../../experiments/live-from-the-owner). A reader that brings a position turns live only once it has reached the head of a fetch that left after it asked. Its `LiveBehindARelayTest` failed without it: a subscriber behind a cut of one second heard `Live` and then the message.

It was not taken, since it costs a fetch for each room of each sign-in, and new readers no longer use [the relay's tail](../a-recovery-that-does-less.md). Its cost after a death was not measured. Two tests demanded the old rule, and failed with it: `CursorTest#anothersPageIsEnoughOnlyIfItReachesTheFeed` and `CrowdThatCatchesUpTest#aLaterReaderGetsThePageAndTheFramesSinceWithNoRoundTrip`. It leaves the `Live` that ends a suspension as it is.

**Fix.** A new cursor takes nothing from its feed until it has a head that is younger than its request, or has reached the head of such a page. Each head says when it was last known to be the topic's newest.

- A relay that attaches has that from its owner, and pays nothing.
- An attached relay waits for a ping to the owner's node before it tells a new subscriber its head, or gives its tail to a reader that has none. The pong follows all earlier frames. One ping is open for each link, and the next serves all topics and readers that come meanwhile.
- A ping alone is no proof, since a node whose lease has run out still answers. So the pong says whether its node holds all its names. If it does not say so, as release 0.1.0 never does, or if the link ends, the reader fetches from the owner.

The audit now allows a sign-in's `Live` no post that was accepted before the sign-in began, under any load or fault.

**Left as it was.** A `Reader` that is given `From.now()` without the time of a request begins where its feed stands. It may never be sent a head, and would then lose its first message. The chat always gives the time.

**Test.** `LiveBehindARelayTest`, `CrowdThatCatchesUpTest`, and the case `lateness/live-before-the-posts`. No test has the lease that has run out.

**Cost.** A sign-in waits for one round trip more, and for a silent owner's successor. A join makes one fetch more. [The figures](../telling-from-outside.md#cost) are with those of the lapse.

**Not built.** Ask the owner only while the stream from it lags. That would cost nothing in calm, and bound the error without removing it.

**The same words, for another reason.** One run with a slow disk had 130 cases, and all were the benchmark's mistake. `Hosting` takes a degraded node's clients for moved when the fault begins, but they stay until they are sent away. A node that they were to go to was killed meanwhile. So the survivors opened those clients a second time, and the audit set a sign-in of one copy before an earlier `Live` of the other. That is not mended, and such a workload's counts of missed posts are in doubt too.
