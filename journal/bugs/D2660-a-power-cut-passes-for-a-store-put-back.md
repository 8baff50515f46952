# D2660. After a power cut, a sound store passes for one that was put back

**Found by** a model's reading of what the store assumes of Linux, and shown on real nodes with a forced order of write-backs.

**How it showed.** Five nodes lost their power. Three counted their logs as lost, and no room took posts until `recover`. Clients were then told of a loss, though every post was there.

**Cause.** The logs' store notes its progress inside its folder and beside it, and syncs neither note. A start took an inner mark below the outer one for a rollback. But Linux writes each file back by itself.

**Fix.** Where the marks disagree, the start reads the data: the table's sequence number, and the end of the journal's unbroken pages (`ClosedStore`). Each mark is written after what it vouches for was synced, so sound data is never behind the outer marks. A store that lacks one commit still is.

**Test.** `PutBackTest` loses each inner mark, and puts back the folder, the journal or the table. The case is `power-cut-with-marks`.

**Cost.** One more read of the journal and of the table's log, only at such a start.

**What lost.** To let the outer mark trail a synced inner one by a second costs a sync a second, and a rollback within that second would go unnoticed.
