# W1672. A join or leave goes unanswered in calm

**Found by** the gate's rows `four`, `four-doubled`, `quiet-rooms` and `surge`, whose audits it fails now and then. `db77cdbe` has it too.

**How it shows.** One to seven changes, often asked at one moment, end as `unconfirmed` after their 3 s, while the p99 of all others is 30 to 250 ms. It happens on quiet hosts too, and so far only on nodes of about a million processes. The asker logs that the clerk "has not answered for 2996 ms, after 0 failed tries". No clerk was seen to warn of a change that had waited for 2 s. The client is told the truth, and can try again.

**Why it is open.** It is not traced. The missing warning suggests that the clerk never took the request in, or took no turn for that long. 1,600 simulated joins around a clerk's idle stop did not bring it about.

**Test.** None.
