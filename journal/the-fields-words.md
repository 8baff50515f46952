# The field's words, and one of each thing

A separate model review of the code's structure found three things. Internal classes had invented names, so a reader who knew
anti-entropy could not find it, and could not guess what a `Warden` was. Some small tools were written several times. And about 290
time constants lay in 148 files, with their relations stated only in comments.

None of the changes below was meant to alter what a node does. After all of them, 30 simulated runs (seeds 1 to 6 of `processes`, `state`,
`node`, `topics` and `saved`) had the same digests as at `9cbbb447`.

## The renames

222 classes were renamed in one step; the table is at the end. Before, 76 names stood for two or three classes each. Now only
`Subscription` does, since both are exported, and `ArchitectureTest` keeps it so. Older pages of this journal use the old words.

| Option | |
| --- | --- |
| A glossary | It existed, and every reader still had to learn it first. |
| Renaming package by package | Each step would conflict with all work under way. |
| **One script that can be run again** | It resolves names by package and imports. Unmerged commits went through the same script, and so did the planted patches: apply, rename, format, diff. |

Variables and comments followed by a list of words for each module. That was the risky half, since a variable that takes the name
of a field hides it without any error. Wrong guesses of the list: `BigDecimal.scale()` became `sizer()`, "summons" meant two
unrelated things and was also a verb, and one "ledger" in `state` was that of `names`.

**How it was checked.** The instructions, local slots and constants of all 3,956 class files were compared before and after. The renames
changed only two tests, which have a class's name in a string. The exported signatures are equal. A record's wire id hashes its
class's name, so nodes from before and after cannot be mixed; wire version 7 was not released yet. The one internal record that the
codec writes to a disk is `process.message.Trace`, and it kept its name. `OldFoldersTest` passed. A chat of five nodes, 1,113 users and 3,216 posts
was written by `9cbbb447`, killed amid changes, and read back whole: once after the renames, and once after all changes of this page.

**Left as it was.** "Seat" still means a place in a shard's group: `Replica` already names the node's side of two protocols, so no
list of words could tell them apart. "Buried" and the "link" of topics stay for like reasons. `names.site` became `names.rpc`
and `state.fact` became `state.crdt`, but no packages were merged.

## One of each

| | Before | Now |
| --- | --- | --- |
| Keyed hashes | A wyhash-like fold, a polynomial, and two rounds of SplitMix64 | `KeyedHash` is the last of these. Durable topics have stored its values, so SipHash would have been a second one, and was not tried. `KeyHashTest` pins them. |
| Varints | In the codec and in `state` | `Varints`. The benchmark's ledger keeps its own, since it sees only what is exported. |
| Log throttles | Five | `LogThrottle`. `CrashReports` stays, since it also sums up what it has left out, on a timer. |
| Queues that pace backlogs into a stream | Two | `Turns`, with the stricter rule of each. It was first put in `stream`, where `ArchitectureTest` refused it, since it asks for its thread. |

Nanoseconds a call, by [`experiments/one-of-each`](../experiments/one-of-each), in eight alternating runs on a busy machine: the best, and the worst.

| | Before | After |
| --- | --- | --- |
| Encode a post | 53, 89 | 52, 111 |
| Decode it | 53, 144 | 51, 198 |
| Encode 99 runs of dots | 403, 1,393 | 416, 1,331 |
| Decode them | 839, 1,371 | 826, 1,590 |
| Hash a post's key | 72, 107 | 73, 108 |
| Decode a set of 100 strings | 3,880, 6,147 | 4,710, 7,118 |

So the stronger hash costs about 8 ns for each element of a decoded set, and the rest is within the noise. Presence gave up the polynomial's
proven bound for the hash that posts' keys already rely on. `NameTable` and `RowTree` keep their own few lines. They hash parts of arrays in
place on the paths of recovery and of every write; a swap was not measured.

A search for runs of six equal lines found 272 pairs in the library. All but eight are alike only in shape, such as lists of fields, and none was merged.

## Timeouts

Putting all 290 in one place would part most of them from the only code that explains them. So a constant moved only if it
must fit another: 67 did, into one class for each module, and two each for `cluster` and `names`. Four copies of the 20 s after which a
disk hangs became one. No value changed. `TimingTest` asserts the relations, also across modules and against P2 and P4, and all held at
the first run. The tightest: a stream's 4.5 s of staleness and its tick leave 450 ms of P2's 5 s.

## Planted bugs

All 138 patches apply and compile. One, `offers-pile-up`, applied but called a method with an older signature, and was mended; it was not run.
Five were made again for the timeouts. The simulator catches four of them as before; the fifth needs real nodes, and was not run.

## Review

A separate model review found no bug. It compared the renamed records and enums with the classes that the library and the chat give
to the codec for storage, and none is among them. The former `KeyHash` gives the one pinned value that was tried. It read the merged
varints, throttles and `Turns`, and the moved timeouts' values. `TimingTest` asserts all that the deleted `TimeoutsTest` did. It ran no
fault test aimed at these changes, and missed that `FuzzTest` still loaded a class by its former name, which the whole suite found.

## Old and new names

| Package | |
| --- | --- |
| `process.message` | RecordScale → `RecordSizer`, Scale → `MessageSizer` |
| `process.runtime` | Agenda → `PendingActions`, Attachments → `CompositeAttachment`, Census → `MailboxCensus`, Chore → `EngineTask`, Errand → `MailboxTask`, Fit → `MailboxFit`, Handover → `DirectTurn`, Headroom → `StackHeadroom`, Lane → `OutboxLane`, Letter → `MailboxEntry`, Links → `LinkSet`, Losses → `LossSignals`, Mortal → `ProcessLifecycle`, Outbox → `SenderOutbox`, Outboxes → `SenderOutboxes`, Patience → `WaitDeadline`, Phantom → `PseudoPid`, Reports → `CrashReports`, Rows → `ReceiverRows`, Staging → `StagedEffects`, Summons → `TrackedMessage`, Unborn → `UnstartedProcess` |
| `process.schedule` | Arrivals → `InjectionQueue`, Baton → `WorkPermit`, Roster → `WorkerIds` |
| `process.supervision` | Escalation → `SupervisorEscalation`, Request → `SupervisorRequest`, Restarts → `SupervisorRestarts` |
| `cluster.codec` | Kind → `ValueKind`, Readers → `ValueReaders`, Tree → `ValueTree`, Writer → `ValueWriter`, Writers → `ValueWriters` |
| `cluster.membership` | Archive → `AgreementStore`, Convener → `EpochProposer`, Electorate → `VoterSelection`, Location → `NodeLocation`, Peers → `ConnectedPeers`, Pulse → `FolderPulse`, Pulses → `RollbackDetector`, Steward → `Reconfigurer`, Witness → `EpochAcceptor` |
| `cluster.placement` | Placement → `ReplicaPlacement`, Round → `PlacementRound`, Seats → `GroupSeats` |
| `cluster.protocol` | Registrar → `LogRegistrar` |
| `cluster.remote` | Arrivals → `ArrivalChecks`, Birth → `SpawnMessage`, Control → `SessionControl`, Crowd → `WaitingSenders`, Later → `SessionTimer`, Nursery → `RemoteSpawner`, Peers → `RemotePeers`, Throttle → `SenderThrottle` |
| `cluster.stream` | Control → `StreamControl`, Ending → `StreamEnding`, Inbox → `StreamInbox`, Outbox → `StreamOutbox`, Switchboard → `StreamManager`, Traffic → `StreamTraffic`, Warnings → `CutWarnings` |
| `cluster.transport` | Resolver → `HostResolver` |
| `state.crdt` | Attendee → `PresenceOwner`, Digest → `OutlineDigest`, Ledger → `CausalContext`, Mint → `DotAllocator`, Trace → `RemovalIntent` |
| `state.handle` | Children → `ElementRows`, Handle → `SharedHandle`, Location → `ValueLocation`, Subscriber → `StateSubscriber` |
| `state.memory` | KeyIndex → `RootIndex` |
| `state.message` | Answer → `QueryAnswer`, Update → `FeedUpdate`, Urgency → `WriteUrgency` |
| `state.peer` | Alarm → `OnDemandTimer`, Outbox → `BatchingOutbox`, Peers → `StatePeers`, Word → `RollCallReply` |
| `state.read` | Canvass → `HoldersRead`, Lookup → `HomeRead`, Reader → `ReadCoordinator`, Subject → `MirrorSubject` |
| `state.repair` | Custodian → `HorizonReporter`, Donor → `AntiEntropyServer`, Offerer → `HintedHandoff`, Orphans → `OrphanedIntents`, Puller → `AntiEntropyClient`, Traffic → `RepairTraffic` |
| `state.replica` | Backlog → `RowBacklog`, Feeds → `ChangeFeeds`, Line → `JobQueue`, Replica → `StateReplica`, Searches → `ShardSearches`, Sweeper → `PresenceSweeper` |
| `state.service` | Glimpse → `ValuePreview` |
| `state.store` | Rows → `RowReader`, Shard → `StoredShard`, Shards → `StoredShards`, Store → `FactStore` |
| `state.write` | Admission → `WriteAdmission`, Attendance → `LocalPresence`, Delivery → `DeltaDelivery`, Ending → `MutationEnding`, Traces → `RemovalIntents`, Writer → `WriteCoordinator` |
| `log.blocks` | Answerer → `ReadServer`, Canvass → `QuorumRead`, Upkeep → `RetentionSweeper` |
| `log.holder` | Gathering → `GroupCommit`, Holder → `LogHolder`, Links → `SeatLinks`, Round → `QuorumRound` |
| `log.runtime` | Peek → `HeadRead`, Site → `LogContext` |
| `log.seat` | Page → `MergePage`, Seats → `LogSeats` |
| `log.store` | Calendar → `ReminderIndex`, Held → `CachedSlot`, Packer → `CommitEncoder`, Rows → `LogLayout`, Slot → `LogSlot`, Store → `StorePipeline` |
| `log.wake` | Waker → `ReminderScheduler` |
| `log.wire` | Digest → `EntryDigest`, Entry → `SeatEntry`, Operation → `LogOperation`, Question → `LogQuestion`, Reply → `LogReply` |
| `names.directory` | Lookup → `HolderLookup`, Registrar → `NameRegistrar`, Sighting → `LookupResult` |
| `names.keeping` | Auditor → `LedgerRecovery`, Bookkeeper → `LedgerClient`, Calm → `ClusterStability`, Departure → `EntityDeparture`, Enrolment → `ActivationRecord`, HandOver → `EntityHandoff`, Headway → `ShutdownProgress`, Heir → `NextOwner`, Keeper → `EntityHost`, Kind → `EntityKind`, Latecomers → `SlowStarts`, Ledger → `EntityLedger`, Market → `HostSelector`, Mover → `Rebalancer`, Obstacles → `BlockedRetries`, Quest → `RetryLoop`, Restart → `EntityRestart`, Restarts → `EntityRestarts`, Reviewer → `LedgerReconciler`, Seeker → `EntityLocator`, Sweep → `KindSweep`, Urgency → `SearchUrgency`, Ward → `Activation`, Warden → `Failover`, Worker → `EntityProcess` |
| `names.lock` | Ballot → `ClaimVotes`, Bench → `ReplicaSet`, Chores → `ShardTasks`, Docket → `LockBatcher`, Holder → `LockHolder`, Poll → `VoteCounter`, Replica → `LockReplica`, Replicas → `ReachableReplicas`, Shard → `ShardHolds`, Tenant → `GrantedLease`, Terms → `LeaseTerms` |
| `names.route` | Lobby → `SendBuffer`, Parcel → `BufferedSend`, Resolver → `NameResolver`, Slot → `RouteSlot`, Trail → `SendTrail` |
| `names.runtime` | Desk → `NamesClient`, Handle → `AbstractHandle` |
| `names.rpc` | Agenda → `TaskQueue`, Backlog → `JobBacklog`, Request → `RpcRequest`, Site → `NamesRpc` |
| `names.wire` | Answer → `NamesAnswer`, Pleas → `LockOperations`, Question → `NamesQuestion`, Spelling → `Utf8Name` |
| `topics.admission` | Door → `NodeAdmission` |
| `topics.log` | Index → `OffsetIndex`, Row → `HeaderRow` |
| `topics.owner` | Attachments → `RelayAttachments`, Heirs → `NextOwners` |
| `topics.relay` | Delivery → `RelayDelivery`, Serial → `SerialExecutor`, Subscriber → `RelaySubscriber`, Trail → `OwnerTrail` |
| `topics.runtime` | ExportPatrol → `ExportScanner`, Survey → `SubscriberSurvey` |
| `topics.wire` | Answer → `TopicAnswer`, Entry → `TopicEntry`, Links → `TopicLinks`, Question → `TopicQuestion`, Searches → `OwnerSearches`, Turns → `AnswerTurns` |
| `node` | Admission → `ClusterJoin`, Departure → `NodeDeparture`, Ownership → `FolderOwnership` |
| `node.admin` | Relay → `AdminRelay`, Reply → `AdminReply`, Request → `AdminRequest`, Routes → `HttpRoutes` |
| `node.command` | Down → `DownCommand`, Operation → `AdminCommand`, Page → `PageCommand`, Table → `TextTable` |
| `node.inspect` | Census → `ProcessCensus`, Genealogy → `TreeBuilder`, Glance → `ProcessSummary`, Subject → `InspectedNode`, Survey → `ClusterSurvey`, Tree → `ProcessTree` |
| `node.metrics` | Words → `TagValues` |
| `node.stall` | Patient → `WatchedThread`, Pulse → `LoopProbe` |
