# C430. A stream to a peer that has become far ends as too slow

**Found by** `CrowdsTest` and `WaitingInLineTest`, when eight more bytes in each ping shifted their random draws. They had passed by luck.

**How it showed.** One node's packets were delayed by up to 200 or 400 ms, on a link with room to spare. In one test its streams ended, as messages had waited 4 s, and subscribers were suspended. In the other it lost names.

**Cause.** A lane's window is what was acknowledged in 250 ms, or in three of the quickest round trips ever seen. Once a near peer's round trip grows to 250 ms, the window stays at its least, 32 KB.

**Fix.** A peer acknowledges every 16 KB as they arrive. So a larger acknowledgement shows that the link has been idle, and twice as much may follow, up to 128 KB.
To use recent round trips instead was rejected: they include the lane's own queue, which would then grow to 1.5 s.

**Test.** Those two. Their queues then ended too soon to test what they are for, so `CrowdsTest` has twice the crowd and `WaitingInLineTest` three times the topics, with the same assertions.
A longer delay was tried first, and showed what is left: a burst that 128 KB a round trip cannot carry in 4 s still ends the stream. So it did with 30,000 topics at 400 ms, and one case failed with 50,000 at 280 ms.

**Cost.** TCP also releases much at once after a loss. So on a narrow link that loses packets, a ping can wait behind 128 KB of each full lane, which is a second at 1 Mbit/s. A separate model review pointed that out. It was not measured.

**The second fix.** With 30,000 topics at 400 ms a stream still ended as too slow. Now a stream measures its quickest round trip anew whenever more live frames wait than its window lets out, although nothing is under way (`Pings#onProbe`). That ping has no queue of its own ahead of it, and is answered after 16 KB. On a narrow link it so adds at most 48 KB to the window, and such a link seldom runs dry. Pings of an idle stream would not do, since their answers wait up to 250 ms for the peer's next packet.

`WaitingInLineTest#aBurstToAPeerThatHasBecomeFarEndsNoStream` failed without that.

**That passed by its seed.** A model's review ran 24 seeds, and 7 failed: the window took four seconds to reach 400 KB, in each direction. So to a peer that is 300 ms away, a window that has run dry now grows fourfold at once, and shrinks by at most a quarter in each period. The test then passed for the seeds 1 to 24, of which the suite runs the first. From 200 ms on, the rule made the link of `SlowLinkTest` too fast for what that tests.

**Its cost.** If the peer stalls just then, the window is too large until the next quicker answer. On a far link that is also narrow, a loss can be followed by four windows.
