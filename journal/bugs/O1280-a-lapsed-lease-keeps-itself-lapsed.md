# O1280. A lease that lapses under load makes the load that keeps it lapsed

**Found by** holding one of four dense nodes to one of its three cores for 30 s. See [the design](../slowness-makes-no-work.md).

**How it showed.** 25 s after the cores had come back, 187,000 readers on that node were still not live, and the number did not fall.

**Cause.** The process that keeps the chat's leases stood in the workers' queue like any other, where a turn waited 1 to 5 s. A renewal takes three turns and the term is 3 s. Without a lease each post is withheld, fetched again and timed, and 100,000 forwarders poll for the lease. That work kept the queue at over a second.

**Fix.** `Context.setUrgent` gives a process the next stint of a worker, and the leases' process uses it.

**Test.** `LeasesUnderLoadTest`, whose lease lapses without the flag, and `UrgentProcessTest`.

**Cost.** One flag in each process, within its padding, and one more look at a queue in each stint.
