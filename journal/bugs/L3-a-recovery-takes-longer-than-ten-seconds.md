# L3. A recovery takes longer than the 10 s that the audit allows

**Not fixed.**

**How it showed.** At full size `zone-loss` recovered in 20.6 and 25.2 s, and `two-deaths` and `partition` sometimes took over 10 s, so their audits failed. Clients that were signing in were also told `NO_CONNECTION` of healthy rooms, 1,400 and 8,500 times.

**Cause.** About 1.5 million pairs of a client and a room must turn live again, on cores that are nearly full. The false signal is a relay's: it suspends its subscribers if it has not attached 4.5 s after it began (`Upstream.SUSPEND_NEW_AFTER`),
also if its look-up has only stood in line.

**Fix.** None. Only less work for each client shortens the recovery, and that was not attempted.

**Test.** `WaitingInLineTest` in `topics`, marked as a known bug, shows the false signal in the simulator: 30,000 subscriptions over a slow network with no cut. With 100 there is none. The slow recovery has no test but the workloads.

**What failed on the way.** Three cures of the signal were dropped on paper. A relay cannot know whether its owner is out of reach until its look-up has been made, so not counting the time in line would break "`Suspended` within 5 s" for those whose owner is.
Keeping quiet only while all members are in reach would pass the test, and help in none of the runs, which have dead nodes. Moving late look-ups to the line of live work would put the whole crowd there.

**Cost.** None. A client may be told that a healthy room is out of reach. Nothing is lost, and `live` follows by itself.

**At full size.** At `b6d330cc`, `zone-loss` failed both runs, with recoveries of 18.6 and 19.8 s. `partition` failed one of three, in which rooms were live 11.9 s after the heal; the others took 9.8 and 9.9 s.
`two-deaths` recovered in 8.9, 9.7 and 10.2 s. Nothing was lost. Two findings are new, and have neither a cause nor a test: in `zone-loss` 11 and 22 lists of members lacked someone (the examples came 15 s after the deaths),
and the first run of `two-deaths` failed on one `INVALID_POSITION` that nothing explains.
See [the runs](../../docs/performance.md).
