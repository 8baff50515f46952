# C6. After a restart of all nodes, one cut link keeps most kept processes down

**Found by** the search for bugs at `fd9fed19`, in the cluster and its codec.

**How it showed.** With five nodes and n3 cut from n4, 28 of 100 kept processes had returned after 300 s.

**Cause.** There were two. A node believed the ledger only if every member answered that very node. And a home of shared state that had asked another home before this had caught up never asked again, so with a seat out of its reach it never answered reads.

**Fix.** A node that has missed the same members for 10 s takes the word of another that reaches them all in the same view (`ClusterStability`). A stop is still read from a majority of its homes. A home that is waiting for a seat asks the other homes again every 3 s (`CatchUp`).

**Test.** `RevivalBesideACutLinkTest`.

**What failed on the way.** With the first change alone, 60 of 100 returned: not those whose shard had both n3 and n4 as homes.

**Cost.** The protocol of names has one more question. If no node reaches all members, processes still wait until one does, or until they are used.

**Review.** By reading `ClusterStability`, a witness vouches only for what it has seen itself, in the same view. The change to `CatchUp` was not reviewed.
