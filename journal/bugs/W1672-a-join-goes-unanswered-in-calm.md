# W1672. A join or leave goes unanswered in calm

**Found by** the gate's rows `four`, `four-doubled`, `quiet-rooms`, `surge` and `starved`, whose audits it failed now and then. `db77cdbe` has it too.

**How it showed.** One to seven changes, often asked at one moment, ended as `unconfirmed` after their 3 s, while the p99 of all others was 30 to 250 ms. No clerk warned.

**Cause.** It needs groups of three seats, so three or four nodes. A record's commit gave up on its third seat once that was some 10 ms late, and the clerk then wrote a *spare* to shared state. So a set-up left tens of thousands of them. Every 30 s a sweep dropped them, and waited for no removal. The spares of one clerk share a key, whose removals take turns, so each key had a line of up to 5 s. What ran out of time in it was left for the next sweep. A change that met a late seat in those seconds waited in the same line. That is why several failed at one moment, and why only large set-ups showed it. The clerk checked only its oldest user for delays, and one that is answered and unfinished hid the rest.

Four nodes with 600 changes a second each showed it three times in 90 s. A log of slow writes then had hundreds of removals from `spare-stays/N`, and among them adds that had waited 2,993 of their 3,031 ms behind those.

**Wrong guesses.** A clerk's idle stop, its move, a sweep of the log's ballots, a starved class of work, and slow syncs of shared state.

**Fix.** A commit waits for its third seat until that is half a second behind. The sweep has two removals open for each key, and eight keys. A clerk checks its 32 oldest users.

**Cost.** In a group of three, the first changes after a seat has fallen silent take half a second more.

**Tests.** `RecordStoreStoriesTest#itWaitsForAThirdDiskThatIsOnlyAMomentLate` and `ClerkTest#aSweepIsAnsweredOnlyWhenItsSparesHaveGone`. Both failed before.
