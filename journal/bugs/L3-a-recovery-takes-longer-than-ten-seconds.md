# L3. A recovery takes longer than the 10 s that the audit allows

**Found by** the search for bugs at `fd9fed19`, under the benchmark's load.

**Still open,** where the survivors have no cores to spare. In single runs of the gate a death took 4.0 s, one of five 6.9 s, a zone 8.3 s and a partition 6.6 to 7.1 s from the heal, and all passed their audits. `dense-death` took 10.3 s and failed on 104 late refusals, and in a later run took 9.7 s and passed. On thirty machines a death took 6 s, and a zone 48.6 s, with half of the machines done at 31 s. [Priorities in a recovery](../priorities-in-a-recovery.md) says what was tried last.

The slowness shows only in real time and at full size. The false signal to plain subscribers is fixed, and that to forwarders is not.

**How it showed.** At full size `zone-loss` recovered in 20.6 and 25.2 s, and `two-deaths` and `partition` sometimes took over 10 s, so their audits failed. Clients that were signing in were also told `NO_CONNECTION` of healthy rooms, 1,400 and 8,500 times.

**Cause.** About 1.5 million pairs of a client and a room must turn live again, on cores that are nearly full. The false signal is a relay's: it suspends its subscribers if it has not attached 4.5 s after it began (`Upstream.SUSPEND_NEW_AFTER`),
also if its look-up has only stood in line.

**Fix.** Of the signal, in part. A new relay keeps quiet while all members are in reach, its line of look-ups is moving and has not passed it (`LookUpLine`), and it has only plain subscribers. It looks again every 1.5 s, so a cut is still told within 5 s.
Once its look-up is answered it has another 4.5 s to attach. At first it had 2 s, and the test below then had one suspension: in that crowd an owner's head came over 2.1 s after the look-up.
A member that is out of reach is excused once it is known to hold no name: the members in reach have no lease of it, and are a majority of every group (`LapsedMembers`). They are asked twice a second while one is missed.
The chat subscribes through forwarders, which gain only from [quicker look-ups](../recovering-names-in-bulk.md).

Only less work for each client shortens the recovery. By reading the relay's part of it, one thing was found that was thrown away: a search's result while another attempt was open ([O5](O5-a-relay-chases-a-topic-that-keeps-moving.md)). Its share was not measured, and is probably small.

**Test.** `WaitingInLineTest` in `topics` makes 30,000 subscriptions over a slow network. None is suspended, with no fault or after a death; both tests were expected to fail until their fixes. They are suspended if only their own node misses a member that has a lease, and not if it has none. `#norIsItForAForwarder` is marked, and shows the false signal that is left. The slow recovery has no test but the workloads.

**The signal to plain subscribers.** That a missed member has no lease is believed for 3 s from the question, since a cut must be told within 5 s. If the crowd holds the answers up for longer, all who stand in line are suspended. With 90,000 subscriptions and a missed member without a lease, that showed at seeds 1 and 3 of four at `3cbd999b`, 15 s into the line. At seed 1 an answer had taken 3.2 s. A case that demanded a suspension in that set-up had passed only for this reason. At `a40490f3e` it showed at seed 7 of sixteen. The test has seed 1, and an unrelated change that shifted the run brought it back. The question and its answer now travel with the leases, on the urgent lane.

**What failed on the way.** A forwarder's readers may still be live from an earlier forwarder, and must be told when they fall behind. To spare only the others needs a new kind of update. Moving late look-ups to the line of live work would put the whole crowd there.

**Cost.** A plain subscriber may hear nothing for as long as its look-up stands in line. A relay takes 8 more bytes. A client may still be told that a healthy room is out of reach; nothing is lost, and `live` follows by itself.

**Earlier runs at full size.** At `b6d330cc`, `zone-loss` failed both runs, with recoveries of 18.6 and 19.8 s. `partition` failed one of three, in which rooms were live 11.9 s after the heal; the others took 9.8 and 9.9 s.
`two-deaths` recovered in 8.9, 9.7 and 10.2 s. Nothing was lost. Two findings are new, and have neither a cause nor a test: in `zone-loss` 11 and 22 lists of members lacked someone (the examples came 15 s after the deaths),
and the first run of `two-deaths` failed on one `INVALID_POSITION` that nothing explains.
See [the runs](../past-benchmark-runs.md).
