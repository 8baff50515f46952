# D3003. One slow clock dates all posts while another node is away

**Found by** a model's test of clocks on real nodes. It is in 0.1.0.

**How it showed.** Of three nodes, one was ten minutes slow. Once another was stopped, all new posts were dated ten minutes early, for good.

**Cause.** With just a majority heard, a node took the slowest clock. That is the safe side for deleting, but not for dating.

**Fix.** If the clocks that are heard leave the median in doubt, a node keeps the time that it has, as long as that lies between them. A node that has just started takes that time from a peer.

**Test.** `AgreedTimeTest#oneWrongClockDatesNothingWhileAnotherNodeIsAway`, and the case `one-slow-clock-dates-all-posts`.

**Cost.** One more number in the answer to a question for the time, which 0.1.0 passes over. If no running node has ever heard enough clocks to tell, the slowest still counts.
