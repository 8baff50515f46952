# T3154. A cut from a hundred nodes has the relays searched two hundred times

**Found by** a model's reading of the profiles of [the second run on 120 machines](../120-machines-again.md).

**How it showed.** Nodes of the minority gave signals 5 to 6 s after the cut. Half a second of their workers' time went into `RelayTable.tell`, of about two that they had until the deadline.

**Cause.** Each link's long silence, end and return went through the whole table of relays.

**Fix.** One pass runs at a time, and the next takes all the news that has come meanwhile (`TablePasses`).

**Test.** `TablePassesTest#theLossOfAHundredLinksTakesTwoPasses`. It is of the new class, so the old code could not run it. That made one pass for each link.

**Cost.** The relays of a second dead node are told after those of the first, and not in turn with them. A look at a relay takes a hash look-up.
