# T2605. An export that hangs holds up all topics of its node

**Found by** a model's reading of the journal.

**How it shows.** If a call of the exporter never returns, no other topic of that node is exported. Nothing is deleted before its export, so one stuck topic can also fill the disks, which then refuse everybody's posts.

**Cause.** Each kind has one process on a node that calls the exporter, with no deadline.

**Why it is open.** No fix has been tried. One is to give each call a deadline, and to refuse new posts only in the stuck topic.

**Test.** `FailingExportTest#soDoesOneOnWhichTheExporterHangs` is marked.
