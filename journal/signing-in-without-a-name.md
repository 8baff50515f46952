# Signing in without a name

**Not in the product.** A prototype is in [`experiments/forwarders`](../experiments/forwarders), with its two workloads. It has not yet shown a faster recovery, and it still gives up guarantees.

**The problem.** After a death each lost user is claimed, started and looked up before its clients can sign in, and mostly on the wrong node. Users are four names in five.

## The design

1. A *forwarder* is a plain process for each user and node. It has the feeds, and ends with its last session.
2. It asks `hasNoNotes`, and only then subscribes to the user's rooms: in the other order a note could go between the two. Without notes it believes that first snapshot, as a user would.
3. For anything else it consults the user's entity, which notes changes as before. A join through another node reaches it by the subscription. The entity stops once nothing is unsettled.
4. Beyond a cut the subscription would miss a leave. So a forwarder ends if its node lacks a majority of the name's seats, and consults for as long as it reaches no home.
5. A join or leave goes to the entity by name, so a move sees it through. Its `done` passes through the forwarder, or it overtakes an older `left`, which `OrderOfAnswersTest` showed.
6. Members are listed from `members/ROOM`, which the entity writes under the same note.

## Figures

One silent death among four nodes, with runs made in turn on a busy machine. All are from before `done` passed through the forwarder.

| | Today | Prototype |
| --- | --- | --- |
| 90,000 processes on 3 cores in all: recovery, s | 6.4, 7.3, 7.5 | 6.8†, 7.2, 5.7† |
| Its bystanders' worst second, ms | 786, 897, 2,097 | 1,098, 651, 741 |
| 300,000 processes on 8 cores: recovery, s | 5.8 | 5.6, 7.1 |
| Its bystanders' worst second, ms | 1,028 | 114, 506 |
| Its heap for a process, bytes | 1,717 | 1,489, 1,501 |
| Its cores a node in calm | 0.95 | 1.08, 1.13 |

† failed its audit, for `NO_CONNECTION` signals that no event explains. That was not traced. The runs on 8 cores may have shared them with another test.

The recovery differs by less than the noise. In calm the prototype costs more, probably since each join now starts and stops an entity.

Sending changes by name was also tried by itself, on today's users. `MovingTest#joinsAndLeavesDuringMovesAreDoneInOrder` still failed in 10 of 10 runs with two copies to a core. The prototype failed 4 of 4 under that load too, and both pass alone. In a traced run of the prototype, the changes that timed out had each seen their `ask` by name fail, although the moves were planned. Why was not found.

## What it lacks

- Existing memberships are not copied into `members/ROOM`, and neither is what others write to `rooms/USER`. Each list reads the whole set.
- Every change challenges its client, since the entity no longer knows the sessions.
- A forwarder whose entity stays away goes on with its old list, where today its sessions are interrupted.
- Of the 59 chat and gateway tests that finished on the first form, 3 failed. `MovingTest` does not compile, as it uses the colocator.
