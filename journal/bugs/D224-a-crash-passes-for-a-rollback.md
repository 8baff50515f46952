# D224. A crash just after a node's admission passes for a rollback

**Found by** the scenario `durable-topics`, before any release had it.

**How it showed.** After plain crashes the view recorded [a loss of logs](S221-lost-logs-go-unnoticed.md), which gives a shard's topics a gap. Shared state goes by the same judgement.

**Cause.** A folder counted as old unless its saved view had the node's last start. But a start can be admitted, and crash before it has saved that view.

**Fix.** Each start adds itself to the file `starts` before it takes part, and that proves as much.

| Seeds of `logs` with a loss on record, although no more disks were lost than is promised | |
| --- | --- |
| Before | 10 of 98 |
| With the file written in the background | 5 of 300. Three had a start that lived for under 10 ms |
| With a wait of up to a second for that write | 1 of 300 |

**Test.** `UnreadablePulseTest#norDoesOneWhoseLastStartNeverSavedTheViewThatAdmittedIt`.

**Limit.** A folder that took no write during a whole start cannot be told from one that was rolled back to before it. Beside two disks that are really lost, that is still a false alarm. [D380](D380-a-full-disk-passes-for-an-old-one.md) removed its usual cause.
