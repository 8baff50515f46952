# Journal

One page for each decision: the problem, the options with their numbers, the choice, and what went wrong on the way. A page tells
of the code at the time, and many figures come from a busy machine. Today's are in [docs/performance.md](../docs/performance.md),
and the code that lost is in [experiments/](../experiments/README.md). [Bugs](bugs/README.md) have a page each, too.

## Start here

| To learn | Read |
| --- | --- |
| Why the design is as it is | [Running processes](running-processes.md), [one holder for a name](one-holder-for-a-name.md), [one log for each name](one-log-for-each-name.md), [topics](topics.md) and [one record for each user](one-record-for-each-user.md) |
| What limits the speed today | [Slow machines among thirty](slow-machines-among-thirty.md) |
- [120 machines again](120-machines-again.md): the newest runs at the full scale, and what grows with the number of nodes.
| How the promises are checked | [The last check](the-last-check.md), [checking from outside](checking-from-outside.md), [simulating the cluster](simulating-the-cluster.md) and [why the checks missed some bugs](why-the-checks-missed-them.md) |
| The thresholds behind the manual's rules | [The edge cases of 0.1.0](edge-cases/0.1.0.md) |

## Processes

- [Running processes](running-processes.md): as cheap as an object, yet free to block or spin.
- [Handlers that compute for long](busy-handlers.md), and a node that cannot go on.
- [Priorities in a recovery](priorities-in-a-recovery.md): the compiler, the thread that keeps a node in, and flags that did not pay.
- [Workers serve the sockets](workers-serve-the-sockets.md): event loops that belong to no thread, against NATS, Pekko and Erlang.
- [Bounding mailboxes](bounding-mailboxes.md): why the receiver dies, and not the message.
- [Every request at its greatest](requests-at-their-greatest.md): what each can cost, and what bounds it.
- [Supervising many children](supervising-many-children.md): why there are two types of supervisor.
- [Counting a lost node once](counting-a-lost-node-once.md): how a supervisor tells many deaths of one cause from a loop.
- [Traces and timers](traces-and-timers.md): a wrapper that exists only within a trace, and copying Kotlin's collections.

## Messages and stored types

- [A codec derived from records](a-codec-derived-from-records.md): versions without annotations.
- [Naming stored types](naming-stored-types.md): a class may move, and its bytes stay.
- [Any message type](any-message-type.md): codecs as services, and Kotlin's classes as records.
- [Keeping fields that an old version does not know](keeping-unknown-fields.md): copy them where their place is certain, and refuse otherwise.

## Between nodes

- [One connection for a pair](one-connection-for-a-pair.md): how pings, messages and repair share it.
- [Flushing a stream](flushing-a-stream.md): latency against CPU.
- [Decoding off the network's thread](decoding-off-the-network-thread.md): why no message can delay a ping.
- [Watches across nodes](watches-across-nodes.md): links, monitors, a mass death, and back-pressure.

## Membership

- [One history of views](one-history-of-views.md): consensus when any disk may be old.
- [Founding a cluster once](founding-a-cluster-once.md): why empty disks never make a second one.
- [Replacing a machine](replacing-a-machine.md) that may still be running, and keeping fencing tokens from falling.
- [Moving seats](moving-seats.md): changing a group without losing its majority.
- [Replacing a dead seat](replacing-a-dead-seat.md): it stops voting first, and stays only for its data.
- [A machine vouches for its disk](a-machine-vouches-for-its-disk.md): a restart beside two dead nodes needs no operator, where shared memory proves that nothing was rolled back.
- [Two dead, and three back](two-dead-and-three-back.md): nine loaded nodes need no operator, but fail their audit on two counts.
- [Four of five after a power cut](four-of-five-after-a-power-cut.md): the absent disk counts as lost, and a restart needs ballots.
- [Sick machines](sick-machines.md): resting by a majority's leave, detours around a cut, and leaving a bad link in a hurry.
- [Handing over after a removal](handing-over-after-removal.md): a zone that was cut off for long took its writes with it.
- [No quorum shrinks by itself](no-quorum-shrinks-by-itself.md).

## Names

- [One holder for a name](one-holder-for-a-name.md): what the model and the stories found, and random faults did not.
- [Who held a name last](who-held-a-name-last.md): signed grants, and a name that is held without a process.
- [Bringing processes back](bringing-processes-back.md) when their node dies.
- [Addressing](addressing.md): one design for sending by name and moving, in place of a cure for each bug.
- [The outbox](the-outbox.md): what waits for a look-up stays with its sender, which dies only when that has left.
- [Pacing a drain](pacing-a-drain.md): as many moves at once as do not queue up, and none to a starved node.
- [The successor's mailbox](the-successors-mailbox.md): mail for an entity between two activations, and the hand-over of its name.
- [Inherited mail](inherited-mail.md): the mailbox of an entity that is cut short goes to its successor.
- [Finishing before a move](finishing-before-a-move.md): waits that depend on each other, and whom to let in.
- [Telling a holder that was never found](telling-an-unfound-holder.md): who must hear of a dropped send by name, and a late signal that was none.
- [The end of a sender](the-end-of-a-sender.md): news of a death that is neither late nor ahead of the last messages.
- [Keeping leases under a backlog](keeping-leases-under-a-backlog.md), and cheaper claims.
- [Keys that collide](keys-that-collide.md): tables that clients cannot slow down.
- [Resting after too many crashes](resting-after-too-many-crashes.md): why a kept process is not given up for good.
- [Keeping a process stopped](keeping-a-process-stopped.md): ordering what is late instead of clearing it away.

## Saved state and durable logs

- [Durable posts at speed](durable-posts-at-speed.md): gathering, a pipelined store, cheap openings, leaves with a position, and heads that go.
- [One log for each name](one-log-for-each-name.md): no leader, no trusted disk, and four of five after a power cut.
- [Blocks and pages](blocks-and-pages.md): the records of a log, their repair and expiry, and dropping empty heads.
- [Above capacity](above-capacity.md): why thirty's survivors carried half of their load, full owners, one slow seat, and a starved network loop.
- [Heads in a table](heads-in-a-table.md): a writer that only journals, sealing and reads beside it, and how to erase a record.
- [Volumes](volumes.md): payloads are written once beside the table, keys are read without them, and what is deleted leaves the files.
- [Six writes](six-writes.md): large posts pass the table by, a stripe that is behind syncs seldom, and what a flood does to a shared disk.
- [A commit among thirty](a-commit-among-thirty.md): a thread for the holder, one sync for each beat, and who stands in for a slow seat.
- [A batch sets off the beat](a-batch-sets-off-the-beat.md): the streams wait for the holder and the writer, and seven variants on thirty machines.
- [Copies across zones](copies-across-zones.md): which disks may acknowledge a commit, and how a slow home catches up.
- [Merging once](merging-once.md): one seat compares with all and the others with it, repairs give way on full cores, and what bounds large posts.
- [Repairs with a deadline](repairs-with-a-deadline.md): why heirs were slow, and who waits for whom after a power cut.
- [The loops of the logs](steady-logs.md): a budget for each hedge and retry, and shares of the store.
- [The journal's own files](the-journals-own-files.md): what each torn, stale or damaged page means.
- [Waiting once for a round](waiting-once-for-a-round.md): fewer threads and packets for a commit, and a home that is late.
- [Reminders](reminders.md): they lie in the head, and any seat has the process started.
- [Records without an entity](records-without-an-entity.md): when a read of a majority is sure, and how earlier memberships are converted.
- [Who may delete](who-may-delete.md).

## Shared state

- [Storing shared state](storing-shared-state.md): a row for each writer, and removals that leave nothing.
- [Repairing replicas](repairing-replicas.md): one round trip, and the wrong answers that the simulator found.
- [The horizon](the-horizon.md): when a disk ceases to matter, and what can be forgotten then.
- [Shared state on a dense node](state-on-a-dense-node.md): feeds and presence by shard, recovery on every worker, and why the thread was not split.
- [What a write costs](what-a-write-costs.md): hashed keys, one log and shared syncs, and the timeouts that made more work.
- [Healing under load](healing-under-load.md): from 20 s to under 2, and why more threads would not have helped.
- [Answering after lost disks](answering-after-lost-disks.md): three invariants in place of a patch for each seed.
- [Completing half-done removals](completing-half-done-removals.md): why every removal leaves a trace for a moment.
- [Ordering an entity's writes across its moves](ordering-an-entitys-writes.md): stamps, fences, and when a fence may go.
- [Waiting for slow replicas](waiting-for-slow-replicas.md): whom a remove and a `set` may do without.
- [One deadline for a write](one-deadline-for-a-write.md): three timeouts in a row made 28 s.
- [Resetting counters](resetting-counters.md): how a reset undoes exactly what it has observed, with a bounded number of rows.

## Topics

- [Topics](topics.md): one way to fall behind, where a relay runs, and the log.
- [Durable topics](durable-topics.md): one topic with a queue in front, history, and an exporter that runs at the owners.
- [What topics cost](what-topics-cost.md): where the heap went, and where CPU still misses its target.
- [Delivery in one pass](delivery-in-one-pass.md): a relay stands in for forwarders, and one task gives many readers their turns.
- [Topics at full size](topics-at-full-size.md): what the first large runs showed, and why recovery was slower than before.
- [What a fault costs a topic's readers](topics-after-a-fault.md): a new epoch without a fetch, classes of work, and a busy room that never caught up.
- [Surviving overload](surviving-overload.md): from collapse to refusal.
- [Refusing at the door](refusing-at-the-door.md): what a probe must see, how low to aim, and when to come back.
- [One deadline for a reader](one-deadline-for-a-reader.md): waits that added up.
- [Keys that last](keys-that-last.md).
- [Late retries](late-retries.md).

## The chat

- [Clients that misbehave](clients-that-misbehave.md): those that do not read, or send too much.
- [The chat as a product](the-chat-as-a-product.md): tokens, signals, the server API and the JavaScript client.
- [Through real sockets](through-real-sockets.md): the benchmark with real clients, the gateway's write path, and what still separates it from NATS.
- [A demo that can be killed](a-demo-that-can-be-killed.md).
- [Users follow their sessions](users-follow-their-sessions.md): why traffic stayed high after a heal, and a move that no client notices.
- [The chat on topics](the-chat-on-topics.md): who holds a position, what a join stores, and how old clients go on working.
- [Signing in without a name](signing-in-without-a-name.md): forwarders beside the sessions, users that run only to write, and what that costs.
- [Cheaper joins and sign-ins](cheaper-joins-and-sign-ins.md): entities that stay out of the ledger, tokens in one round trip, and what did not speed a crowd up.
- [One record for each user](one-record-for-each-user.md): what replaced the searches for missed stays, its clerks, and the third copy.
- [Conversations](conversations.md): times, lists that wake no room, read marks, slow checks and push.
- [Nothing after the answer](nothing-after-the-answer.md): how a removal and an erasure stop what is on its way.
- [Who may delete](who-may-delete.md): what a majority confirms before a seat deletes, floors that only rise, and hidden messages.
- [Edits, erasure and retention](edits-and-erasure.md): how a change reaches every copy, and how a room is kept from filling the disks.
- [Revisions go only to the nodes that hold a user](leases-for-holders.md): the cure of the storm of leases, the pace of joins, and what a join still costs.
- [Presence on a beat, and the rounds of a join](presence-on-a-beat.md): what shared state costs on thirty machines, and why the set-up waited.
- [What holds a lost zone back](what-holds-a-zone-back.md): the pacing of a crowd, why the collector takes 13%, and what prompt presence costs.
- [A slow node's work](a-slow-nodes-work.md): where a post's second arises on a machine whose cores are taken, and when a move pays.
- [A slow node and the joins](a-slow-node-and-the-joins.md): what made the slowest joins, where a change spends its time, and the layout and size of the chat.
- [A cursor for returning clients](a-cursor-for-returning-clients.md): what a client brings, and how sessions share one copy of the record.
- [Notes of records](notes-of-records.md): a run knows what its earlier runs wrote beyond a cut.
- [Notes of the chat's users](notes-of-the-chats-users.md): a leave that no cut takes back, and a start that writes nothing.
- [A simpler chat](a-simpler-chat.md): who decides which rooms a user is in, two cuts in a row, and what heavy churn really cost.
- [The end of a membership](the-end-of-a-membership.md).

## Recovery

- [Classes of work](classes-of-work.md): how recovery gives way, and what else bystanders waited for.
- [Quiet rooms](quiet-rooms.md): entities that start on demand after a death, and a restarted node's share.
- [A recovery that does less](a-recovery-that-does-less.md): what a death costs, the cache, and what each change gained.
- [A death as a move](a-death-as-a-move.md): leases that are short while they are prompt, and subscribers that are not told.
- [Pulling a recovery](pulling-a-recovery.md): one kind of line instead of six pacers, and a death noticed by its refused redial.
- [Recovering names in bulk](recovering-names-in-bulk.md): lists for the heirs during the silence, look-ups that share their questions, and why no lease ends early.
- [Repair beside a recovery](repair-beside-a-recovery.md): why replicas took over 3 s after a heal, and a lane whose window follows the live one.
- [What is left of a node for its recovery](what-is-left-for-a-recovery.md): the calm load takes two thirds, and five trials in the scheduler and the chat.
- [Faults at full size](faults-at-full-size.md): why waiting was the storm, and at what pace to come back.

## Speed

- [Slowness makes no work](slowness-makes-no-work.md): admission, urgent leases, and the budget of every other loop.
- [A post's way among thirty nodes](a-posts-way-among-thirty.md): its bytes, requests without a look-up, reading in rounds, and what a wake-up costs.
- [Short pauses, serial threads and starved nodes](short-pauses-and-serial-threads.md): the pause goal, the compiler's traps, who gets a core first, and a node that yields.
- [A post's way in](a-posts-way-in.md): from `say` to the log and back, and the compiler's flags and priority.
- [Young pauses, and three tails](young-pauses-and-tails.md): a ramp for the search for capacity, spare indexes, and what did not help durable posts or the default rate.
- [Accidents on a post's way](accidents-on-a-posts-way.md): what small changes won back, and the plan for the rest.
- [Where a message spends its time](where-a-message-spends-its-time.md): cache misses and wake-ups.
- [Scheduling the main job](scheduling-the-main-job.md): letters that skip the mailbox, and receivers that doze.
- [Other shapes of traffic](other-shapes-of-traffic.md): long posts that collapsed a node, and what churn costs the collector.
- [Choosing a collector](choosing-a-collector.md): why not the one without pauses.

## Operating

- [Rolling upgrades](rolling-upgrades.md): a version in the view, which an operator raises.
- [Tools for stored data](tools-for-stored-data.md), and [one command for lost disks](one-command-for-lost-disks.md).
- [Deploying](deploying.md): the starter for Spring Boot, and a chart that scales down by itself.
- [Upgrading a folder](upgrading-a-folder.md): convert a copy, guess nothing, and commit with the first view.
- [Operating a cluster](operating-a-cluster.md): looking at a busy node, and what a rolling restart costs.
- [Bearing floods of strangers](floods-of-strangers.md): a fixed share of sockets, memory and CPU.
- [Shedding clients](shedding-clients.md): how a node that is behind gets out of it, without herding anybody.
- [Telling stalls apart](telling-stalls-apart.md): the locks that we suspected, and a watch that names the cause.

## The code and the manual

- [The field's words, and one of each thing](the-fields-words.md): old and new names of classes, merged copies, and timeouts that must fit.
- [Modules and fixtures](modules-and-fixtures.md): Tidewire in three parts, `process.spi`, and the cycle that is left.
- [Trying it as a stranger](trying-it-as-a-stranger.md): keeping the documents true, and a cluster that could not run as modules.
- [Rewriting the manual](rewriting-the-manual.md): what was left out, and where the edge cases are now.
- [Shortening the manual](shortening-the-manual.md): from 30,100 words to under 25,000, and [what it leaves out](edge-cases/0.1.0.md).
- [Twenty questions to the manual](twenty-questions-to-the-manual.md): what a first reading could answer, and what following it showed.

## Checking

- [Checking topics](checking-topics.md): what may excuse a gap, and what the planted bugs showed.
- [Simulating the cluster](simulating-the-cluster.md): where to cut between real and simulated.
- [A test cluster for users](a-test-cluster-for-users.md): a `Node` on the simulator, and the race that it found.
- [Running the tests side by side](running-the-tests-side-by-side.md): one queue, spare time, and what pinning would have weakened.
- [Checking the promises from outside](checking-from-outside.md): a judge that must be sure, and what it found.
- [The locks and the bounds](locks-and-bounds.md): what the threads that keep a node alive may wait for, and how much each queue may hold.
- [Drawing what the bugs needed](drawing-what-the-bugs-needed.md): large messages, slow disks, and the planted bugs that were missed.
- [Checking the runtime against OTP](checking-the-runtime-against-otp.md): the tests found nothing, and reading did.
- [Why the checks missed them](why-the-checks-missed-them.md): five reasons why wrong answers passed every test.
- [Fuzzing the ports](fuzzing-the-ports.md): four findings, and a report of coverage that was wrong.
- [Checking every delivery](checking-every-delivery.md) without slowing it.
- [Auditing clients, not sessions](auditing-clients.md): where a killed node's clients keep their positions, and what may excuse trouble.

## Runs of the benchmark

- [The baseline](the-baseline.md): the figures before any tuning.
- [Running on many machines](running-on-many-machines.md): shared packets, a slow heal, and millions of processes on a node.
- [Thirty machines with volumes](thirty-machines-with-volumes.md): the first runs that lose nothing, and what stands in the way.
- [Where the time goes](where-the-time-goes.md): `thirty.json` on thirty machines, phase by phase, beside the hardware's limit.
- [Thirty machines](thirty-machines.md): a lost zone, a power cut of all, and durable posts on 120.
- [What the redesigns cost the main job](what-the-redesigns-cost.md): each suspect alone, and what was undone.
- [The last figures](the-last-figures.md): the main job beside its last version, and where every target stands.
- [The gate with durable posts](the-gate-with-durable-posts.md): every run on the way out of the collapses.
- [The gate with the new store](the-gate-with-the-new-store.md): every run since, and where a recovery's time goes.
- [The gate with a death as a move](the-gate-with-a-death-as-a-move.md): the next runs, with the peers and the shapes.
- [The gate at the release](the-gate-at-the-release.md): the runs of 0.1.0.
- [The gate beside a neighbour](the-gate-beside-a-neighbour.md): the newest runs, and what stands in the way.
- Past runs of [the benchmark](past-benchmark-runs.md), of [the fault checks](past-fault-runs.md), and [on many machines](runs-on-many-machines.md).
- [Thirty machines for the release](thirty-machines-for-the-release.md): six runs of 0.1.0, and two power cuts.
- [Slow machines among thirty](slow-machines-among-thirty.md): the newest runs on thirty machines, and what stands in the way.

## Runs of the checks

- [Checking the redesigns](checking-the-redesigns.md): the runs of all together, and what the main job lost.
- [Checking durable posts](checking-durable-posts.md): every run, and whether the changed tests are as strict.
- [Checking forwarders, rests and detours](checking-forwarders-and-detours.md): every run, the upgrades, and whether the changed tests are as strict.
- [The last check](the-last-check.md): each promise of 0.1.0, its check, and every run.
- [The first fixes after 0.1.0](the-first-fixes-after-0.1.0.md): what they broke and cost, the changed checks, and every run.
- [An earlier last check](an-earlier-last-check.md): every run, what failed, and what was left out.
- [Checking the fixes from outside](checking-the-fixes-from-outside.md): every run, and what still fails on saturated cores.
- [Trying to break the system](trying-to-break-the-system.md): what model reviews found, also in the fixes.
- [Trying to break it again](trying-to-break-it-again.md): the next bug hunt's finds, and every run of the checkers.
- [The fourth bug hunt](the-fourth-bug-hunt.md): its finds, and what their fixes broke.
- [The fifth bug hunt](the-fifth-bug-hunt.md): its finds, their fixes, and the runs on that code.
- [The sixth bug hunt](the-sixth-bug-hunt.md): the last fixes, one that was undone, and the runs on the last code.
- [Attacking the new store](attacking-the-new-store.md), the leases and the hooks: every run, and the changed checks read again.
- [Attacking volumes and erasure](attacking-volumes-and-erasure.md): every run, and the changed checks read again.
- [Reading the protocols](reading-the-protocols.md): seven bugs that random faults had not reached.
- [Promises and checks, settled](promises-and-checks-settled.md).
- [The checks that changed with the records](checks-changed-with-the-records.md): what is looser now, and what would put it back.
- [The checks that changed with the new store](checks-changed-with-the-new-store.md): the same after `9946d3e8`, and the promises that got weaker.
- [The passes](passes-after-3cbd999b.md): their finds, the changed checks, what the fixes cost, and every last run.
- [Putting checks back](putting-checks-back.md): tests that passed by their seed, and a verdict on each check that had been eased.
