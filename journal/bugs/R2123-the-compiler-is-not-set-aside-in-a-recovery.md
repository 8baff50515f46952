# R2123. The compiler is not set aside in most recoveries

**Found by** sampling the niceness of the compiler's threads in a death. It never changed, and they took 0.7 of a node's 4 cores while its workers waited for 2 s in each second.

**Cause.** A recovery was told by a backlog of 512 tasks. But sign-ins are let in only as fast as they are served, so there is seldom one. And a thread that the JVM added during the recovery could inherit an ordinary niceness.

**Fix.** `Rush` goes by the rate of deferred tasks too. Tidewire's nodes start all threads of the compiler at once.

**Test.** `RushTest`, which has no backlog. No test looks at a real thread's niceness.
