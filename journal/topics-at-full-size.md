# Topics at full size

Topics passed their model, the simulator and the small workloads. This page tells what the large runs then showed. [Performance](past-benchmark-runs.md#with-topics) has the figures.

## A million members waited behind rooms of three
After the death of its node, the room of a million was back only 16 s later. Its relays stood in the same line as 20,000 others on each node. A relay with 256 subscribers or more now goes
first, and there can be only a few hundred of those. In the same run 9,581 suspensions came after 5.3 s, because each slice of 256 waited behind the recovery. Suspensions now go in slices of 16,384.
The next run's last signal came after 4.85 s, which is little slack.

## Recovery is slower than before
After a partition of 30 s every room is live again in 10.6 s, where it took 6.6 to 6.9. Far more is done in that time: 1.6 million deliveries are replayed, and a million readers fetch a new epoch. But the audit
excuses only 10 s, so the run fails.

- **Our first guess was the compiler**, which took 27% of the samples after the heal. With its speculation off (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`) the nodes used 2.8 cores instead of 3.5,
  but recovery went only from 14.2 s to 12.8, and the calm p99 was 36 ms. So cores were not the limit, and we left the flags out.
- **Logging the waiting list showed the line.** On the smaller side a node had 164,000 look-ups waiting, one for each session and relay. It serves next to none for 3 s, so that repair goes first, and then about 27,000 a second.
  Its window fell to the smallest size and stayed there, since the questions to some peer were backed up.
- **Sessions of one user now share a place** in that line. Four runs before had taken 11.1 to 14.3 s, and the one run after took 10.6.

[What was done next](topics-after-a-fault.md) began from this list: attaching straight to the last owner when its stream is back, which needs no look-up for about half of all relays; putting the new epoch's first messages into the page that announces it, which halves the fetches;
and ending the pause of 3 s when repair is done, which is after 1.3 to 2 s.

## Two cores are not enough for heavy churn
`churn-and-moves.json` with 2 cores a node fails, with the old chat and the new. The nodes use 1.9 cores from the warm-up on, so a death finds no slack, and signals come up to 15 s late with the old chat and later still
with the new. No single cost stands out: workers 22 to 31% of the samples, the store and the state's thread together 22 to 31%, the compiler 14 to 21%, the network 10 to 12%. The new chat is worse off, since a join now asks the room
for its head and makes a relay, and posters try again. Signals need a way past the queue, which is what [classes of work](classes-of-work.md) are for.

Those runs were useful all the same. They showed wrong answers that only overload brings out:
- A session that learned of a leave late had read beyond the next join, and got those posts again. It now remembers where it was.
- A leave and a join that were seen together were announced as a leave, after the join had been answered as done.
- A replica that was too busy to answer counted as agreeing with a stale list of rooms.

## Known and not mended
Both have been [mended since](a-simpler-chat.md).

- After a heal, a post was once accepted 7 s after its author had left the room on another device (1 of 39,052). Keeping every interrupted session out until 3 s after a heal should mend it, and would delay recovery by up to as much.
- In a rolling restart, a session whose rooms change just after a node has exited can be interrupted for 2 s. Nothing is lost. That node probably still counts as a replica within reach.
