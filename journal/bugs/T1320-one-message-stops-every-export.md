# T1320. One message stops every export on its node

**Found by** a model's trial of the chat as a new user, with PostgreSQL, whose text cannot hold U+0000.

**How it showed.** The exporter got one batch for ever, and all rooms of the node waited behind it. `status` said that all was well. Retention then deleted the posts of 19 healthy rooms, which got a `Gap`.

**Cause.** A failed batch was tried again whole, and the replicas deleted by age and size without a look at the export's mark.

**Fix.** `ExportQueue` halves a failed batch until a topic fails alone. That one rests, and shares later batches only with others of its sort. It is given ever fewer messages, so all before the one at fault get out, and `status` can name its position. A node that exports says so with its limits, and the view records that. Replicas then keep every block above the log's mark.

| Considered | Why it lost |
| --- | --- |
| Skip the message, and give a `Gap` | A database that is down for a while would lose everything |
| One call for each topic | A thousand rooms would cost a thousand transactions |
| A pause that grows with the failures in a row | 30 refused rooms in one batch would hold a healthy one for minutes. The pause is 50 ms, and only a topic's own rest grows |
| Keep unexported messages for good, once a kind has had an exporter | Whoever drops an exporter would fill the disks, with no way to end it |

**Test.** `FailingExportTest`. `DurableExpiryTest#theExporterGetsAGapForWhatWasDeletedFirst` now makes sure that its messages are gone before it adds the exporter. They used to be deleted by the export's own read.

**Cost.** While its database is down, an exporter is called up to 20 times a second, where it was once in 13 s. A stuck topic can fill the disk, which then refuses the messages of all. A call that hangs still holds up its node, and is only reported.
