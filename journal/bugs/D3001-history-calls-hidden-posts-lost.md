# D3001. History leaves out posts, and calls them lost

**Found by** a model's test of retention on real nodes, with no fault. It was never released.

**How it showed.** A topic kept 20 kB. Its first post had a retry key, and the next 500 had none. History gave the posts 451 to 501 and then post 1, and said `lost`.

**Cause.** A young post with a key is shown although it is beyond the limits, and a seat hid what followed from wherever a read began. So a read from the start showed what a read from the middle passed over.

**Fix.** A seat works out what is hidden from its floor on, so that is always a beginning of the log. The posts behind one that its key keeps are shown with it, as they are kept with it.

**Test.** `RevisionsTest#historyHasNoHoleBehindAMessageThatItsKeyKeeps`, and the case `expired-is-called-lost`.

**Cost.** A read that begins among young posts beyond the limits goes through the outlines of those before them, up to 512 kB. Other reads do what they did.
