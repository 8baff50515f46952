# W695. A node that is cut off keeps its clients, and a disconnect misses them

**Found by** a model's test of the chat on real nodes, at `3cbd999b`.

**How it showed.** A client stayed `interrupted` for as long as the cut lasted. Once its node had been removed, a disconnect got 204 and closed nothing.

**Cause.** Only a new session had a deadline. A disconnect asked only the members of the view.

**Fix.** A client that has been interrupted for 30 s is closed with 1013. A disconnect names a node as unconfirmed for 40 s after it fell silent, even if it is no member any more. Each node tells the asking one of such nodes, since that may have started after the removal.

**Test.** `CutOffNodeTest` and `DisconnectAfterARemovalTest`.

**Cost.** A timer for each interrupted session. A disconnect takes one more round trip. With a `repair-after-s` below 35, a node is removed before its clients have gone. If all other nodes restart in those seconds, none knows of it.
