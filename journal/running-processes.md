# Running processes

**Problem.** A process must cost about as much as an object, yet its handler may block or spin, and Java can
neither preempt a virtual thread nor stop any thread.

## Options
`experiments/process-models` runs Tidewire's fan-out five ways, with no links, bounds or fairness (4 cores, three runs):

| model | bytes a process | million messages/s |
| --- | --- | --- |
| a virtual thread for each process | 678-805 | 1.2-1.9 |
| a virtual thread for each wake-up | 37 | 3.0-3.7 |
| a ForkJoinPool task for each wake-up (a handler must never block) | 37 | 14.6-16.5 |
| **a few virtual threads, each with a run queue** | 37 | 17.0-33.0 |

We took the last, and fall back to the second for exactly those turns that need it.

## How it survives handlers that don't return
- A handler that blocks *in the runtime* (`call`, `receive`) hands its seat to a new worker first.
- One that blocks elsewhere, or spins, is found by a watchdog that looks every millisecond. Its worker is detached, and
  the process gets a thread of its own until a turn of it is quick again.
- Found one by one, 20,000 blockers would cost 20,000 ticks. So a new worker first gives some tasks a thread each: twice as
  many for every recent find that is still stuck, up to 1,023.
- Spinners can hold every carrier thread. The watchdog then adds carriers through `VirtualThreadSchedulerMXBean`, and the
  operating system preempts.
- A detached worker never takes another task. That is what makes it safe to interrupt it for a kill.

## A kill is two steps
Marking a process dead takes one compare-and-set, from any thread. Names, links and monitors are dealt with by a task of
their own, once the victim is not in the middle of a send. We first sketched doing it all in the killer. On paper that
deadlocked when two processes overflowed each other's mailboxes, and recursed along a chain of links.

## A stack overflow inside a send
A handler that recurses and sends overflows *inside the runtime*, perhaps between queueing a message and waking the
receiver, which would then sleep for ever. Considered: an outbox flushed after the handler (delays the sends of a handler
that then blocks); recording the owed wake-up (covers sends, but not links, timers or the JDK's own `unpark`); probing with
recursion (the cost grows with the depth that it proves). `StackHeadroom` instead calls a generated method with 16 KiB of
locals. HotSpot checks that such a frame would fit even in compiled code, so the proof costs a few stores.

## Wrong guesses
- A successor first *copied* its predecessor's queue. With 100,000 queued processes that each block in `call`, that is
  quadratic: the test took 29.5 s. A worker that leaves willingly now hands over the queue itself, and the whole test class
  takes 8 s.
- **The cure fed the disease.** The first full-size overload, on cores shared with other work, took a node from 48 threads
  to 3,153 and cut it off for good. Tasks that were merely short of a core looked stuck. Their number set the number of
  suspects, whose queued threads counted as stuck in turn; and "fewer completions than carriers" counted as starvation,
  which got easier to meet with every carrier added. Now only finds that are *still* stuck count, only *no* completions are
  starvation, the patience grows with the pool, and a fan-out counts towards the length of a turn.
- Raising the pool's parallelism wakes nobody, and nor does submitting to a queue that is not empty. Spinners sat queued for
  2-10 s beside a dozen idle carriers while the watchdog piled empty tasks behind them. It now submits from new threads.
- Figures on a shared machine vary by a factor of three: the same build gave 2.6 and 7.6 million spawns a second within a
  minute. Only alternating runs on a quiet machine count; see `docs/performance.md`.
