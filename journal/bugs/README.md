# Bugs

**The open ones are listed in the [known issues](../../README.md#known-issues).** This is the archive, with one page for each bug: how it showed, its cause, its fix, its test and what the fix cost.
Those marked *open* are not, or not wholly, fixed.

**Processes and supervisors**
- [R1](R1-busy-processes-starve-mail-from-outside.md). Processes that always have work starve the network, the timers and kills
- [R2](R2-calls-to-a-slow-receiver-fill-the-heap.md). Calls to a slow receiver run the node out of memory
- [R3](R3-a-census-of-mailboxes-stops-the-network.md). When the mailbox budget is passed, the node falls silent
- [R4](R4-a-burst-of-posts-ends-a-large-room.md). A burst of posts to a large room kills most of its healthy members
- [R5](R5-brief-waits-hold-up-everybody.md). Handlers that block for a few milliseconds hold up everybody
- [R6](R6-native-waits-hold-up-everybody.md). Handlers that block in native code hold up everybody
- [R7](R7-exit-signals-are-an-unbounded-mailbox.md). Exit signals of links are an unbounded mailbox
- [R8](R8-a-fan-out-stalls-beside-blocking-calls.md). A large fan-out never reaches most receivers while handlers make blocking calls
- [R9](R9-a-deploy-ends-a-remote-transient-child.md). A deploy ends a transient child on another node for good
- [R10](R10-hanging-starts-are-retried-for-ever.md). A child whose starts hang is restarted for ever
- [R11](R11-a-busy-crowd-holds-up-idle-processes.md). A crowd of busy handlers still holds up idle processes (*open*)
- [R12](R12-signals-and-recovery-miss-their-share.md). Signals and recovery do not get their share beside long turns
- [R13](R13-one-crash-in-a-recovery-ends-a-supervisor.md). During a recovery, one crash can end a supervisor
- [R14](R14-a-restart-that-fails-of-a-loss-counts-in-full.md). A restart that fails in a call to a lost node counts in full
- [R15](R15-a-quick-root-is-reported-as-failed.md). A root that finishes its job quickly is reported as failed
- [R16](R16-a-sublist-keeps-its-list-uncounted.md). A `subList` in a message keeps its whole list, uncounted
- [R17](R17-a-sender-stays-held-back-for-stuck-receivers.md). A sender stays held back although its receivers are stuck
- [R18](R18-a-crowds-signals-are-late.md). The signals of a quarter of a million watchers are late

**Operating**
- [W1880](W1880-a-blocked-log-freezes-the-gateway.md). A blocked log freezes the gateway, and nothing shows it
- [W1881](W1881-the-api-drops-its-129th-connection.md). The server API drops its 129th connection unanswered
- [W1882](W1882-one-odd-key-stops-all-sign-ins.md). One odd key of a provider stops all sign-ins
- [W1883](W1883-no-post-during-a-replay.md). A member cannot post while it catches up
- [W1884](W1884-deadlines-end-slow-transfers.md). Deadlines end transfers that are making progress
- [W1885](W1885-a-room-called-dot-dot.md). A member of the room `..` cannot be removed
- [W1886](W1886-a-host-with-an-underscore.md). `--url` refuses a host with an underscore
- [W1887](W1887-a-slow-clock-refreshes-too-late.md). A device with a slow clock refreshes its token too late
- [D1890](D1890-a-broken-backup-is-called-whole.md). A backup that lacks a store is called whole
- [W1891](W1891-recover-confirms-unasked.md). `recover` confirms nodes that the operator never saw

**Ordinary deployments**
- [C276](C276-equal-protobuf-messages-are-different-elements.md). Equal protobuf messages are different elements
- [R270](R270-handlers-get-the-wrong-class-loader.md). Handlers get the wrong class loader
- [D271](D271-a-store-that-can-never-open-passes-for-a-failing-disk.md). A store that can never open passes for a failing disk
- [D272](D272-renewed-certificates-are-never-read.md). Renewed certificates are never read
- [D273](D273-a-service-called-troupe-node-stops-every-node.md). A Service called `troupe-node` stops every node
- [D274](D274-the-admin-endpoint-turns-ordinary-http-away.md). The admin endpoint turns ordinary HTTP away
- [D275](D275-the-locale-leaks-in.md). The locale leaks in

**Between nodes**
- [C1](C1-a-move-loses-messages-that-are-being-decoded.md). A move loses messages that a worker is still decoding
- [C2](C2-only-one-address-of-a-seed-is-reached.md). Of a seed's DNS addresses only one is reached
- [C3](C3-a-node-of-another-cluster-makes-nodes-exit.md). One node of another cluster can make healthy nodes exit as "replaced"
- [C4](C4-a-successor-overtakes-the-last-messages.md). The successor of a moved process overtakes its last messages by name
- [C5](C5-a-twin-of-the-leader-keeps-a-node-out.md). A stray twin of the leader keeps a restarted node out for good
- [C6](C6-one-cut-link-keeps-processes-down.md). After a restart of all nodes, one cut link keeps most kept processes down
- [C7](C7-old-elements-cannot-be-removed.md). After a field is widened or removed, old elements of a shared set can never be removed
- [C8](C8-a-changed-type-gives-a-wrong-value.md). A changed type of a field gives a wrong value
- [C9](C9-the-next-stream-overtakes-the-end-of-a-session.md). A worker that ends a session can be overtaken by the next stream
- [C10](C10-many-senders-overflow-a-healthy-stream.md). Many processes that each send once overflow a healthy stream
- [C11](C11-a-crowd-blocks-the-networks-thread.md). A crowd that offers or links to a process on another node blocks the network's thread
- [C12](C12-confirm-clears-a-start-that-has-not-handed-over.md). After `confirm` of a replacement from a snapshot, an agreed read lacks an acknowledged write and says `byAllHomes`
- [C13](C13-crossed-foundings-bind-nodes-to-two-clusters.md). After crossed foundings, a first start binds the nodes to two clusters, and none gets ready

**Shared state**
- [S1](S1-a-blocked-stage-stops-the-handover.md). A removed node never hands over if the application blocks in a stage of a future
- [S2](S2-replaced-nodes-that-restart-never-hand-over.md). Replaced nodes that restart before the heal never hand over
- [S3](S3-a-fence-drops-another-writers-add.md). A kept process's fence drops another writer's acknowledged add
- [S4](S4-a-slow-node-never-catches-up.md). A node with a slow disk never catches up while the others go on writing
- [S5](S5-a-store-with-many-fences-never-opens.md). A store with millions of fences can never be opened again
- [S6](S6-many-reads-of-a-large-value.md). Many reads of one large value kill the node that answers them
- [S7](S7-a-large-removal-kills-its-sender.md). A large removal makes a message of over 72 MiB, and the node that sends it dies
- [S8](S8-old-writers-make-heals-slow.md). After some thousands of starts, every heal misses the 3 s and sends hundreds of megabytes
- [S9](S9-a-rolling-restart-forgets-a-removed-node.md). A rolling restart makes the cluster forget a removed node, whose old add then undoes a remove (*open*)
- [S10](S10-a-disk-that-comes-back-undoes-a-remove.md). A disk that comes back after an empty one undoes a remove
- [S11](S11-changed-records-as-elements-and-keys.md). After a record has changed, elements cannot be removed and map entries split in two
- [S12](S12-a-disk-that-hangs-while-it-opens.md). A disk that hangs while the store opens keeps every other restarting node from becoming ready
- [S13](S13-chosen-names-remove-other-entries.md). A process that joins two groups with chosen names removes other processes' entries
- [S14](S14-many-counters-add-rows.md). Beyond 100,000 counters on a node, each increment adds a row for ever
- [S15](S15-a-damaged-log-drops-commits.md). A flipped bit in RocksDB's log drops all later commits without a word
- [S16](S16-a-backup-lacks-a-write.md). A backup can lack a write that was acknowledged before it
- [S17](S17-a-remove-misses-an-add-on-stand-ins.md). A remove misses an acknowledged add that nodes in its reach have
- [S18](S18-a-delete-undoes-the-next-join.md). A `delete` undoes the join that follows it
- [S21](S21-a-remove-that-took-effect-is-refused.md). The remove of a record takes effect, and ends as `Refused`
- [S22](S22-a-fence-erases-a-newer-versions-fields.md). A kept process's `set` in a partition erases a newer version's fields
- [S23](S23-sets-of-two-versions-remove-each-other.md). Concurrent `set`s of one entry by two versions remove each other
- [S24](S24-a-set-erases-fields-under-another-spelling.md). An old version's `set` erases the new fields of a value whose key has changed too
- [S25](S25-a-late-add-of-another-version-undoes-a-remove.md). A kept process's late add from another version undoes its remove
- [S30](S30-each-call-under-a-record-reads-the-whole-collection.md). Each remove, `set` and read of an entry under a record reads the whole collection
- [S31](S31-an-entry-that-moves-is-read-as-empty.md). An entry that two versions set in turn is read as empty
- [S32](S32-a-remove-in-onstop-ends-unknown.md). The remove of a record by a process that stops ends as `Unknown`
- [S33](S33-an-agreed-read-trusts-one-home-about-spellings.md). After a heal, `readAgreed` of an entry lacks what another version has set
- [S34](S34-removes-of-records-run-one-at-a-time.md). Removes of records whose constructor fills in a field run one at a time
- [S35](S35-a-set-without-homes-leaves-the-earlier-value.md). A kept process's `set` without homes leaves its earlier value under another spelling
- [S36](S36-a-large-change-ends-subscriptions-to-one-entry.md). A change of over 100,000 entries ends the subscriptions to any other entry of that map
- [S37](S37-closing-many-subscriptions-stalls-a-home.md). When many subscriptions to the entries of one map end, a home stalls
- [S38](S38-removes-of-two-versions-take-each-others-adds.md). Two versions that remove and add at once remove each other's add
- [S19](S19-a-crowd-that-publishes-blocks-shared-state.md). A crowd that publishes to a group blocks the thread of shared state
- [S20](S20-two-queues-count-messages-and-not-bytes.md). What waits for a group's members or for a slow subscription is counted in messages, and not in bytes
- [S29](S29-a-damaged-current-is-never-set-aside.md). A store whose file `CURRENT` names a missing manifest is never set aside
- [S39](S39-small-changes-of-a-large-entry-end-a-subscription.md). Small changes of a large entry end a healthy subscription
- [S40](S40-a-lens-removes-what-nobody-removed.md). A home that comes back removes a kept process's entries that nobody removed
- [S41](S41-a-write-among-three-linked-nodes-ends-unknown.md). A write among three linked nodes ends `Unknown`
- [S42](S42-a-new-constant-makes-a-collection-unreadable.md). A new enum constant in one element or key makes the whole collection unreadable to an older version
- [S43](S43-a-value-under-a-second-key-is-hidden.md). An older version does not show a kept process's value under a second key
- [S44](S44-an-overwritten-value-comes-back.md). A value that a kept process has overwritten comes back beside another writer's
- [S45](S45-a-revoked-constant-comes-back.md). A new enum constant that an earlier run has taken out comes back
- [S46](S46-a-page-lacks-what-lies-behind-a-new-constant.md). A page lacks elements under another version's key, if the first there has a new constant
- [S47](S47-a-late-row-hides-a-revocation.md). A kept process's late write hides another writer's revocation of a new constant
- [S48](S48-a-cleared-field-comes-back-in-a-cut.md). In a partition, a `set` after a `clear` brings back a field that the `clear` had seen
- [S49](S49-a-reminder-removes-what-a-setting-told-apart.md). After a restart, a reminder removes an add that a setting had told apart
- [S50](S50-a-replaced-jar-gives-a-false-fingerprint.md). In an upgrade, a reminder removes an add that the old version had told apart
- [S51](S51-a-dead-stand-in-keeps-a-write-open.md). A stand-in that dies before its announcement keeps a write open for ever
- [S60](S60-a-remove-on-a-slow-link-has-no-effect.md). An acknowledged remove on a slow link has no effect
- [S61](S61-a-counter-wraps.md). A counter wraps
- [S62](S62-a-moved-class-gives-wrong-answers.md). A class that has moved gives wrong answers
- [S63](S63-an-upgrade-changes-stored-values.md). An upgrade from `fd9fed19` changes stored values
- [S64](S64-a-failed-upgrade-locks-the-old-build-out.md). A failed upgrade locks the old build out
- [S65](S65-a-build-would-take-up-a-later-ones-copy.md). A build would take up the unfinished copy of a later one
- [S200](S200-an-unsent-removal-hides-a-noted-add.md). The note of a removal that was never sent hides an add
- [S220](S220-a-crash-forgets-a-stale-store.md). A crash just after a store is set aside forgets that, and so the salvage
- [S221](S221-lost-logs-go-unnoticed.md). The loss of three seats' logs goes unnoticed
- [S223](S223-a-returning-seat-deletes-the-only-copy.md). A seat that was given up and comes back deletes the only copy of a save
- [S225](S225-a-second-cut-outlasts-a-write.md). A second cut makes a write end `Unknown`, although three nodes stay in reach
- [S240](S240-a-sweep-writes-over-the-only-copy.md). After a loss, a sweep writes over the only copy of a save
- [S241](S241-one-wrong-clock-hides-records.md). One seat with a wrong clock makes a reader skip records
- [S242](S242-a-deposed-holder-goes-on-after-a-sweep.md). A deposed holder of an empty log goes on after a sweep
- [S243](S243-a-full-disk-stays-full.md). A nearly full disk refuses posts for good
- [S310](S310-a-reminder-that-threw-does-not-come-again.md). A reminder whose handler threw does not come again in an entity that is soon passivated

**Names and kept processes**
- [N1](N1-closing-refuses-writes-of-the-stop-hook.md). Closing a node refuses what kept processes write in `onStop`
- [N2](N2-a-normal-end-is-reported-as-no-connection.md). A process that ends normally can kill those that are linked to it, or be run again
- [N3](N3-giving-up-a-large-kind-costs-all-names.md). Giving up a large kind costs the node all its names
- [N4](N4-a-backlog-overflows-the-successor.md). After a move, the messages that have waited overflow the successor's mailbox
- [N5](N5-a-link-ends-a-kept-process-for-good.md). A kept process that is killed through a link on its own node is forgotten for good
- [N6](N6-a-resting-singleton-is-lost-in-a-drain.md). A singleton that rests while its node is drained never starts again
- [N7](N7-a-drain-ends-early-after-brief-trouble.md). A drain reports success without moving anything, after a second of trouble
- [N8](N8-monitors-use-up-the-room-for-messages.md). Monitors of a name use up the room for messages
- [N9](N9-a-stale-cache-after-a-pause.md). After a pause, a node can send by name to the former holder for good
- [N10](N10-an-old-view-calls-a-held-name-vacant.md). A node with an old view calls a held name vacant
- [N11](N11-last-sends-keep-a-process-down.md). A last send to an unreachable name keeps a kept process down, and its own mail is dropped
- [N12](N12-a-long-stop-hook-drops-messages.md). A stop hook of over 10 s makes a move drop messages
- [N13](N13-a-drain-outruns-its-heirs.md). A drain stops processes faster than their heirs start them
- [N14](N14-a-long-reason-stops-the-node.md). A long exit reason of a process that was given up stops its node
- [N15](N15-the-colocator-starts-stopped-processes.md). The `Colocator` starts processes that were stopped, and one bad id ends it
- [N16](N16-closing-leaves-sends-and-monitors-open.md). `sendTracked` and `whenDown` of a name never complete if the node is closed while they wait
- [N17](N17-a-monitor-of-the-holders-pid-misses-a-drop.md). A sender that monitors the holder's pid is not told when its message by name is dropped
- [N18](N18-the-check-of-p3-uses-the-wrong-view.md). The simulator's check of P3 uses the wrong view
- [N19](N19-a-move-lets-messages-in-to-a-process-that-is-stopping.md). A move or a stop lets waiting messages in to a process that is already passivating
- [N20](N20-a-holder-that-is-behind-loses-a-new-senders-messages.md). A holder that is behind loses the messages of a new sender
- [N21](N21-a-move-drops-what-has-waited-for-room.md). A move drops what has waited for room
- [N22](N22-a-backlog-never-drains-and-its-sender-is-refused.md). In a large cluster a backlog never drains, and its sender is refused
- [N23](N23-a-fault-during-a-move-breaks-the-15-s.md). A fault during a move keeps a message waiting beyond its 15 s
- [N30](N30-a-paced-backlog-turns-a-normal-end-into-no-connection.md). A backlog that is paced turns a normal end into `NO_CONNECTION`
- [N31](N31-a-dead-process-stops-and-starts-others.md). A dead process can still stop and start kept processes, launch others, and publish to a group
- [N32](N32-offers-overflow-a-mailbox.md). Offers overflow a mailbox, behind a send by name or by their weight
- [N33](N33-offers-to-many-processes-fill-a-node.md). Offers to many slow processes of another node fill its budget
- [N34](N34-a-process-started-during-a-cut-stays-down.md). A kept process that was started during a partition stays down if its node dies before the heal
- [N35](N35-fetches-of-many-signals-fill-the-heap.md). When many watched senders end together, their fetches fill their node's heap
- [N36](N36-a-dead-process-changes-groups-and-subscriptions.md). A dead process can still change the groups and subscriptions of others
- [N37](N37-one-offer-each-fills-a-node.md). One offer each to many busy processes fills their node
- [N38](N38-a-revival-waits-for-a-dead-home.md). A process that was started during a cut waits for the dead node's copy of the ledger
- [N39](N39-an-orphan-without-a-host-keeps-lists-incomplete.md). A kept process whose kind no node hosts keeps every list of subscribers incomplete
- [N40](N40-refusing-offers-to-idle-processes-is-a-deadlock.md). A pipeline deadlocks when a nearly full node refuses offers to idle processes
- [N41](N41-a-move-drops-messages-for-a-slow-receiver.md). A move or a passivation drops the messages that wait for a slow receiver
- [N42](N42-offers-overflow-a-holder-that-is-leaving.md). Offers by name overflow a holder that is moved with their sender
- [N43](N43-a-sender-that-is-turned-away-misses-its-turn.md). A move drops the messages of a sender that was turned away
- [N44](N44-a-successor-overtakes-a-message-for-a-moving-receiver.md). A successor overtakes its predecessor's message for a receiver that is moving too
- [N45](N45-a-closing-node-drops-last-words.md). A closing node drops the last words of supervised processes, and signals no loss
- [N46](N46-a-fetch-puts-messages-behind-a-stop.md). A fetch of last words puts other senders' messages behind a stop
- [N47](N47-fetches-together-pass-the-nodes-budget.md). The last sends of many producers together pass their receivers' budget
- [N48](N48-early-fetches-swamp-the-look-ups.md). When a crowd ends at once, early fetches make its last words too late
- [N49](N49-given-up-last-sends-follow-the-successor.md). Last sends that were given up are delivered behind those of the successor
- [N50](N50-a-note-to-its-own-name-slows-a-drain.md). A last message to the process's own name holds up a drain
- [N51](N51-a-slow-receiver-costs-a-producer-its-own-mail.md). A kept process whose last sends wait for a slow receiver loses its own mail
- [N52](N52-a-stop-drops-last-sends-for-a-half-full-node.md). A stop drops last sends that wait for a half-full node
- [N53](N53-a-leave-beside-a-stop-keeps-a-process-down.md). A leave beside a stop keeps an unused process down for over 5 s
- [N54](N54-a-consumer-that-calls-back-waits-in-a-cycle.md). A consumer that calls back a passivated producer waits in a cycle
- [N55](N55-given-up-last-sends-are-reported-as-sent.md). A watcher gets the true reason although its messages were given up
- [N56](N56-a-loss-just-after-a-revival-keeps-processes-down.md). Kept processes whose node dies just after the ledger revived them stay down for 70 s
- [N57](N57-a-call-that-was-turned-away-fails-late.md). A call by name that a leaving holder turned away waits for over 15 s
- [N58](N58-senders-are-let-in-just-before-the-stop-timeout.md). Messages are let in just before a process's stop timeout, and dropped with it
- [N59](N59-a-first-publish-overtakes-a-send-by-name.md). A node's first publish to a group overtakes an earlier message by name
- [N60](N60-a-stop-overtakes-its-callers-message.md). A stop overtakes its caller's earlier message, which then starts the process again
- [N61](N61-whereis-says-nobody-for-a-running-process.md). `bin/troupe whereis` says that nobody holds the name of a running kept process
- [N62](N62-a-failed-leave-leaves-a-member-that-hosts-nothing.md). After a leave has failed, the node stays a member but hosts nothing
- [N63](N63-a-lost-first-publish-is-not-signalled.md). The loss of a node's first publish to a group is not signalled
- [N64](N64-a-move-ends-a-local-transient-child.md). The move of a kept process ends a linked transient child on its own node for good
- [N70](N70-a-stop-overtakes-a-monitor.md). A stop overtakes an earlier monitor, which then starts the process again and never fires
- [N71](N71-a-send-by-pid-overtakes-a-monitor-of-the-name.md). A send by pid overtakes its sender's monitor of the name, which then misses the death
- [N72](N72-last-sends-are-dropped-for-a-receiver-in-reach.md). Last sends are dropped although their receiver is in reach
- [N73](N73-a-long-onidle-drops-messages.md). An `onIdle` of over 10 s drops messages by name
- [N74](N74-a-move-loses-messages-by-a-registered-name.md). A move or passivation loses messages sent by a name that the kept process has registered
- [N75](N75-an-unwanted-search-restarts-a-stopped-process.md). After a cut, a search that nobody wants any more restarts a stopped process
- [N76](N76-a-first-publish-is-overtaken.md). A node's first publish to a group is overtaken by its sender's later messages and its end
- [N77](N77-a-move-that-runs-out-of-time-counts-in-full.md). A move that runs out of time counts in full for each linked child on its node
- [N80](N80-many-monitors-hold-up-sends-by-pid.md). Thousands of waiting monitors hold up their maker's sends by pid for many seconds
- [N81](N81-the-stop-timeout-drops-last-sends.md). The end of the stop timeout drops last sends for a receiver in reach
- [N82](N82-a-message-behind-last-sends-expires.md). A message behind an earlier run's last sends expires while its receiver finishes a long handler
- [N83](N83-a-long-onidle-is-announced-too-late.md). A dead sender's node hears of a long `onIdle` too late
- [N87](N87-a-receive-misses-a-message-by-a-registered-name.md). In a move, a `receive` misses a message by a name that the process has registered
- [N88](N88-a-monitor-runs-out-during-a-long-onidle.md). A monitor of a registered name runs out during a long `onIdle` or move
- [N90](N90-senders-keep-a-receiving-process-from-moving.md). Senders by a registered name keep a process that receives from moving
- [N92](N92-queued-last-sends-are-dropped-for-a-receiver-in-reach.md). Last sends that are queued in their sender are dropped although their receiver is in reach
- [N93](N93-a-message-expires-while-a-recall-waits.md). A message expires while a recall waits for a slow node
- [N91](N91-a-joiner-gets-less-than-its-share.md). A node that joins gets less than its share
- [N94](N94-a-long-backlog-is-cut-off.md). A move kills a process that steadily works off a long backlog
- [N95](N95-senders-keep-a-busy-process-from-catching-up.md). Waiting senders are let in again and again, so a busy process never finishes
- [N96](N96-postponed-work-is-cut-off.md). A move drops postponed work that is going on
- [N97](N97-work-that-needs-answers-by-name-is-cut-off.md). In a move, work that needs answers by name crawls, and is then dropped (*open*)
- [N98](N98-work-whose-callee-asks-back-is-cut-off.md). In a move, work whose callee asks back, offers or tracks its answer is dropped
- [N100](N100-a-successor-waits-for-another-receiver.md). A successor's messages wait for a receiver that they are not for
- [N101](N101-a-monitor-in-a-move-fires-no-process.md). A monitor that is made in a slow move fires `NO_PROCESS`
- [N107](N107-senders-by-a-registered-name-give-up-in-a-long-move.md). Messages and monitors by a registered name give up in a move that has earned more time
- [N113](N113-a-goodbye-loses-its-place-when-another-is-given-up.md). A last send loses its place when another one is given up
- [N114](N114-a-late-message-waits-on-with-a-successor.md). A message that a fault has delayed waits on with a successor, past its 15 s
- [N115](N115-an-ask-to-oneself-overtakes-a-send.md). An entity's ask by its own name overtakes its earlier send
- [N116](N116-a-bystander-misses-the-end-of-a-try.md). A sender misses the end of each try, beside one that is in a hurry
- [N124](N124-offers-from-every-node-overflow-a-mailbox.md). Offers from every node at once overflow a mailbox
- [N125](N125-a-closing-heir-gives-a-successor-no-time.md). A closing heir gives a successor no time for its work
- [N65](N65-a-burst-of-waiting-messages-ends-a-slow-stream.md). A burst of messages that have waited ends a slow stream
- [N134](N134-one-callback-holds-up-all-others.md). One callback's send by a registered name holds up all other callbacks
- [N135](N135-a-sender-is-held-back-for-a-name-that-nobody-can-answer.md). A sender is held back for ever where no node could answer
- [N230](N230-a-cut-off-successor-waits-two-leases.md). A successor beyond a cut waits for two leases
- [N290](N290-a-look-up-diverts-a-move.md). A look-up sends a process to another node than `moveTo` has named
- [N291](N291-the-simulator-misses-a-successor.md). The simulator calls a monitor late that has found a successor just after its end
- [N292](N292-senders-wait-for-a-stalled-heir.md). Senders wait for an heir that has stalled, and a last message is dropped
- [N360](N360-a-drain-ends-during-a-hand-over.md). A drain ends while an heir still waits for its word
- [N410](N410-the-only-host-of-a-kind-rests.md). The only host of a kind rests, and none of its entities starts
- [N412](N412-a-cut-after-last-sends-makes-a-signal-late.md). A cut after the wait for last sends makes a signal late
- [N89](N89-calls-by-name-starve-beside-a-bulk-sender.md). Calls by names that are not cached time out beside a bulk sender
- [N66](N66-last-sends-are-dropped-without-the-error.md). A node that ends with last sends does not log its error

**Topics**
- [T1](T1-a-replay-starves-the-network-thread.md). A replay on a topic's own node starved the network's thread
- [T2](T2-a-drain-floods-the-stream.md). A drain flooded the stream to its heirs
- [T3](T3-a-busy-connection-starves-fetches.md). A busy connection starved a topic's fetches
- [T4](T4-one-large-message-ends-streams.md). One large message to many nodes ended the owner's streams
- [T5](T5-a-moved-log-loses-its-newest-first.md). A moved log lost its newest messages first
- [T6](T6-a-topic-overflows-its-subscribers.md). A topic overflowed its subscribers
- [T7](T7-slow-subscribers-starve-a-quick-one.md). Slow subscribers kept a quick one from catching up
- [T8](T8-a-reader-of-old-messages-blocks-its-node.md). During a copy, one reader of old messages blocked its node's fetches
- [T9](T9-a-fetch-is-forgotten-when-a-copy-ends-early.md). A fetch was never answered if the copy ended early
- [T10](T10-a-stale-feed-passes-a-limit.md). A stale feed let messages from before a limit through
- [T11](T11-a-reader-without-a-forwarder-stays-live.md). A reader without a forwarder stayed live
- [T12](T12-requests-outlive-their-node.md). `head()` and `subscribers()` never ended if their node was closed
- [T13](T13-a-light-topic-is-weighed-by-one-post.md). A light topic lost everything because of one longer post
- [T14](T14-offsets-of-two-epochs-are-compared.md). `Reader.follow` compared the offsets of two epochs
- [T15](T15-a-complete-list-lacks-a-slow-node.md). A list of subscribers lacked a node that had yet to attach again
- [T16](T16-a-drain-ends-before-it-is-heard-of.md). A drain could end before the others had heard of it
- [T17](T17-a-move-during-a-change-of-seats-gives-a-gap.md). A planned move gives a gap if the name's group gains a seat while the heir is a second behind
- [T18](T18-a-page-in-line-is-not-told.md). A subscriber whose page stood in line was not told
- [T19](T19-many-logs-evict-an-heirs-recent-messages.md). Many lighter logs evicted a full heir's recent messages
- [T21](T21-an-old-owner-strips-new-fields.md). A plain topic on a node of an old version strips new fields
- [T22](T22-a-slow-reader-loses-the-rest-of-its-page.md). A slow reader loses the rest of its page
- [T23](T23-stuck-readers-slow-the-replays-of-others.md). Stuck readers slow the replays of others
- [T24](T24-a-deep-message-crashes-its-readers.md). A deeply nested message crashes the readers that replay it
- [T25](T25-a-complete-list-lacks-a-subscriber-with-open-writes.md). A complete list lacks a subscriber that moves with open writes
- [T26](T26-a-complete-list-lacks-a-subscriber-whose-new-node-stalls.md). A complete list lacks a subscriber whose new node stalls
- [T27](T27-after-a-heal-a-live-topic-waits-behind-all-pages.md). After a heal, a live topic waits behind a page of every other
- [T28](T28-a-stall-after-a-crash-hides-a-subscriber.md). A complete list lacks a subscriber whose node stalls just after its crash
- [T29](T29-a-slow-reader-is-live-without-a-post.md). A slow reader is told `Live` while it lacks a message
- [T30](T30-a-reader-is-left-live-after-an-overtaken-page.md). A reader is left `Live` after the feed has overtaken its page
- [T31](T31-a-complete-list-names-one-who-has-left.md). A complete list names a subscriber that has left just after its move
- [T32](T32-a-cut-is-told-for-eight-topics-at-a-time.md). A reader hears of a cut for only eight topics at a time
- [T33](T33-a-complete-list-counts-a-mover-twice.md). A complete list counts a subscriber twice that has moved between two answers
- [T34](T34-a-message-comes-before-the-first-live.md). A reader that begins now gets messages before its first `Live`
- [T35](T35-equal-local-names-are-counted-once.md). A complete list counts subscribers with the same local name as one
- [T36](T36-a-fetch-during-a-move-is-told-of-a-lost-name.md). A fetch during a move is told that the name was lost
- [T37](T37-the-end-of-a-grace-suspends-a-reader-that-had-caught-up.md). The end of a grace suspends a reader that had caught up
- [T38](T38-overlapping-drains-lose-an-idle-log.md). Two overlapping drains lose the log of an idle topic
- [T39](T39-a-subscription-races-the-release-of-an-unused-topic.md). A subscription that races the release of an unused topic gets a gap
- [T40](T40-a-failed-copy-forgets-keys.md). A move whose copy fails forgets the keys, so a retry is published twice
- [T250](T250-a-durable-epoch-returns.md). A durable epoch returns after the topic was only in memory
- [T251](T251-a-move-drops-the-receipt-of-a-retry.md). A move drops the receipt of a retry
- [T41](T41-a-live-reader-is-told-late.md). A live reader lacks a message for up to 12 s before it is told, and then with a wrong reason
- [T210](T210-an-eviction-forgets-a-key.md). An eviction forgets a key within seconds, so a retry is published twice
- [T450](T450-the-scenario-of-topics-waits-for-a-refused-leave.md). The scenario of topics waits for a leave that was refused

**The node and its operation**
- [D1](D1-a-stranger-fills-the-heap-through-the-admin-port.md). One connection without a token fills a node's heap through the admin port
- [D2](D2-a-node-on-a-hung-disk-never-exits.md). A node that fails while its disk hangs never exits
- [D3](D3-starting-on-a-hung-disk.md). A node that starts on a disk that hangs keeps every later start from becoming ready
- [D4](D4-a-blocked-log-blocks-the-watchdog.md). When the log blocks, the watchdog blocks too
- [D5](D5-putting-back-three-folders-loses-writes.md). The guide called it harmless to put back some folders, and three lose writes (*open*)
- [D6](D6-down-counts-an-empty-disk-as-a-copy.md). `bin/troupe down` takes a home with an empty disk for a copy
- [D7](D7-the-token-goes-to-a-stranger-on-a-stale-port.md). After a node is killed, `bin/troupe` sends the token to whoever has its port
- [D8](D8-a-drain-leaves-too-few-nodes.md). A drain that would leave fewer than three nodes is not refused
- [D9](D9-orders-never-end-if-the-node-stops.md). `leave()` and `declareDown()` never complete if the node stops
- [D10](D10-a-stage-after-found-ends-the-node.md). A stage after `found()` runs on the thread of membership
- [D11](D11-json-prints-control-characters.md). `--json` prints the control characters of a stored value
- [D12](D12-a-damaged-small-file-keeps-a-node-down.md). A damaged `id` or `stopped`, or a missing manifest, keeps a node down
- [D13](D13-renewed-certificates-leave-old-ones-behind.md). Renewing certificates leaves the old ones in the nodes' folders under `init`'s
- [D14](D14-starts-just-before-a-stop-are-forgotten.md). Kept processes that started just before a stop of all nodes are forgotten
- [D15](D15-a-node-runs-out-of-direct-memory.md). A node starts with more retention than the JVM allows direct memory, and its topics fail under load
- [D16](D16-two-versions-take-each-others-bytes.md). Two versions of Troupe take each other's folders and streams, and misread them
- [D17](D17-status-hides-a-disk-that-cannot-save-the-view.md). `status` says nothing of a disk on which the view cannot be saved
- [D18](D18-an-intermediate-certificate-ends-unannounced.md). An intermediate certificate ends without a warning, and an expired one is no problem to `status`
- [D19](D19-down-overlooks-writes-on-stand-ins.md). `down` says that nothing is at stake, although the nodes have the only copies of writes
- [D20](D20-the-network-outlives-a-lack-of-memory.md). A node whose network runs out of memory goes on, and says that it is live
- [D21](D21-three-damaged-stores-give-no-warning.md). `status` gives no warning when all homes of a shard have set their stores aside
- [D22](D22-a-voter-whose-disk-hangs-keeps-its-vote.md). A voter whose disk hangs keeps its vote, and `status` says that all is well
- [D23](D23-a-replaced-disk-never-takes-the-view.md). If its disk is replaced under a running node, the view can never be saved again
- [D24](D24-a-volume-that-is-attached-anew-stays-listed.md). The guide does not say that a volume which is attached anew after a crash counts as another disk
- [D25](D25-down-overlooks-a-disk-in-doubt.md). `down` says that nothing is at stake, although the third copy of a write was on a damaged store
- [D26](D26-an-old-root-in-a-chain-is-a-false-alarm.md). An expired copy of the root in a chain is a lasting problem to `status`
- [D27](D27-a-link-certificate-ends-unannounced.md). A certificate that links an authority's keys ends unannounced
- [D28](D28-a-replaced-store-is-put-back-unnoticed.md). A store that had been replaced is put back unnoticed
- [D29](D29-get-exhausts-the-heap.md). `get` of a large map runs the node out of memory
- [D30](D30-another-store-passes-for-the-last.md). Another store passes for the last one after a power cut, or in a running node
- [D31](D31-a-needless-link-is-a-false-alarm.md). An expired link that is no longer needed is a lasting problem to `status`
- [D32](D32-a-write-waits-for-a-hung-disk-at-a-stop.md). A write has its outcome late if its node is stopped while its disk hangs
- [D33](D33-a-failed-disk-among-five-keeps-nodes-out.md). With one failed disk among five, nodes that restart together are not admitted
- [D34](D34-a-smaller-heap-cannot-open-the-store.md). A node that is restarted with a much smaller heap dies at every start
- [D35](D35-a-drain-never-ends-beside-a-sender.md). A drain never ends while a process on its node keeps sending by name
- [D36](D36-a-hung-disk-delays-the-stop-of-processes.md). A hung disk delays the stop of a node's processes by 20 s
- [D37](D37-new-fences-kept-the-old-format-number.md). New fences and frames kept the old numbers of the wire and the folder
- [D38](D38-a-leave-succeeds-without-its-handover.md). A leave succeeds although the node has not handed over
- [D39](D39-get-says-that-a-large-entry-is-nothing.md). `get` says that a key holds nothing if its first entry is very large
- [D40](D40-a-failed-read-lets-another-store-pass.md). Another store passes for the last one if a small file cannot be read
- [D41](D41-a-node-added-during-a-renewal-lacks-the-new-authority.md). A node that is added during a renewal of certificates lacks the new authority
- [D42](D42-a-damaged-store-on-a-mount-point-stays.md). A damaged store cannot be set aside if its folder is a mount point
- [D43](D43-get-of-a-fence-key-stops-three-nodes.md). `get` of a key of fences stops three nodes
- [D44](D44-status-is-well-while-a-home-lags.md). `status` is well while a home lacks writes, so replacing folders two at a time loses them
- [D45](D45-a-newer-node-undoes-part-of-a-restore.md). A node that joined after the backup undoes part of a restore
- [D46](D46-status-is-well-before-a-fifth-node-has-seats.md). `status` is well before a fifth node has seats, so two stops halt the chat
- [D47](D47-an-unreadable-pulse-passes-for-the-first-lineage.md). A folder whose pulse cannot be read passes for its earlier self
- [D48](D48-status-misses-a-backlog-in-many-shards.md). `status` misses a backlog that lies in many shards
- [D49](D49-down-gives-up-an-earlier-start-unsaid.md). `down` of a member gives up its earlier starts without saying so
- [D50](D50-a-given-up-node-no-longer-counts.md). A node that was given up no longer counts as a missing disk, so an agreed read is wrongly `byAllHomes`
- [D51](D51-a-refused-leave-does-not-say-what-it-waits-for.md). A leave is refused for "nodes that are away" while all nodes run, and does not say which
- [D52](D52-a-namesake-hides-a-given-up-disk.md). A namesake that joins with an empty disk hides that a node was given up
- [D53](D53-a-node-that-is-given-up-at-once-is-not-doubted.md). A node that dies in its handover and is given up at once does not count as a missing disk
- [D54](D54-an-editor-changes-what-a-file-means.md). An editor changes what a secret, a bundle or a settings file means
- [D55](D55-a-comment-becomes-a-folder.md). A comment after a path starts the node on an empty folder
- [D56](D56-a-framework-cuts-the-drain-short.md). A framework that closes the node on SIGTERM cuts its drain short
- [D60](D60-the-horizon-passes-three-given-up-disks.md). The horizon passes three disks that were given up, though they can still come back
- [D61](D61-a-second-restart-after-a-power-cut-waits.md). After a power cut, one more restart among four of five leaves shared state unreadable
- [D224](D224-a-crash-passes-for-a-rollback.md). A crash just after a node's admission passes for a rollback
- [D380](D380-a-full-disk-passes-for-an-old-one.md). A disk that was full for a whole start passes for an old one

**The chat**
- [W1](W1-a-change-on-the-wire-undoes-a-later-one.md). A join or leave that was `done` is undone by an earlier one that is still on the wire
- [W2](W2-repeated-joins-keep-a-removed-member-in.md). A user who is put out of a room can stay in it, by joining another room again and again
- [W3](W3-a-hook-that-throws-crashes-the-session.md). If `mayJoin` throws for some name, one user can stop any node in five seconds
- [W4](W4-slow-clients-stop-their-node.md). Ten thousand slow clients stop their node
- [W5](W5-left-is-told-for-an-unconfirmed-leave.md). `left` is told for a leave that is on too few disks, and the next connection gets old posts again
- [W6](W6-one-client-makes-an-idle-node-shed.md). One client can make an idle node refuse everybody's joins and leaves
- [W7](W7-unread-http-responses-fill-the-heap.md). A stranger without a token can fill the gateway's memory with unread HTTP responses
- [W8](W8-a-cut-off-node-never-answers-a-sign-in.md). A node that is cut off takes new clients, and never answers their `sign_in`
- [W9](W9-a-client-that-was-away-is-never-told-left.md). A client that was away when its user left a room is never told `left`
- [W10](W10-joins-at-once-pass-the-limit.md). Joins that do not wait for each other pass the limit of 1,000 rooms
- [W11](W11-the-audit-passes-an-unanswered-join.md). The benchmark's audit passes a join that is never answered
- [W12](W12-names-of-fields-stall-the-gateway.md). A stranger's names of fields stall all clients of a node
- [W13](W13-a-wrong-clock-moves-a-members-limit.md). With a wrong clock, a repeated join withholds posts, and numbers fall
- [W14](W14-slow-clients-that-catch-up-fill-the-heap.md). Slow clients that catch up fill the heap
- [W15](W15-a-slow-replay-holds-up-live-rooms.md). A slow client's replay holds up its live rooms
- [W16](W16-lists-of-members-end-streams.md). Requests for a large room's members end streams
- [W17](W17-forwarded-posts-end-a-stream.md). Posts that users forward to other nodes end a stream
- [W18](W18-a-quick-client-is-taken-for-a-blocked-one.md). A quick client that catches up is taken for one that blocks
- [W19](W19-a-pause-hides-rooms.md). While a node is away, a pause of another makes that one hide rooms
- [W20](W20-done-overtakes-an-older-left.md). A join is answered `done`, and then an older leave is told
- [W21](W21-a-sign-in-goes-on-without-a-refused-part.md). A sign-in in parts goes on without a part that was refused
- [W22](W22-a-steady-slow-reader-is-closed.md). A client that reads a replay steadily, but very slowly, is closed as too slow
- [W23](W23-limits-count-units-of-utf-16.md). The limits on names and texts count units of UTF-16
- [W24](W24-a-text-that-is-not-utf-8-is-only-refused.md). A text that is not UTF-8 does not end the connection
- [W25](W25-a-tokens-times-overflow.md). A token's times overflow
- [W26](W26-the-demos-page-waits-for-a-paused-node.md). The demo's page waits for ever on a paused node
- [W27](W27-a-refused-join-lets-a-later-one-read-from-before-it.md). A refused join lets a later one read posts from before it
- [W28](W28-an-interrupted-session-forgets-that-a-fetch-is-delayed.md). An interrupted session forgets that its fetches are delayed, and healthy rooms never catch up
- [W29](W29-a-session-gives-up-on-its-presence.md). A client that signs in during a long outage of writes stays offline
- [W30](W30-a-pause-makes-a-client-a-flood.md). A node's pause makes a client that keeps to its rate a flood
- [W31](W31-a-cut-that-heals-but-for-a-link-withholds-rooms.md). After a cut that heals but for one link, a node withholds new rooms
- [W32](W32-a-slow-reader-of-buffered-posts-is-closed-as-silent.md). A client that slowly reads what the kernels hold is closed as `silent`
- [W33](W33-a-pong-costs-a-slow-reader-its-close-code.md). A pong costs a slow reader the code of its close
- [W34](W34-the-retry-of-a-published-post-is-forbidden.md). The retry of a published post is refused as `forbidden`
- [W35](W35-the-page-drops-posts-of-an-omitted-room.md). The demo's page drops the posts of a room that `signed_in` omitted
- [W36](W36-a-change-on-a-closed-connection-undoes-a-later-one.md). A join or leave on a connection that has closed undoes a later one
- [W37](W37-a-member-whose-user-was-never-saved-is-not-listed.md). A complete list lacks members whose users' starts were never saved
- [W39](W39-half-closed-sockets-let-a-few-users-lock-a-node.md). Half-closed sockets let a few users take all of a node's sockets
- [W41](W41-a-slow-reader-loses-the-code-for-a-bad-frame.md). A slow reader loses the code of a close for a broken frame or a flood
- [W42](W42-a-repeated-join-prunes-itself.md). A repeated join prunes what it has stored, and an earlier leave then undoes it
- [W43](W43-lists-of-rooms-overflow-a-session.md). Leaves on one device overflow the session of another that reads slowly
- [W44](W44-the-leave-of-a-withheld-room-is-done-too-soon.md). The leave of a withheld room is `done` while the user is still in it
- [W45](W45-a-stalled-client-holds-up-its-users-move.md). A client that has stopped reading holds up its user's move, and so its other clients
- [W46](W46-a-token-is-made-for-another-user.md). `bin/tidewire token` makes a token for another user than the one named
- [W47](W47-the-demo-page-shuffles-posts.md). In an outage the demo page shuffles its user's posts
- [W38](W38-watches-use-up-a-nodes-subscriptions.md). Watches use up a node's subscriptions, and other sessions and users crash
- [W48](W48-tokens-are-misread.md). Two users sign in as one, and a token for another audience is accepted
- [W49](W49-an-expired-token-goes-on-posting.md). A connection goes on posting after its token has expired
- [W50](W50-a-posts-unknown-field-is-dropped.md). A post is accepted without its unknown field
- [W60](W60-removed-nodes-let-homes-overrule-a-note.md). Once cut-off nodes are removed, homes that lack a leave overrule its note
- [W280](W280-a-blocked-session-is-paced-anew.md). A session that was found blocked is paced anew, and overflows 10 s late
- [W281](W281-a-change-starves-while-its-user-keeps-moving.md). A join or leave starves while its user keeps moving
- [W340](W340-half-a-surrogate-pair-becomes-a-question-mark.md). Half of a surrogate pair reaches clients as a question mark
- [W350](W350-a-forwarder-of-an-early-user-hears-no-changes.md). The forwarder of a user from format 2 hears no changes
- [S401](S401-an-unsynced-write-outlives-an-earlier-one.md). After a power cut, a seat's unsynced write can outlive an earlier one
- [S413](S413-hints-never-end-under-load.md). Under steady load some node always has hints
- [S414](S414-lists-of-members-stay-incomplete.md). After a crash of all nodes and a lost disk, no list of members is complete until `down` (*open*)
- [W351](W351-a-crowd-of-joins-collapses.md). A crowd of joins is slow, since each starts its user
- [W352](W352-a-user-could-clear-notes-that-it-needs.md). A user could clear notes that it still needs
- [W222](W222-memberships-of-format-2-are-not-read.md). The chat does not read its memberships of format 2
- [W260](W260-ordinary-http-and-json-are-turned-away.md). Ordinary HTTP and JSON are turned away
- [W261](W261-mistakes-are-ignored-or-misnamed.md). The server API and the JavaScript client ignore or misname some mistakes
- [W400](W400-a-direct-write-leaves-a-list-wrong.md). A direct write to a user's rooms can leave a complete list wrong
- [W411](W411-a-post-follows-the-clients-own-leave.md). A post comes after the client's own leave was done
- [S490](S490-an-excerpt-counts-an-element-twice.md). An excerpt counts an element twice
- [D491](D491-a-third-home-stays-behind.md). In a cluster of three, a log's third home stays behind
- [S500](S500-an-agreed-read-races-with-an-answer.md). An agreed read races with a late answer
- [R501](R501-an-offer-outlasts-its-patience.md). On busy cores an offer outlasts its patience

**Under the benchmark's load**
- [L1](L1-an-agreed-read-lacks-an-acknowledged-write.md). Just after a heal, `readAgreed` lacks an acknowledged write, and a member is told `left`
- [L2](L2-a-user-that-catches-up-overflows-its-sessions.md). A user that catches up overflows the sessions of clients that are not slow
- [L3](L3-a-recovery-takes-longer-than-ten-seconds.md). A recovery takes longer than the 10 s that the audit allows (*open*)
- [L4](L4-a-slow-machine-misses-the-heal.md). On a machine that is a third slower, replicas take 5 s to agree after a heal
- [L5](L5-a-pause-interrupts-moving-users.md). A pause of 1.4 s interrupts the users that are moving
- [L6](L6-noise-excuses-every-overflow.md). A little noise makes the audit excuse every overflow and every refused post of a run
- [L7](L7-the-benchmark-does-not-take-in-a-dead-nodes-clients.md). After a kill the benchmark does not take in the dead node's clients, and its audit blames the system
- [L8](L8-a-list-of-members-lacks-someone-during-a-long-recovery.md). A list of members lacks someone during a long recovery
- [L9](L9-an-invalid-position-after-two-deaths.md). A client is told `INVALID_POSITION` after two deaths
- [L10](L10-a-restart-ends-the-doubt-about-a-disk.md). An orderly restart ends a node's doubt about its disk, and an agreed read is wrongly `byAllHomes`
- [L11](L11-a-drain-ends-the-doubt-about-a-disk.md). A drain ends the doubt about a node's disk
- [L12](L12-voters-that-restart-beside-a-failing-disk-wait.md). Voters that restart beside one whose disk fails wait for that disk
- [L13](L13-a-failing-disk-puts-most-voters-in-one-zone.md). A failing disk puts most voters in one zone
- [L14](L14-a-slow-client-that-recovers-misses-posts-and-crowds-its-room.md). A slow client that recovers misses posts, and has those of others refused
- [L15](L15-overload-collapses-the-chat.md). Above its capacity the chat collapses
- [L16](L16-the-audit-misjudges-three-cases.md). The audit misjudges order across connections and late signals, and fails on a large ledger
- [L210](L210-a-client-goes-back-to-an-earlier-nodes-positions.md). The benchmark gives a client that has lost two nodes the positions of the first, so it gets posts again
- [L211](L211-the-door-refuses-bystanders-in-a-recovery.md). The door refuses bystanders during a recovery
- [L212](L212-the-benchmarks-clients-forget-rooms-that-they-left.md). The benchmark's clients forget where they left a room, and so may get posts again
- [L440](L440-refusals-outlast-a-shortage.md). Posts are refused throughout a recovery, and for seconds after it
- [L441](L441-large-posts-collapse.md). Large posts collapse while cores are idle

**On thirty machines**
- [S430](S430-a-slow-home-holds-up-sign-ins.md). A home with a slow disk holds up sign-ins for as long as it is slow
- [S431](S431-a-slow-disk-keeps-a-node-from-becoming-ready.md). A node that restarts on a slow disk is not ready after a minute
- [C430](C430-a-window-never-grows-to-a-peer-that-became-far.md). A stream to a peer that has become far ends as too slow
- [N460](N460-a-zone-dies-during-a-repair.md). A zone that dies while a lost node is being replaced stops the cluster for good (*open*)
- [D1300](D1300-a-restart-beside-two-dead-nodes-waits.md). After a restart beside two dead nodes, logs wait for an operator (*open*)
- [C3120](C3120-replaced-voters-can-begin-a-second-history.md). Replaced voters that run on beyond a cut can begin a second history
- [N461](N461-replacing-a-zone-stops-its-groups.md). A minute after a zone has died, its groups stop while their new seats catch up
- [W462](W462-the-audit-counts-a-killed-nodes-last-moment-twice.md). On separate machines the audit counts a killed node's last moment twice
- [W1340](W1340-the-audit-depends-on-the-order-of-entries.md). The audit's counts depend on the order in which it reads
- [W1341](W1341-the-audit-drops-a-killed-nodes-later-entries.md). The audit drops a killed node's later entries
- [W1342](W1342-the-audit-excuses-any-post-without-an-entry.md). The audit excuses any stored post that has no entry
- [W1343](W1343-the-audit-reads-back-from-dead-nodes.md). The audit reads back from dead nodes' disks
- [D463](D463-openings-time-out-in-their-own-queue.md). After a power cut, durable topics are opened again and again

**Seen from outside**
- [O1](O1-a-senders-end-is-reported-as-no-connection.md). With no fault, a sender's end is reported as `NO_CONNECTION`
- [O2](O2-a-passivation-loses-messages-that-are-being-decoded.md). A passivation loses messages that a worker is still decoding
- [O3](O3-a-slow-machine-takes-minutes-to-catch-up.md). On a slow machine, a node that restarts or joins takes minutes to catch up
- [O4](O4-deadlines-are-missed-on-saturated-cores.md). On saturated cores, streams end with no fault, and deadlines are missed (*open*)
- [O5](O5-a-relay-chases-a-topic-that-keeps-moving.md). A relay chases a topic that keeps moving
- [O6](O6-retried-orders-crowd-out-questions.md). Orders that are retried crowd out `status` and `/metrics`
- [O7](O7-a-short-stall-makes-a-write-late.md). A short stall makes the outcome of a write late

**Found at or after `3cbd999b`**
- [D600](D600-four-of-five-go-on-without-the-only-copy.md). After a power cut, four of five go on without the only copy of a write (*open*)
- [D601](D601-five-nodes-fall-to-two-disks-by-themselves.md). Five nodes fall to two disks a post by themselves
- [D602](D602-one-disk-acknowledges-a-save-of-notes.md). One disk acknowledges a save of notes
- [D603](D603-a-clean-up-of-logs-goes-unnoticed.md). A clean-up of `logs*` goes unnoticed
- [D604](D604-a-crash-of-all-hides-a-rollback.md). A crash of all nodes hides a rollback
- [D605](D605-a-missing-blob-file-stops-a-cluster-of-three.md). A missing blob file stops a cluster of three
- [D606](D606-status-advises-down-for-running-nodes.md). `status` advises `down` for running nodes
- [D607](D607-the-folder-above-a-store-is-not-synced.md). The folder above a store is not synced
- [D608](D608-down-hides-the-risk-to-logs.md). `down` hides the risk to the logs of a cluster of three
- [D609](D609-a-drain-beside-a-death-never-ends.md). A drain beside a death never ends
- [D610](D610-volumes-that-move-begin-a-new-epoch.md). Volumes that move in a crash of all begin a new epoch (*open*)
- [D615](D615-a-failed-drain-scales-down.md). A drain that fails still scales down to two disks
- [D616](D616-a-false-loss-after-down.md). Two lost disks are taken for a loss after a `down`
- [D617](D617-a-drain-beside-two-deaths-never-ends.md). A drain beside two deaths never ends
- [S630](S630-a-raised-retention-does-not-hold-for-quiet-topics.md). A raised retention does not hold for quiet topics
- [S631](S631-an-owners-slow-clock-ages-new-messages.md). An owner's slow clock ages new messages
- [T632](T632-history-ends-at-a-hole-that-a-restore-has-left.md). History ends at a hole that a restore has left
- [S633](S633-a-restore-loses-the-last-block-below-a-hole.md). A restore loses the last block below a hole
- [T634](T634-a-restore-gives-old-messages-new-positions.md). A restore gives old messages new positions
- [T635](T635-after-a-restore-a-subscriber-skips-what-is-retained.md). After a restore a subscriber skips what is retained
- [T636](T636-an-export-passes-over-a-message-that-its-node-cannot-decode.md). An export passes over a message that its node cannot decode
- [T637](T637-history-leaves-out-a-message-that-its-node-cannot-decode.md). History leaves out a message that its node cannot decode
- [W638](W638-after-a-restore-a-complete-list-of-members-is-wrong.md). After a restore a complete list of members is wrong
- [S639](S639-the-disk-budget-leaves-out-the-newest-blocks.md). The disk budget leaves out the newest blocks
- [S640](S640-a-crowd-of-readers-of-large-messages-ends-streams.md). A crowd of readers of large messages ends streams
- [T641](T641-an-exporters-batch-has-no-bound-in-bytes.md). An exporter's batch has no bound in bytes
- [W642](W642-requests-for-history-fill-the-heap.md). Requests for history fill the heap
- [T643](T643-a-restore-gives-numbers-of-posts-again.md). A restore gives numbers of posts again
- [S644](S644-an-absent-nodes-longer-retention-is-forgotten.md). An absent node's longer retention is forgotten
- [T645](T645-an-unknown-position-is-not-replayed-from-before-a-restore.md). An unknown position is not replayed from before a restore
- [S646](S646-a-copy-that-was-deleted-early-is-not-fetched-again.md). A copy that was deleted early is not fetched again
- [T660](T660-a-key-goes-with-the-memory.md). A key lasts only as long as memory retains its message
- [T661](T661-a-clock-step-hides-keys.md). A step of the clock hides keys from the next owner
- [T662](T662-a-try-outwaits-its-key.md). A try waits in a mailbox until its key is forgotten
- [W663](W663-a-post-waits-in-a-socket.md). A post waits in a socket until its key is forgotten (*open*)
- [T664](T664-a-key-is-deleted-with-its-message.md). A key is deleted with its stored message
- [T665](T665-one-handler-ends-node-after-node.md). One handler that publishes 78 MB ends node after node
- [T666](T666-publishing-in-bulk-fills-the-heap.md). Publishing in bulk fills the heap
- [S667](S667-a-receive-commits-half-a-handler.md). A `receive` commits half a handler
- [S668](S668-postponed-messages-overtake-a-callback.md). Postponed messages overtake a save's callback
- [S669](S669-a-nested-reminder-saves-twice.md). A reminder that receives another saves twice
- [S670](S670-a-reminder-is-early.md). A reminder is early by under a millisecond
- [S671](S671-a-reminder-publishes-twice.md). A reminder that joins `whenDurable()` publishes twice
- [S672](S672-a-clock-that-is-set-back-delays-a-reminder.md). A clock that is set back delays a reminder (*open*)
- [S673](S673-joining-all-of-a-save-waits-for-ever.md). Joining `allOf` of a save waits for ever (*open*)
- [T680](T680-large-handlers-wait-for-each-other.md). Two handlers that publish 300 KB wait for each other
- [T681](T681-old-keys-refuse-new-ones.md). After a restart, old keys leave no room for new ones
- [T682](T682-a-stamp-ahead-stops-the-size-limit.md). A key that was stamped ahead stops the size limit
- [T683](T683-expired-keys-are-read-back.md). Keys that have long expired are read back
- [W690](W690-a-removed-user-is-not-out.md). A removed user goes on reading and posting
- [W691](W691-an-abandoned-request-undoes-a-removal.md). An abandoned request to the server API undoes a later one
- [W692](W692-left-overtakes-posts.md). `left` overtakes posts
- [W693](W693-left-comes-without-the-posts-or-a-gap.md). A client that was away gets `left` with neither its posts nor a gap
- [W694](W694-a-short-membership-is-never-told.md). A client is told nothing of a room that its user joined and left while it was away
- [W695](W695-a-cut-off-node-keeps-its-clients.md). A node that is cut off keeps its clients, and a disconnect misses them
- [W696](W696-a-user-makes-itself-unremovable.md). A user makes itself impossible to remove
- [W697](W697-no-left-while-a-home-is-down.md). A returning client is not told of a leave while a home is down
- [W698](W698-the-javascript-client-ignores-rejoined.md). The JavaScript client ignores `rejoined`
- [W700](W700-a-fresh-change-is-taken-for-an-old-one.md). A fresh change of a member is taken for an old one
- [W701](W701-notes-test-races-the-first-lease-term.md). `NotesTest` races the first term of the leases
- [W702](W702-a-pipelined-change-undoes-a-later-one.md). A pipelined change of a member undoes a later one
- [W703](W703-an-imported-stay-is-not-told.md). A returning client is not told of an imported stay
- [W704](W704-a-join-hides-an-earlier-stay.md). A join hides an earlier stay from a returning client
- [W705](W705-a-slow-search-hides-an-earlier-stay.md). A slow search hides an earlier stay from a returning client
- [W708](W708-a-signal-comes-after-more-than-five-seconds.md). A signal comes after more than five seconds
- [C720](C720-a-kotlin-class-is-read-with-the-wrong-constructor.md). A Kotlin class is read with the wrong constructor
- [C721](C721-a-deep-protobuf-value-can-never-be-read.md). A deep protobuf value is acknowledged, and can never be read
- [C722](C722-a-value-is-stored-that-cannot-be-read-back.md). A value is stored that cannot be read back
- [C723](C723-saved-state-takes-mutable-values.md). Saved state takes mutable values, so one entity's items end up in another's
- [C724](C724-a-protobuf-extension-reads-as-unset.md). A protobuf extension reads as unset
- [C725](C725-old-code-guesses-which-item-has-a-new-field.md). Old code guesses which item has a new field
- [S726](S726-a-write-to-one-entry-erases-another.md). An old version's write to one entry erases another
- [C727](C727-a-new-constant-is-read-as-another-value.md). A stored new constant is read as another value
- [C728](C728-type-arguments-are-not-checked.md). The type arguments of a generic class are not checked
- [C729](C729-a-changed-value-class-gives-a-wrong-value.md). A change to or between value classes gives a wrong value
- [C730](C730-a-kotlin-record-ignores-default-arguments.md). A Kotlin `@JvmRecord` ignores its default arguments
- [C731](C731-a-zero-in-an-element-is-read-as-a-default-argument.md). A zero in an element is read as a default argument
- [C732](C732-saves-throw-after-a-field-is-removed.md). After a field is removed, plain saves throw for ever
- [C733](C733-a-widened-element-is-unreadable.md). A number that is widened inside a collection is unreadable
- [C734](C734-an-added-collection-reads-as-null.md). An added `Collection` reads as null
- [C735](C735-a-kotlin-list-is-refused-as-a-whole-message.md). A Kotlin list is refused as a whole message
- [C736](C736-a-protobuf-enum-goes-by-javas-names.md). A protobuf enum in a record goes by Java's names
- [C740](C740-a-sorted-collection-arrives-as-another.md). With Kotlin on the class path, a sorted collection arrives as another
- [C741](C741-an-added-collection-is-null-in-an-element.md). A `Collection` that is added to an element or key reads as null
- [D742](D742-the-chart-does-not-wait-for-status.md). The chart's rolling update does not wait for `status`
- [N750](N750-a-stopped-worker-loses-its-sends.md). A process that is ended from outside loses its sends by name
- [N751](N751-ended-entities-run-again.md). Entities that have ended run again
- [N752](N752-a-closing-node-revives-ended-entities.md). A closing node revives entities that have ended
- [R753](R753-an-escalation-ends-a-transient-child.md). A supervisor that gives up ends its transient owner for good
- [S754](S754-a-read-in-slices-skips-a-key.md). A read in slices skips a key that was always there
- [D755](D755-a-mistaken-setting-puts-data-in-a-temporary-folder.md). A mistaken setting puts saved data in a temporary folder
- [S756](S756-equal-sums-pass-for-agreement.md). Equal sums of different writes pass for agreement
- [C757](C757-what-has-expired-still-admits.md). An expired certificate or authority still admits a node
- [R758](R758-a-tracers-error-crashes-the-receiver.md). An observation handler's `Error` crashes the receiver
- [D759](D759-spring-stops-beans-before-the-node.md). Spring stops the beans that `onStop` needs before the node
- [D760](D760-a-command-asks-for-a-garbled-name.md). Without a UTF-8 locale, a command asks for a garbled name
- [N761](N761-a-supervisor-waits-for-each-outbox-in-turn.md). Beside a cut, a supervisor waits 3.5 s for each child in turn
- [N762](N762-a-close-retires-linked-entities.md). A closing node retires entities that pass its shutdown on
- [L763](L763-thirty-machines-counted-losses.md). Thirty machines fail their audit (*open*)
- [W765](W765-an-unseen-removal-is-never-told.md). A client is told nothing of a room that its user was added to and removed from while it was away
- [W766](W766-a-join-under-way-undoes-a-ban.md). A join that is under way undoes a ban
- [T767](T767-a-second-restore-sends-a-subscriber-back.md). After a second restore a subscriber with a limit is sent back to it
- [S768](S768-openings-are-given-up-on-slow-links.md). With large values on slow links, openings are still given up
- [W769](W769-a-stay-that-ends-during-the-search.md). A stay that ends during a resumed session's search is not told
- [N770](N770-a-killed-entity-has-no-successor.md). A killed entity has no successor while its last sends wait
- [D780](D780-a-server-with-a-full-heap-never-exits.md). A server whose heap is full neither answers nor exits
- [W781](W781-unfinished-sign-ins-fill-the-heap.md). Unfinished sign-ins fill the heap
- [W782](W782-idle-strangers-shut-the-server-api.md). Idle strangers shut callers out of the server API and the admin port
- [D783](D783-short-headers-fill-the-heap-through-the-admin-port.md). The admin port takes thousands of short headers from each stranger
- [W784](W784-watches-are-lost-after-a-stall.md). Watches are lost in silence after an uplink stalls
- [W785](W785-a-new-client-tells-old-posts.md). A new JavaScript client tells old posts as new
- [W786](W786-deep-data-gets-no-answer.md). A request with deeply nested data gets no answer
- [W787](W787-a-slow-client-misses-its-disconnect.md). A client on a slow link misses its 4007, and comes back
- [W788](W788-a-new-key-is-refused-for-good-in-an-outage.md). A token with a new key gets 4001 while the identity provider is down
- [W789](W789-a-post-forges-log-lines.md). A post writes lines of the server's log
- [W790](W790-a-token-of-any-type-signs-in.md). With a shared secret, a token of any type signs in
- [D791](D791-a-command-in-a-pod-takes-a-nodes-heap.md). A command in a pod takes a heap of the node's size
- [D792](D792-a-rollback-founds-a-cluster.md). A rollback to the first revision runs `troupe found` again
- [S810](S810-openings-that-expire-keep-each-other-down.md). After a burst of saves, most entities stay down for good
- [T811](T811-an-imported-member-is-told-of-a-new-epoch.md). An imported member is told of a new epoch that never was
- [W812](W812-the-audit-counts-what-a-killed-node-forgot-as-repeats.md). The audit counts what a killed node had not saved as repeats
- [W813](W813-a-gap-comes-before-an-imported-members-left.md). A `new_epoch` gap comes just before an imported member's `left`
- [W820](W820-a-leave-in-a-later-epoch-gives-a-gap.md). A leave in a later epoch gives a gap in place of that epoch's posts
- [S830](S830-an-absent-nodes-retention-can-still-be-forgotten.md). An absent node's longer retention can still be forgotten
- [N831](N831-last-sends-are-dropped-after-a-slow-look-up.md). An ended process's sends by name are dropped after a slow look-up
- [R850](R850-the-rest-of-a-pass-queues-again.md). On a busy node, a fan-out waits out the queue again and again
- [W851](W851-a-recovery-runs-as-live-work.md). After a pause or a cut, a node's whole recovery runs as live work
- [W852](W852-a-strangers-post-counts-as-failed.md). The audit counts a stranger's post as failed when its client moves
- [W1050](W1050-the-audit-drops-a-rooms-first-posts.md). The audit drops the posts that come before a new room is live
- [W1051](W1051-a-strangers-refused-post-counts-as-failed.md). The audit counts a stranger's post as failed if it was first refused for overload
- [W853](W853-a-node-that-is-behind-does-work-that-can-wait.md). A node that is behind does work that can wait
- [T854](T854-a-join-waits-behind-a-crowds-pages.md). A join waits behind a crowd's pages
- [W855](W855-saturated-cores-leave-little-margin.md). Saturated cores leave the deadlines little margin (*open*)
- [W870](W870-notes-test-allows-no-slow-leave.md). `NotesTest` allows no slow leave while it fills the notes
- [W871](W871-a-test-awaits-a-refused-join.md). `OrderOfAnswersTest` awaits the effect of a refused join
- [W872](W872-a-stay-without-an-end-is-not-told.md). A missed stay whose end is not known is not told
- [W873](W873-a-late-question-refuses-a-fresh-change.md). A late question has a fresh change of a member refused
- [W874](W874-a-test-makes-too-many-writes-at-once.md). `JoinInACutTest` makes too many writes at once
- [W875](W875-a-return-that-races-a-leave-gets-a-gap.md). A return that races a leave gets a needless gap
- [W876](W876-relisting-overloads-the-cluster.md). Relisting the members overloads the cluster
- [W877](W877-a-tests-token-grows-with-the-heap.md). A test's token grows with the machine's memory
- [W880](W880-a-leave-before-the-news-of-the-join.md). A leave that comes before the news of the join stores no end
- [D890](D890-status-allows-a-restart-that-stops-posts.md). `status` allows a restart that stops all posts
- [D891](D891-down-is-advised-for-another-release.md). The log advises `down` for running nodes of another release
- [S895](S895-a-drain-ends-another-nodes-retention.md). A drain ends another node's longer retention
- [S896](S896-a-retired-nodes-retention-can-stay.md). A retired node's longer retention can stay in force
- [T897](T897-a-limit-from-a-lost-epoch-withholds-a-replay.md). A limit from a lost epoch withholds a replay (*open*)
- [C910](C910-a-salting-constructor-passes-the-read-back.md). A value that reads differently each time is stored
- [S911](S911-homes-never-agree-on-unequal-readings.md). An agreed read always fails if two readings of a value are not equal
- [S912](S912-equals-hides-a-change.md). A subscriber misses a change that `equals` overlooks
- [C913](C913-a-widened-reply-has-the-old-numbers.md). A widened reply arrives with numbers of the old width
- [C1360](C1360-a-sorted-map-loses-its-comparator.md). A sorted map within a Kotlin class loses its comparator
- [S920](S920-a-fence-takes-the-other-value-of-a-place.md). An entity's fence takes the other value of a shared place
- [C921](C921-an-added-value-class-makes-a-record-unreadable.md). An added value class makes a Java record's values unreadable
- [N930](N930-a-long-move-shuts-registered-names.md). In a long move, an entity's registered names take no messages (*open*)
- [N3030](N3030-a-message-waits-for-a-long-poll.md). In a move, a message waits over 15 seconds for a long poll (*open*)
- [N3031](N3031-an-inheritance-overflows-its-heir.md). Inherited mail overflows its successor, or a bystander
- [N3032](N3032-a-next-owner-that-exits-drops-mail.md). An orderly stop of the next owner loses the mail of a long move
- [L931](L931-sign-ins-are-slow-after-lost-packets.md). Sign-ins are slow long after packets were lost (*open*)
- [N950](N950-a-rival-costs-a-holder-its-name.md). A rival that is cut off costs a holder its registered name
- [D951](D951-spring-closes-the-node-under-running-jobs.md). Spring closes the node under running jobs
- [D952](D952-ready-before-the-node.md). An application is ready before its node
- [S953](S953-a-script-in-an-entity-never-saves.md). A script that an entity runs never writes its saves
- [N954](N954-a-stall-during-a-move-loses-messages.md). A stall of the next owner loses messages during a move
- [N955](N955-a-move-takes-an-entity-on-its-way-for-stopped.md). `moveTo` takes an entity that is on its way for stopped
- [N1052](N1052-a-move-waits-for-its-own-subscription.md). A move waits for the end of the entity's own subscription
- [N956](N956-the-warning-of-an-end-comes-too-late.md). The warning of an end comes too late for a slow link
- [W957](W957-a-stay-during-a-pause-is-not-told.md). A connected client is not told of a stay during its node's pause
- [S960](S960-an-added-node-never-catches-up-on-slow-links.md). On slow links an added node never catches up
- [D961](D961-a-protocol-without-memory-does-not-end-the-jvm.md). A node whose protocol runs out of memory does not exit at once
- [S962](S962-merges-fill-a-slow-link.md). On slow links, requests fail while an added node merges
- [R1000](R1000-a-worker-without-a-core-is-taken-for-stuck.md). A worker that waits for a core is taken for stuck
- [W1001](W1001-a-quiet-moment-shrinks-the-heap.md). A quiet moment shrinks the heap, and a busy node then collects without a break
- [W1010](W1010-a-second-stay-without-an-end-passes-for-told.md). A second stay without an end passes for one that was told
- [W1011](W1011-a-restart-gives-a-gap-for-mere-doubt.md). A restart of one node gives a client a gap for mere doubt
- [W1012](W1012-a-pruned-stay-is-not-told.md). An unseen stay whose span has been pruned is not told
- [W1013](W1013-a-search-beyond-a-cut-passes-for-complete.md). A search that cannot reach a stay's disks passes for complete
- [W1100](W1100-a-new-room-waits-while-a-home-is-dead.md). While a home is dead, a join just after a sign-in is unconfirmed
- [W1101](W1101-new-rooms-get-gaps-after-a-zone-is-lost.md). After a zone is lost, a join just after a sign-in gets a needless gap
- [W1150](W1150-a-known-stay-hides-a-later-one.md). The stay that a client has read hides a later one beyond a cut
- [W1151](W1151-a-pruned-stay-hides-one-without-an-end.md). Once an earlier stay is pruned, one without an end passes for told
- [W1170](W1170-a-slow-seats-question-keeps-what-was-read.md). A slow seat's open question keeps what was read
- [W1014](W1014-a-held-retry-is-published-twice.md). A retry that is sent in time and then held up is published twice
- [W1015](W1015-a-mark-outlasts-what-a-client-remembers.md). A mark outlasts what a client remembers, and gives a needless gap
- [T1020](T1020-history-shows-what-a-second-restore-brought-back.md). History shows messages from before a join, once a second restore has brought them back
- [T1021](T1021-keys-that-are-read-back-have-no-bound.md). Keys that are read back have no bound
- [S1022](S1022-lost-blocks-are-given-up-in-silence.md). Blocks that no seat has are given up in silence
- [S1023](S1023-a-slow-backup-lacks-old-data.md). A slow backup of stopped nodes lacks old data
- [S1030](S1030-a-callback-lets-messages-overtake-another.md). One callback of a save lets messages overtake another
- [S1034](S1034-a-slow-request-ends-a-handler.md). A slow request ends a handler that has combined its save
- [S1035](S1035-a-callbacks-own-save-is-not-answered.md). A callback's own save is not answered if the next callback stops
- [D1053](D1053-status-is-well-before-third-copies-are-recorded.md). After a `down`, the logs count as repaired before a view records it
- [S1054](S1054-a-removed-nodes-retention-ends-too-easily.md). A removed node's retention ends too easily
- [R1055](R1055-a-process-that-fills-the-heap-never-ends.md). A process that fills the heap never ends
- [N1056](N1056-a-late-watcher-is-not-warned-of-an-end.md). A watcher that comes late is not warned of an end
- [W1040](W1040-an-imported-stay-with-no-post-gets-a-gap.md). An imported stay in a room with no post gets a gap (*open*)
- [C1060](C1060-a-kotlin-default-list-drops-old-messages.md). A Kotlin default of `listOf(a, b)` makes old messages unreadable
- [W1061](W1061-a-patient-client-posts-twice.md). The JavaScript client posts twice if it outwaits the room's keys
- [D1062](D1062-spring-closes-the-node-under-awaited-jobs.md). Spring closes the node under jobs that it waits for
- [D1063](D1063-the-node-does-not-wait-for-a-jdk-executor.md). In Spring, the node does not wait for three kinds of jobs (*open*)
- [W1064](W1064-a-queued-post-is-not-retried.md). The JavaScript client does not retry a post that waited for the frame limit
- [N1070](N1070-where-is-misses-an-entity-that-was-reached.md). `whereIs` misses an entity that was reached
- [S1071](S1071-a-step-ahead-leaves-a-reminder-unfired.md). A step ahead leaves a reminder unfired
- [S1072](S1072-a-step-back-stops-a-periodic-reminder.md). A step back stops a periodic reminder
- [N1073](N1073-an-entity-that-ends-in-a-fault-runs-again.md). An entity that ends itself in a fault runs again (*open*)
- [N1080](N1080-a-few-of-a-crowd-run-again.md). A few of a crowd of ended entities still run again
- [N1130](N1130-the-judge-does-not-see-a-kill-as-an-end.md). The simulator's judge does not see a kill as an end
- [N1131](N1131-the-deadline-of-an-end-hits-a-later-watch.md). The deadline of an end hits a later watch
- [W1132](W1132-a-patient-post-is-given-up-early.md). A patient post is given up early
- [T1320](T1320-one-message-stops-every-export.md). One message stops every export on its node
- [T1321](T1321-a-forgotten-option-deletes-history.md). A forgotten option deletes history
- [W1322](W1322-onpublished-misses-a-dying-rooms-posts.md). `onPublished` misses a dying room's last posts
- [D1323](D1323-the-chart-can-put-all-copies-in-one-zone.md). The chart can put all copies in one zone
- [N1133](N1133-a-freed-callback-is-no-work-for-an-idle-stop.md). A stop for idleness ignores the callback of a closed subscription
- [S1134](S1134-a-receive-lets-a-message-overtake-a-save.md). After a joined save and a `receive`, a message overtakes the save's callback
- [N1135](N1135-an-idle-stop-drops-what-was-put-back.md). A stop for idleness drops messages that have just been put back
- [C1136](C1136-an-upgrade-moves-empty-coded-keys.md). An upgrade moves every key that holds an empty coded value
- [D1137](D1137-a-foreign-key-makes-a-useless-node.md). `troupe add` signs with the key of another authority
- [T1138](T1138-an-unused-topic-forgets-its-epoch.md). An unused topic in memory forgets its epoch (*open*)
- [D1139](D1139-jobs-that-a-scheduled-method-hands-over.md). Jobs that a `@Scheduled` method hands to an executor lose the node
- [N1160](N1160-passivation-drops-what-follows-a-move.md). Passivation drops what is chained to a move that ended nothing
- [D1161](D1161-a-durable-kind-hides-disks-in-doubt.md). With a durable kind, `status` and `down` overlook disks in doubt
- [W1162](W1162-needless-gaps-after-a-zone-is-lost.md). While three nodes are away, a returning client gets a needless gap
- [W1220](W1220-a-wrong-clock-hides-a-stay.md). One wrong clock hides a stay from a returning client
- [W1240](W1240-a-tag-from-the-future-always-matches.md). A tag from the future always matches
- [W2880](W2880-the-checker-overlooks-an-open-gap.md). The chat's checker overlooks a gap that moves nothing
- [W2881](W2881-a-removed-users-deletion-is-carried-out.md). A removed user's deletion is carried out after the removal's answer
- [T2882](T2882-times-go-back-in-a-lost-topic.md). A message's time goes back if a topic in memory is lost as the clocks are set back (*open*)
- [W2883](W2883-a-removed-users-signal-arrives.md). A removed user's signal arrives after the removal's answer
- [W3060](W3060-a-sign-in-waits-for-nodes-that-are-not-admitted.md). A sign-in waits in silence beside nodes that are not admitted
- [W3061](W3061-a-slow-nodes-connections-are-not-counted.md). The connections of a slow node are not counted
- [W3062](W3062-a-cut-off-node-lists-old-members.md). The API of a node that is cut off lists members of any age
- [W3063](W3063-with-push-a-late-client-cannot-leave.md). With push on, a client that is far behind cannot leave
- [W3064](W3064-a-refused-push-stops-other-rooms.md). One refused push stops the push and the export of other rooms
- [T3065](T3065-a-relay-replays-what-has-expired.md). A relay replays messages that have long expired
- [W3066](W3066-a-membership-and-marks-outlast-an-erasure.md). A membership and the notices of marks appear after an erasure (*open*)
- [W3067](W3067-a-late-archive-loses-kept-posts.md). An archive that is added after push loses posts if its backend fails at first
- [W1221](W1221-an-upgrade-hides-a-removed-stay.md). After an upgrade, a stay that ended by a removal is skipped in silence (*open*)
- [W1222](W1222-a-gap-at-a-position-of-no-epoch.md). A gap at a position of no epoch makes a durable room seem to change its epoch
- [W1223](W1223-the-last-posts-of-a-stay-never-come.md). The last posts of a stay never come while agreed reads are stuck
- [W1224](W1224-the-pass-over-lists-reads-a-record-for-each-room.md). The pass over the lists of members reads a user's whole record for each of its rooms
- [N1163](N1163-an-idle-stop-after-a-move-loses-mail.md). A stop for idleness in the callback of the entity's own move loses messages
- [N1164](N1164-an-old-idle-callback-holds-senders-back.md). An old callback of `onIdle` holds senders back for ever
- [D1165](D1165-a-long-scheduled-run-hands-a-job-over-late.md). A job that a long `@Scheduled` run hands over at its end loses the node
- [R1166](R1166-a-test-stops-a-child-that-has-not-begun.md). A test of supervisors may stop a child that has not begun to start
- [D1081](D1081-a-node-with-a-full-disk-cannot-start.md). A node whose disk is full exits at its start (*open*)
- [C1031](C1031-a-set-of-coded-parts-is-refused.md). A set is refused although each class in it can be compared
- [C1032](C1032-a-wildcard-reply-cannot-be-widened.md). A reply to a wildcard or a `Recipient` cannot be widened
- [C1033](C1033-another-pid-spoils-a-widened-reply.md). A call with a widened reply is unreadable beside another pid
- [S1110](S1110-one-member-ends-a-removed-nodes-retention.md). One member that asks for as much ends a removed node's retention
- [D1260](D1260-every-late-commit-is-hedged.md). When all seats are behind, every commit goes to all five
- [D1261](D1261-a-late-third-seat-merges-whole-shards.md). A late third seat merges whole shards
- [D1262](D1262-every-round-asks-a-declining-seat-again.md). Every round asks a seat that declines again and again
- [D1263](D1263-merges-stand-in-line-with-commits.md). Merges delay commits, and the reads of openings starve
- [D1264](D1264-the-cache-loses-the-names-that-commits-use.md). The seats' cache loses the names that commits use
- [D1265](D1265-a-slow-commit-costs-the-name.md). A slow commit costs an entity its name
- [O1280](O1280-a-lapsed-lease-keeps-itself-lapsed.md). A lease that lapses under load makes the load that keeps it lapsed
- [T1281](T1281-no-check-sees-the-store-fall-behind.md). No check sees the store fall behind
- [S1282](S1282-a-slow-home-holds-up-reads-from-others.md). One slow home holds up the reads from all others, and has them asked again
- [S1520](S1520-a-busy-home-doubles-its-writes.md). Each write that a busy home keeps waiting goes to a stand-in too
- [O1521](O1521-the-networks-loop-is-full-among-thirty.md). Among thirty nodes the network's loop is full, though cores are idle
- [O1522](O1522-a-starved-node-delays-all-others.md). A node that does not get its cores delays the posts of all others
- [D1523](D1523-a-rest-begins-after-the-links-have-mended.md). A node begins to rest after its links have mended
- [W1200](W1200-a-change-is-never-answered.md). A join or a leave is never answered
- [D1266](D1266-reads-of-a-group-that-is-down-hold-up-all.md). Reads of a group that is down hold up all others
- [T1283](T1283-retries-outnumber-posts.md). After a death, retries outnumber the posts eight to one
- [N1284](N1284-slow-look-ups-ask-every-replica.md). Slow look-ups ask every replica, and a crowd retries as often as one
- [T1285](T1285-a-stop-in-a-cut-passes-for-a-death.md). The fault run takes a subscriber's own stop in a cut for a death
- [W1201](W1201-spreading-feeds-itself.md). Spreading revisions feeds itself
- [W1460](W1460-repeated-joins-crowd-out-the-rest.md). Repeated joins crowd out the rest
- [W1640](W1640-a-push-trusts-an-incomplete-list.md). A push trusts an incomplete list of members
- [W1461](W1461-ready-before-the-conversion-is-known.md). A node is ready before it knows of the conversion
- [W1462](W1462-a-join-after-its-own-leave-needs-a-pong.md). A join after the session's own leave needs another pong
- [T1580](T1580-a-slow-node-refuses-its-own-posts-for-good.md). A slow node that has seen no calm refuses its own posts for good
- [R1820](R1820-a-starved-node-yields-too-slowly-and-falls-over.md). A starved node yields too slowly, and then falls over
- [R2120](R2120-a-drain-ends-before-a-returned-node-serves.md). A drain ends before a node that has just returned serves its seats
- [R2121](R2121-a-stalled-node-sends-its-clients-to-full-nodes.md). A stalled node sends its clients to nodes that are full
- [R2122](R2122-no-node-is-starved-during-a-repair.md). No node counts as starved during a repair
- [R2123](R2123-a-starved-node-notices-a-silence-late.md). A starved node notices a long silence late, or not at all
- [R2124](R2124-a-late-relay-waits-for-the-next-owner.md). A relay that hears late of a zone's silence waits for the next owner
- [R2125](R2125-a-second-fault-is-timed-from-the-first.md). The audit times a second fault's signal from the first
- [W1550](W1550-a-slow-check-collapses-its-room.md). A check of 200 ms collapses its room
- [D1430](D1430-a-dead-nodes-seats-are-repaired-too-late.md). On full cores, a dead node's seats are repaired too late (*open*)
- [D1400](D1400-a-late-home-is-passed-over.md). A home that is a little late is passed over, and must fetch it all
- [D1700](D1700-a-node-that-owes-commits-never-rests.md). A node that owes commits never rests
- [D1581](D1581-a-death-and-a-zone-lose-posts-that-a-slow-home-missed.md). A death and a zone lose posts that a slow home has missed
- [D1670](D1670-a-burst-on-very-slow-disks-costs-names.md). A burst on very slow disks costs names (*open*)
- [D3180](D3180-a-new-index-of-expiry-silences-a-slow-disk.md). Working out the index of expiry silences a slow disk
- [W1671](W1671-a-signal-is-late-in-a-one-way-cut.md). A signal is late in a one-way cut, beside crashes
- [W1672](W1672-a-join-goes-unanswered-in-calm.md). A join or leave goes unanswered in calm
- [W1760](W1760-a-post-follows-an-interruption.md). A post follows `interrupted`
- [W1761](W1761-repeated-edits-end-a-node.md). Repeated edits of the leases end a node
- [W2060](W2060-a-slow-node-holds-up-everybodys-joins.md). One slow node leaves joins of all nodes unconfirmed
- [W2061](W2061-an-end-waits-for-nodes-it-does-not-concern.md). A leave waits for a slow node that it does not concern
- [W2062](W2062-the-end-of-a-warden-ends-its-node.md). An overflow of the leases' process ends its node
- [S2063](S2063-a-crowds-presence-takes-minutes.md). After the loss of a zone, presence is minutes late
- [R1790](R1790-a-worker-at-a-brief-lock-is-replaced.md). A worker that waits at a brief lock is replaced
- [T1791](T1791-an-owner-stays-closed-after-a-slow-spell.md). An owner goes on refusing after a slow spell
- [T2090](T2090-rooms-wait-minutes-for-their-keys.md). After the loss of a zone, rooms wait for minutes for their keys
- [T2091](T2091-an-owner-reads-the-keys-that-it-has-just-forgotten.md). An owner reads from disk the keys that it has just forgotten
- [T2092](T2092-a-full-owner-is-sent-all-that-it-refuses.md). A full owner is sent all that it refuses
- [T2094](T2094-one-slow-replica-fills-its-owners-windows.md). One slow replica fills the windows of all owners
- [T2095](T2095-a-busy-nodes-door-closes-at-a-short-wait.md). A busy node's door closes at a short wait
- [R2096](R2096-a-slow-census-counts-shared-mail-in-full.md). A slow census counts shared mail in full
- [O2093](O2093-a-starved-network-loop-ends-its-streams.md). A starved node's network loop falls behind until its streams end
- [W1851](W1851-an-erasure-goes-on-after-its-204.md). An erasure goes on after its 204
- [W1852](W1852-an-erasure-runs-after-a-long-wait.md). An erasure runs after a long wait
- [W1853](W1853-a-delete-ignores-part-of-its-request.md). A `DELETE` ignores part of its request
- [W1854](W1854-a-held-erasure-takes-later-posts.md). An erasure that a proxy has held takes later posts
- [W1855](W1855-a-stranger-stays-by-trickling.md). A stranger stays for 85 minutes by trickling
- [W2150](W2150-an-erasure-behind-a-balancer-never-ends.md). An erasure behind a balancer never ends
- [D2151](D2151-a-crowd-of-huge-pages-ends-a-stream.md). A crowd that reads huge messages ends a stream
- [T1850](T1850-listing-topics-throws-before-the-logs-are-in-use.md). Listing a shard's topics throws before the logs are in use
- [D1940](D1940-an-erased-text-stays-where-its-run-was-cut.md). An erased text stays where its run was before it was cut
- [D2000](D2000-commits-wait-again-and-again-for-a-silent-zone.md). Commits wait again and again for a silent zone
- [D2030](D2030-a-changed-bit-sets-a-whole-store-aside.md). A changed bit sets a whole store aside
- [D2031](D2031-stored-keys-outgrow-the-heap.md). A busy node's stored keys outgrow their share of the heap
- [D2032](D2032-a-late-write-hides-a-later-gap.md). A repair that is written late hides a later gap
- [D2430](D2430-a-save-leaves-without-its-message.md). Beside an edit, a save is committed without its message
- [T2431](T2431-lists-beside-edits-end-a-node.md). Lists of rooms with edits end a node, or never come
- [T2432](T2432-a-summary-misreads-holes-and-cleared-records.md). A summary misreads a hole, and records that were cleared
- [D2433](D2433-edits-outgrow-a-run.md). Edits make a run grow until its homes run out of memory
- [N1970](N1970-a-watcher-gets-no-connection-on-saturated-cores.md). A watcher gets `NO_CONNECTION` on saturated cores (*open*)
- [D2180](D2180-the-log-words-a-restore-as-a-loss.md). A node's log words a restore as a loss
- [T2300](T2300-live-is-told-at-a-late-relays-head.md). `Live` is told at the head of a relay that is late

**Found at or after 0.1.0**
- [S2400](S2400-a-seat-deletes-by-limits-that-were-raised.md). A seat deletes by limits that were raised while it was away
- [S2401](S2401-a-withdrawn-text-returns.md). A withdrawn text returns once its withdrawal has expired
- [S2402](S2402-an-erasure-misses-what-an-absent-seat-keeps.md). An erasure misses what an absent seat keeps
- [S2403](S2403-own-limits-apply-without-their-guards.md). A topic's own limits delete unexported messages and young keys while a member is unheard
- [S2404](S2404-a-slower-third-disk-is-given-up.md). A third disk that is a little slower is given up after one burst
- [S2405](S2405-a-returning-node-ends-anothers-retention.md). A node that returns with a lower limit ends that of another removed node
- [T2434](T2434-a-clearing-takes-later-messages.md). A clearing deletes what was published after it
- [T2435](T2435-an-earlier-edit-passes-for-a-deleted-post.md). The place of an earlier edit passes for a deleted post
- [T2436](T2436-an-older-version-revises-a-newer-message.md). An older version erases a message's new fields, or cannot withdraw it
- [T2437](T2437-memory-outlasts-a-topics-limits.md). An owner's memory serves posts that no erasure can find
- [D2438](D2438-a-size-counts-what-is-gone.md). A topic's size counts what was replaced or erased
- [T2439](T2439-an-edit-outlives-its-post.md). An edit's notice outlives its post
- [W2460](W2460-a-late-node-leaves-its-clients-in-silence.md). A late node leaves its clients with neither posts nor a signal
- [W2461](W2461-a-signals-check-blocks-its-session.md). A user who types gets no posts, if `mayPost` blocks
- [T2462](T2462-an-erased-post-is-replayed.md). An erased post is replayed to a client that connects after the erasure
- [W2463](W2463-a-join-is-done-during-a-lapse.md). A join is `done` during a lapse, although its room is not live
- [W2490](W2490-a-removed-users-post-appears.md). A removed user's post appears after the removal's answer
- [W2491](W2491-an-erased-user-keeps-what-was-on-its-way.md). An erased user keeps what was on its way
- [W2492](W2492-rejoining-members-keep-an-erasure-open.md). Members who join again keep a room's erasure open
- [W2493](W2493-a-late-step-closes-new-connections.md). A late step of an erasure closes the user's new connections
- [W2494](W2494-a-paused-node-keeps-its-clients.md). A paused or starved node keeps clients that the others take to be gone
- [W2495](W2495-the-backend-gets-a-deleted-text.md). The backend gets a text after its deletion's answer
- [W2496](W2496-a-large-push-stops-its-room.md). The push of a large room stops its export for good
- [W2497](W2497-one-author-takes-all-checks.md). One author's slow checks have the others' posts refused
- [W2498](W2498-a-slowly-checked-post-is-dropped.md). A post that passes a check of over 5 s is dropped in silence
- [W2499](W2499-a-right-outlasts-its-end.md). A right outlasts its end
- [W2520](W2520-a-backup-misses-marks-on-their-way.md). A backup misses read marks that are on their way to their records
- [W2521](W2521-a-recovery-passes-over-a-spare.md). A recovery passes over the third copy of a join or a removal
- [D2522](D2522-a-crowd-of-record-reads-ends-its-node.md). A crowd that reads large records ends its node
- [S2523](S2523-watches-fill-a-small-heap.md). Watches fill a small heap
- [R2524](R2524-a-node-with-a-full-heap-lingers.md). A node with a full heap keeps its clients for a minute
- [N2525](N2525-ended-names-leave-grants.md). Names that have ended leave grants in the heap
- [W2526](W2526-a-list-lacks-a-new-room.md). A list of conversations lacks a new room
- [W2527](W2527-a-list-hides-an-early-mark.md). A list hides a mark from before the join
- [W2528](W2528-a-new-device-misses-read-notices.md). A new device is not told of its user's marks
- [W2529](W2529-marks-come-without-the-right-to-list.md). Marks keep coming after the right to list is withdrawn
- [W2530](W2530-one-user-takes-all-lists.md). One user's lists shut the others' out
- [W2550](W2550-deep-data-stops-java-clients.md). Deep data stops every Java client of its room
- [W2551](W2551-a-reused-key-hides-a-post.md). Both clients hide a post whose key was used before
- [W2552](W2552-a-short-connection-resets-the-backoff.md). A connection that does not last resets the backoff
- [W2553](W2553-the-java-client-sends-what-is-not-json.md). The Java client sends what is not JSON
- [W2554](W2554-only-64-clients-can-share-okhttp.md). Only 64 Java clients can share an `OkHttpClient`
- [D2555](D2555-status-is-0-while-shards-are-stopped.md). `status` exits with 0 while shards are stopped
- [D2556](D2556-a-newer-node-makes-a-restore-look-like-a-loss.md). A node that is newer than the backup makes a restore look like a loss
- [D2557](D2557-no-alert-for-a-dead-node.md). No alert fires for a dead node or a dead cluster
- [N2558](N2558-normal-hides-a-dropped-message.md). `NORMAL` hides a dropped message
- [N2559](N2559-a-dropped-message-revives-an-entity.md). An entity whose last message is dropped runs again
- [N2560](N2560-an-entity-confirms-an-end-and-crashes.md). `stopAndReply` confirms the end of an entity that has crashed
- [N2561](N2561-an-old-start-revives-an-entity.md). A start from before `withStartOnDemand` revives an entity that has ended
- [D2562](D2562-a-move-drops-a-save-aside.md). A move loses what `onStop` has saved aside
- [D2563](D2563-saves-aside-are-confirmed-backwards.md). The callbacks of `saveAside` run backwards
- [T2564](T2564-an-eviction-passes-for-a-hole.md). History skips its newest messages, and says `lost`
- [D2565](D2565-a-seventeenth-restore-renumbers-posts.md). A 17th restore renumbers the oldest posts
- [D2566](D2566-saved-set-erases-a-newer-versions-fields.md). `saved set` erases a newer version's fields
- [D2567](D2567-an-order-is-sent-twice.md). After a reset, `saved clear` runs twice and tells the opposite
- [D2568](D2568-list-leaves-ids-out.md). `list` and `export` leave ids out, and exit with 0
- [D2569](D2569-export-after-a-lost-position-skips.md). `export --after` skips messages after a restore
- [D2570](D2570-status-warns-of-a-deleted-folder.md). `status` warns of a stale store that has been deleted
- [D2571](D2571-status-is-well-before-the-zones-are-spread.md). `status` is well while a zone has three of five replicas
- [W2572](W2572-a-trickling-provider-stops-all-sign-ins.md). One answer of the identity provider that never ends stops all sign-ins
- [N2573](N2573-a-restarted-node-gets-too-small-a-share.md). A restarted node gets a third of its share
- [D2574](D2574-the-cache-crashes-on-another-cpu.md). The release's cache can crash a node on another CPU
- [T2575](T2575-the-onset-of-a-surge-admits-too-much.md). The onset of a surge admits over a second of work
- [D2582](D2582-damage-to-a-table-sets-a-store-aside.md). Damage to the table or the journal sets a whole store aside
- [D2583](D2583-a-damaged-post-takes-its-neighbours.md). A damaged post takes its neighbours with it
- [D2585](D2585-a-withdrawal-on-full-disks.md). A withdrawal on full disks makes its topic unreadable
- [D2586](D2586-recover-moved-comes-too-late.md). `recover --moved` has no effect if most voters stay on their machines (*open*)
- [D2587](D2587-the-initial-value-erases-newer-fields.md). Committing a record's initial value erases a newer version's fields
- [R2588](R2588-offers-overflow-a-tiny-mailbox.md). Concurrent offers overflow a very small mailbox
- [C2590](C2590-old-code-cannot-remove-a-newer-entry.md). After a rollback, an entry with a newer field cannot be removed
- [W2591](W2591-the-demo-shows-a-quiet-room-as-lost.md). The demo shows a quiet room as lost
- [W2593](W2593-a-retried-edit-is-checked-again.md). A retried edit is checked again, and can be refused although it stands
- [W2592](W2592-a-late-archive-misses-kept-posts.md). An archive that is added after push misses the kept posts
- [T2597](T2597-one-room-takes-all-keys.md). One room's keys stop the other rooms of its node
- [W2760](W2760-a-notice-of-a-mark-is-lost-with-its-node.md). A notice of a read mark is lost with its node
- [W2598](W2598-presence-is-late-in-a-crowd.md). Presence is late in a crowd
- [L2600](L2600-a-node-stays-behind-after-a-surge.md). A node never catches up after a surge
- [N2601](N2601-sends-by-name-are-lost-as-a-node-closes.md). Sends by name are lost as their node closes
- [W2604](W2604-a-slow-check-stalls-a-moving-room.md). One author's slow check stalls a room while it moves
- [W2700](W2700-a-slow-node-refuses-all-its-posts.md). A slow node refuses nearly all its posts, and gains nothing by it
- [W2701](W2701-gathered-frames-wait-for-a-late-loop.md). Frames wait for a late event loop, and no deadline sees them
- [T2605](T2605-a-hanging-export-holds-up-its-node.md). An export that hangs holds up all topics of its node
- [D2607](D2607-a-pod-stays-pending-while-a-zone-is-down.md). A pod stays `Pending` while a zone is down
- [L2608](L2608-runs-that-were-never-traced.md). Runs that failed and were never traced (*open*)
- [L2609](L2609-a-new-cluster-stalls-on-few-cores.md). A new cluster on few cores makes no progress at first (*open*)
- [D2820](D2820-a-merge-from-a-slow-seat-never-ends.md). A merge from a very slow seat never ends
- [L2610](L2610-much-data-makes-a-restart-slow.md). Much data makes a restart of all nodes slow (*open*)
- [L3121](L3121-the-benchmark-drops-clients-of-a-starting-node.md). The benchmark drops the clients that it sends to a node which is starting
- [C2611](C2611-bursts-end-streams.md). Bursts that nothing paces end streams or fill the heap
- [W2612](W2612-push-misses-a-member-whose-link-broke.md). Push misses a member whose connection has just broken
- [D2613](D2613-erased-texts-stay-on-large-disks.md). Erased texts can stay on disk for hours (*open*)
- [D2614](D2614-a-backup-has-no-manifest.md). A restore from the wrong or uneven copies is called sound
- [D2615](D2615-keys-cannot-be-revoked.md). A leaked key cannot be revoked, and two ports have no TLS
- [L2616](L2616-costs-that-outgrow-their-job.md). Some requests cost far more than their answers (*open*)
- [W3090](W3090-a-timer-of-reads-never-ends.md). The process that times a read never ends
- [W3091](W3091-pages-of-members-end-a-node.md). Pages of members, or an operator's reads, run a node out of memory
- [L2617](L2617-remainders-of-earlier-fixes.md). Small remainders of earlier fixes
- [D2618](D2618-an-edit-shows-expired-posts-again.md). An edit shows posts again that were beyond their room's size
- [D2619](D2619-a-loss-after-a-restore-goes-unrecorded.md). In a cluster that was once restored, lost posts can go unrecorded
- [T2620](T2620-history-calls-lost-posts-expired.md). History calls lost posts expired
- [D2660](D2660-a-power-cut-passes-for-a-store-put-back.md). After a power cut, a sound store passes for one that was put back
- [D2661](D2661-a-short-volume-sets-a-store-aside.md). A short volume or a changed label sets a whole store aside
- [D2662](D2662-a-post-without-a-sound-copy-is-lost-silently.md). A post without a sound copy is lost, and no loss is recorded
- [D2663](D2663-saves-from-a-cut-stay-in-too-few-zones.md). Saves from a short cut stay in too few zones
- [D2664](D2664-a-short-pause-makes-commits-narrow.md). A short pause of two nodes makes commits narrow
- [S2576](S2576-an-erased-early-post-comes-back.md). A post that an erasure found expired can come back
- [S2850](S2850-a-former-seat-brings-an-erased-post-back.md). A former seat brings back a post that an erasure found expired
- [R2730](R2730-a-node-without-cores-yields-late-and-for-good.md). A node that lacks cores yields late, slowly and for good
- [W2731](W2731-a-busy-clerk-stays-on-a-slow-node.md). A busy clerk stays on a slow node
- [D2790](D2790-large-posts-are-written-ten-times.md). Large posts are written ten times
- [D2791](D2791-a-flood-writes-its-journal-twice.md). A flood writes its journal twice
- [R2732](R2732-a-pause-after-the-end-makes-a-signal-late.md). A short pause just after a process's end makes its signals late
- [R2941](R2941-a-yield-outlasts-its-cause.md). A yield lasts for minutes on busy cores, and `status` is not well meanwhile
- [S3150](S3150-slow-homes-make-all-nodes-holders.md). Among 120 nodes, a slow moment keeps shared state's threads full for good
- [W3151](W3151-a-slow-lessee-fills-every-wardens-time.md). One slow lessee makes every warden slow
- [R3152](R3152-two-late-tasks-lapse-a-survivor.md). A survivor lapses for a few tasks, while recovery has half of its time
- [S3153](S3153-a-starved-node-sends-each-write-to-all.md). A starved or cut-off node sends each write to every member, and can end of it
- [T3154](T3154-a-cut-searches-the-relays-for-each-link.md). A cut from a hundred nodes has the relays searched two hundred times
- [O3155](O3155-a-starved-nodes-loop-stays-lent.md). A starved node's network stays with workers that wait for a core
- [C3156](C3156-the-network-starts-a-thread-for-each-dial.md). In a cut, the network's thread stands still while it starts threads for DNS
- [T3157](T3157-a-dropped-reader-stays-on-the-heap.md). A reader that is dropped stays on the heap until its process ends
- [L3158](L3158-requests-are-late-beside-dead-replicas.md). Posts time out beside two silent replicas, and presence is late while its homes are down (*open*)
- [L3159](L3159-resident-memory-rises-in-a-soak.md). Resident memory keeps rising in a soak (*open*)
- [N3160](N3160-offers-take-the-room-of-an-inheritance.md). Offers take the room that was set aside for inherited mail (*open*)
- [L3161](L3161-large-values-load-in-over-a-minute.md). Large values can take over a minute to load over slow links (*open*)
- [L3162](L3162-a-heal-is-slower-than-it-was.md). A heal on full cores is slower than in 0.1.0, and writes converge late (*open*)
- [D2851](D2851-status-takes-back-that-writes-have-settled.md). `status --wait` ends its wait, and then says that no backup may begin
- [D3000](D3000-new-methods-break-implementations.md). New methods of public interfaces break programs of 0.1.0
- [D3001](D3001-history-calls-hidden-posts-lost.md). History leaves out posts, and calls them lost
- [D3002](D3002-an-old-loss-never-expires.md). A loss stays in history when it is older than the topic's age
- [D3003](D3003-one-slow-clock-dates-all-posts.md). One slow clock dates all posts while another node is away
- [D3004](D3004-a-full-disk-sets-sound-logs-aside.md). A start on a full disk has the next one set sound logs aside
- [D3005](D3005-a-spare-shows-an-expired-post.md). A spare shows an expired post, and history calls the rest lost
- [D3006](D3006-a-disk-with-room-is-still-called-failing.md). An idle node says that it cannot use a disk which has room again
- [D3007](D3007-a-first-edit-cuts-held-posts.md). A first edit deletes posts that are held for a late archive
