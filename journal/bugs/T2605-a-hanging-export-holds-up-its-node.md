# T2605. An export that hangs holds up all topics of its node

**Found by** a model's reading of the journal.

**How it shows.** If a call of the exporter never returns, no other topic of that node is exported. Nothing is deleted before its export, so one stuck topic can also fill the disks, which then refuse everybody's posts.

**Cause.** Each kind has one process on a node that calls the exporter, with no deadline.

**Fix.** The calls run in a process of their own (`ExportCalls`). After 30 s in one it is killed, if other topics wait, which interrupts its thread and ends a wait for a socket or a lock. Its batch is split into 32, so two hangs single out the topic at fault. That one rests for up to eight times as long as it hung. Each interruption doubles the next call's time, so a slow exporter still gets through.

**Option that lost.** To go on beside the hanging call would hold up nobody. But an exporter is promised one call at a time, and one that shares a connection could then lose a batch in the other call's rollback. For the same reason, a call that ignores its interrupt is still waited for, as a handler that spins keeps its core.

**What failed on the way.** At first each call had a new process, so what an exporter sent in one batch could overtake what it had sent in the last.

**Test.** `FailingExportTest#soDoesOneOnWhichTheExporterHangs` and the three after it.

**Cost.** A change of process for each call. Other topics wait while a hanging one is tried, which soon is a ninth of the time. The first call that takes over 30 s beside waiting topics is repeated.
