# Three modules for Tidewire, an SPI for processes, and two fixtures

A separate model review of the structure found that the chat server shipped the test kit, that every layer depended on all of
`Engine`, that most of `process.runtime` was one cycle, and that tests started real nodes in nine ways. No change here is meant to
alter what a node does.

| | Before | After |
| --- | --- | --- |
| Lines of Tidewire in the server's jar | 23,100 | 10,200 |
| Files of the six layers above `process` that name `Engine` | 55 | 2, which make it and install its observer |
| Classes of `process.runtime` that those layers import | 27 | 5 |
| The largest cycle of classes there, by `jdeps`, nested ones counted with their outer | 54 of 74 | 25 of 88, `process.spi` included |
| Test files that write a cluster's folder themselves | 45 | 4, and the fixture |

## Tidewire

`tidewire` is the chat. `tidewire-demo` and `tidewire-bench` kept their packages, so that unmerged work followed the move by itself.
They add their commands as a service. Three main classes would have been as simple, but `bin/tidewire` and the release's launcher would
each have needed a table of commands, and no one `--help` would list them all. A release is now two archives. The second holds
the demo, the benchmark, the test kit and fastutil, 6.6 MB in all.

Two mistakes reached the main branch for a few minutes. The launcher first joined the three class paths, so the chat was on it three
times, and Logback said so on standard output. The fix of that left the benchmark without any logger: the parent POM's test scope for
Logback overrides what a module inherits from a dependency. The tests saw neither, since they build their own class path.

`Testbed` and `Probe` are still in the jar of `process`, and so in the server's archive. They are documented in that package, and the
tests of `process` need them. The build was not timed before and after on a quiet machine.

## The SPI

| Option | |
| --- | --- |
| One interface for each role, such as clock, mailboxes and pids | The hub of each layer needs three or four, so every constructor and call on the way would change. Not built. |
| One interface with all that any layer uses | It would be `Engine` under another name. Not built. |
| **A small base, and a view for each kind of user** | Only declarations change. `TaskEngine`, with seven methods, is the one most used. The other five add 6 to 12 each. |

Three inversions did most of the work on the cycle. `Destination` sends through `MessagingEngine`, which it had to ask for anyway.
`SenderOutbox` knows an `OutboxOwner` in place of a process that might be null. And a process knows only `EngineCore`, which is the
superclass of `Engine`, so that no pointer is added between a process and its scheduler. Spawning, calls, local names, fan-outs and
`ProcessContext` now lie above the cycle. Crash reports take a `ProcessInfo`, and lie below it.

**What is left.** The 25 are one process and what bounds it: four classes that are one object, its turn, timers, monitors and stops,
the table and the budget. They use each other's fields directly, so an interface between them would list those fields and hide nothing.
The SPI has two small cycles of its own, of eight classes around the outbox and of four around `Caller`. `FanOut`, `ReceiverRows` and
`MailboxFit` stay concrete, since they read a mailbox for every delivery; interfaces for them were not measured. `ArchitectureTest`
lists these exceptions.

**Cost.** No field of a process changed. `bin/micro` ran old and new in turn, three times each on eight cores of a busy machine:

| | Before | After |
| --- | --- | --- |
| Bytes of an idle process | 124.4 to 125.2 | 124.5 to 125.5 |
| A message to an unnamed process, ns | 54 to 56 | 52 to 57 |
| To a named one by pid, ns | 110 to 127 | 111 to 134 |
| By name, ns | 126 to 165 | 133 to 136 |
| Spawns a second, millions | 1.7 to 2.4 | 2.4 to 6.7 |
| Local round trip, µs | 0.28 to 0.30 | 0.30 |
| Its 99th percentile, µs | 0.58 to 0.83 | 0.58 to 3.1 |

The spawns scatter too much to show a gain. The round trip looked 20 ns slower, so it ran in eight more pairs: both gave 0.28 to 0.32 µs,
with means of 0.303 and 0.304. The main job was not timed for this change alone. Seed 5 of the scenarios `processes`, `node`, `stranded`
and `topics` gave the same trace before and after, 307,000 lines in all.

Six planted bugs were refitted. The simulator caught its three. `bystander-waits-for-last-words` was missed in its one run on real nodes,
which were starved of cores for 77% of the time; the check excuses a false reason then. It was not run on quiet cores, and
`offers-pile-up` and `unbounded-mailbox` were only compiled.

## Fixtures

The six harnesses with a JVM for each node already shared `LocalCluster`. What five of them repeated was the plans, zones and
folder, which is now `ForkedCluster`. The benchmark gives its nodes options in place of files, as on separate machines, so it stays on `LocalCluster`.

`InJvmCluster` replaces `Plans`, the set-up of `StallingServers`, and the copies in 39 tests. Two of those had the same proxy, which is now
`StallingProxies`. It lies among the tests of `node`, since the test kit is built after that module. The change removed about 200 lines net,
and altered no assertion, wait or setting. Some zones, data folders and loopback addresses have other names, as do the nodes of `StateTest`.

`SocketNodes` stays, since it tests transports below the layer that has a `Node`. `NodeTest`, `GateTest` and Kotlin's `CartsTest` go on calling
`ClusterFolder` as a user would, and `AdminRelayTest` has nodes with names of its own.

With three test JVMs on the same two cores, `CutOffNodeTest` failed once in its set-up, before any fault: its first join was answered
`unconfirmed`, and the test demands `done`. Alone on those cores it passed. The test was not changed, and the old harness was not tried under that load.

## Checks from outside

In a fresh clone the demo started, the small steady workload passed, and so did both outside checkers in one short run with kills only.
After the split, the release passed its checks of the archives, the repository and the chat. That of Spring Boot failed, since it had no
network to fetch from. A link in the SPI's commit then stopped the release's Javadoc, which no test builds. Once that was mended,
the checks of the archives and the repository passed again; the other two were not repeated.

## Review

A separate model review read the split, the changes within `process` and the fixtures. It found no bug, and no weaker assertion or wait.
After the SPI it ran 180 fresh simulated runs, and opened a killed chat of five nodes that `9cbbb447` had written, which was whole.
