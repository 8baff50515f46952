# T7. Slow subscribers kept a quick one from catching up

**Found by** the search for bugs at `fd9fed19`, in topics.

**How it showed.** Between ten slow subscribers, a quick one was not live after 20 s. Alone it needed 0.2 s.

**Cause.** A relay fetched only for the newest and the oldest position, and the slow ones at both ends asked again every 10 ms.

**Fix.** Every third fetch is for whoever has waited longest. A lagging subscriber waits up to a second for its mailbox to be three quarters empty before it fetches again.

**Test.** `SlowNeighboursTest`.

**What failed on the way.** Nothing.

**Cost.** The newest and the oldest position each get a third of the fetches instead of half. Speed was not measured.

**Review.** By reading; nothing was found.
