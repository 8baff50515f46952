# Checking the fixes from outside

After about 100 bugs had been fixed, we ran an outside checker that shares no code with the project. It runs an application on real nodes, each in its own JVM, injects faults, records what the application
sends and gets back, and judges that against the promises. It ran unchanged, with no rule excused. We also repeated one run of `bin/verify faults` that had failed before.

## Every run
Faults began for 100 s, but for 90 s in seed 5105, 80 s in 5108 and 120 s in 3205. The light load is the checker's for 3 cores, and the default its load for 8. Other work ran on the machine's other cores.

| Commit | Seed | Options | Cores | Busy: median, most | Faults | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `bab8763b` | 5101 | 5 nodes, light, all faults | 8 | 29%, 84% | 11 | Passed, 564,840 cases |
| `bab8763b` | 5102 | 5 nodes, light, only planned events | 8 | 32%, 84% | 11 | Passed, 627,669 cases |
| `bab8763b` | 5103 | 5 nodes, default, all faults | 8 | 52%, 89% | 8 | Passed, 1,853,600 cases |
| `bab8763b` | 5104 | 5 nodes, default, only planned events | 8 | 57%, 91% | 12 | Passed, 2,041,269 cases |
| `bab8763b` | 3205 | `bin/verify faults --nodes 7` | 8 | Nodes starved for 93% of their time | 8 | **Failed** three checks: late subscribers, two late writes, and a node without a name. It recovered after every storm |
| `1cf6a554` | 5105 | 5 nodes, default, only planned events | 4 | 92%, 98% | 7 | **Failed**: two kept processes ran nowhere for 6 s. 2,309,865 cases |
| `1a22e72b` | 5106 | 7 nodes, light, all faults | 8 | 29%, 92% | 9 | Passed, 555,251 cases |
| `92305bea` | 5108 | 6 nodes, default, all faults | 8 | 53%, 93% | 8 | Passed, 1,169,015 cases |

The default load did not saturate 8 cores this time, so seed 5105 was given 4 on purpose.

## What it shows
- No run lost an acknowledged write, lost a message without a signal, or gave a name two holders.
- [O1](bugs/O1-a-senders-end-is-reported-as-no-connection.md) did not show in 5,099 cases. It used to fail 13 runs of 17.
- [O2](bugs/O2-a-passivation-loses-messages-that-are-being-decoded.md) did not show in 986 messages with a slow constructor. It used to lose 4 of 634.
- [O3](bugs/O3-a-slow-machine-takes-minutes-to-catch-up.md): seed 3205 was first whole after 48 s, where it took 106 s, and recovered from its storms in 3, 73 and 31 s. The old figure is from another day, and we ran no control.
- [O4](bugs/O4-deadlines-are-missed-on-saturated-cores.md) remains: both runs on saturated cores missed deadlines. [O5](bugs/O5-a-relay-chases-a-topic-that-keeps-moving.md) is new, and is not fixed.

## What it does not show
The runs were short. The checker drew 22 of its 35 kinds of fault. It did not draw a replaced machine, an old or corrupt disk, two empty disks, a kill of all nodes but in a restore, a silent death, a quick restart, a crash loop,
a long pause, packet loss, a flapping cut between sides, or an even or uneven split. Seed 3205 had an old disk, a kill of all nodes and an uneven cut. No run had the changes after `92305bea`.
