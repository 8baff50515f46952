# T634. A restore gives old messages new positions

**Found by** a model's test of restores on real nodes, at `3cbd999b`.

**How it showed.** An exporter that was behind at the backup got the same messages again under other positions. Stored by position, 50 bookings made 100 rows.

**Cause.** A log knew only its present epoch, and export and history gave that to every message.

**Fix.** A head keeps the id, the shift and the end of its last 16 earlier epochs.

**Test.** `RestoredTopicTest#messagesKeepTheirPositionsInHistoryAndExport`.

**Cost.** Each commit takes 24 bytes more for each restore that its log has been through. That is part of format 8. Epochs that ended under format 7 are unknown, so their messages keep the positions that format 7 last gave them.
