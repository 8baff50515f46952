# Simulating the cluster

**Problem.** The bugs that break the promises need three or four faults in the right order. Real JVMs manage a few faults a
minute and cannot repeat one. We wanted the production protocols under thousands of faults a second, with exact replay.

## Where to cut between real and simulated
| | 300 seeds of 120 s, 3 cores | |
| --- | --- | --- |
| A model of streams, 160 lines, with messages as objects | 4.5 s | It could only confirm our beliefs about streams |
| The real stream protocol and codec, over a model of TCP | 11.7 s | Kept |

The model came first so that the other protocols could start, and lived for ten minutes. At 2.6 times the cost, every scenario
now also tests the handshake, resumption and its own messages' encoding. TCP's doubling retransmission delay is modelled,
because that is what turns a short cut into a long one.

Each protocol runs on a simulated thread of its own, which is sometimes milliseconds late. That paid on the first run: a
protocol that had not yet heard of a stream's end sent message *n*+1 on the next stream, and the receiver saw a gap with no
end before it. A host now sends only on the stream that its protocol has been told of.

Each seed draws its own subset of the fault kinds and its own pace, from one fault in 8 s to two a second, so that some seeds
are storms and others get far with one kind. We did not compare this with having every kind always on.

## Can the stream scenario fail?
We planted bugs in the stream protocol, and ran up to 300 seeds (a batch stops after ten failures).

| Planted | First check | Now |
| --- | --- | --- |
| No resending after a reconnection | seed 1 | |
| Resent bytes delivered again | seed 1 | |
| An ended stream resumed | seed 3 | |
| 6 s of patience | | seed 2 |
| Any packet counts as an answer, so a one-way cut is seen at one end only | **missed** | 9 of 300 seeds |
| An overtaken attachment accepted | **missed** | not tried again |

The first check asked only that a node notice within 5 s of its *peer* ending the stream. It now counts from the cut, and a
third of the seeds are nearly silent, since stuck data ends a stream too and hid what the pings missed. The last bug is
still not known to be caught. Our first try at the 6 s bug changed a constant that the compiler had inlined, so it planted
nothing.

## The checker was wrong twice
It sampled "is the peer out of reach?" at random gaps. Seed 1391 paused a node twice with 305 ms between, in which it answered;
no sample fell there, and the checker demanded an end that was not owed. Four seeds did the same with a heal just before a kill.
Sampling more often would only have made that rarer. The simulator now tells exactly since when a node has stood still or
been cut off.

## Then it was right
With that mended, one seed in 2,500 still failed: a 2.7 s cut, a slow link and a reset. The peer had ended the stream. After the
heal an answer from before the cut arrived, and restarted the 3 s wait; the reset then dropped all that was behind it. So
a signal sent early in the cut could be lost, and its watcher not told within 5 s. The wait ran from an answer's *arrival*,
which says nothing about when the peer was last in reach.

Counting the 3 s from the ping instead would have eaten the slack that lets a 1.5 s stall pass. We added a second deadline: a
stream also ends when no ping of the last 4.5 s has been answered. 3,000 seeds then passed.

## Stand-ins agree with whoever wrote them
Each protocol was first simulated against stand-ins for the others. The `stack` scenario removes them, and failed at once:
in 4 of 160 seeds a kept process ran again after its stop was confirmed. The stand-in for the ledger was slow and flaky, but
linearizable; the real one is an add-wins set on sloppy quorums. Three times a node that had revived the process added its id
again, and the remove did not see that add. Once the remove was acknowledged without having undone the only add. [Bringing processes back](bringing-processes-back.md) tells how that was mended.

## What it cannot see
A class-initialization cycle left `Reason.SHUTDOWN` null on any node whose codec loaded the enum first. No simulation has
processes, and no process test had a codec; the test that closes a whole node found it. Hence both kinds of test, and a rule
in `ArchitectureTest`.
