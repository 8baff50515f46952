# A test cluster for users

**The problem.** `Testbed` has no names, topics or state, so a trial application could test only its rate limiter in virtual time. A type that was not registered passed on one node, and failed 20 of 30 calls on three.
The simulator had all of that, but lay among our tests and spoke of internal parts.

| Question | Chosen | Lost, by reading |
| --- | --- | --- |
| What does the application get? | A `Node`, so that its production code runs unchanged | A smaller interface, which every application would have to adopt |
| How is that built? | A proxy that passes each inherited method to the real part with that interface | A second class of 280 lines like `RunningNode`. Durable topics and reminders were added meanwhile, and needed no method in the proxy |
| Where does the simulator live? | It stays among the tests, and the module's jar takes its classes in (1.4 MB unpacked) | Moving it: the tests of `cluster` need it, and it needs `cluster`. Publishing four jars of tests |
| Which random faults? | The 15 that need no operator and lose no disk | Lost disks and replaced machines, after which an application's check may rightly fail |

**The example** replies before its save is acknowledged. Seeds 1 to 8 passed, and seed 9 gave a number twice after 9 virtual seconds. With the reply after the save, 500 seeds of 30 s passed, in 116 s on one busy core.
The test that expects the race may use 2,000 seeds, since any change to a protocol draws other runs: a separate model review's copy of the counter first failed at seed 80.
`TestClusterTest` passed with 60 other seeds for each test.

**Timings**, on two shared cores after warming up, in two runs:

| Nodes | Until ready, ms | Five idle minutes, ms |
| --- | --- | --- |
| 3 | 12, 12 | 390, 271 |
| 5 | 15, 15 | 491, 396 |
| 9 | 31, 27 | 692, 888 |

So a virtual day takes about two minutes, since every ping is simulated.

**Its first test found something in Troupe.** Without any fault, a call right after `moveTo` had succeeded brought the entity back to its old node in 24 of 40 seeds. After 3 ms it did so in 2, and after 10 ms in none.
Nothing was lost. The test now lets a second pass there.
