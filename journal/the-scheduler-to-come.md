# The scheduler's final form: a sketch

Three changes meet in the scheduler: bearing [busy handlers](busy-handlers.md); [classes of work](classes-of-work.md), so that recovery gives way to live
traffic; and one thread for each core that also polls sockets. This page says how they fit, so that none is built twice. The first two are built. The last is a plan,
and nothing about it has been measured on this code.

A *seat* is one core's run queues, and a *worker* is the virtual thread that has the seat at present.

```
seat:   poll its sockets ─► take a wave of turns ─► read ahead ─► run them ─► flush its sockets ─► again, or sleep in the poll
                                  ▲
            the seat's live queue; the node's queues of signals and of recovery

watchdog:   a worker stuck in one turn ─► a new worker takes the seat, its sockets and the rest of the wave
            slow turns ─► a thread each, by kind ─► busy carriers are confined
control:    pings and leases, on platform threads that never run a handler
```

1. **Everything belongs to the seat, and nothing to the worker.** Queues do already. The selector and the unfinished wave will too, so replacing a stuck worker
   stays one step. A wave is a window on the seat's queue, not a copy of it.
2. **Control never depends on a seat.** A seat can be stuck for 10 ms at a time, a hundred times in a row. So pings and lease renewals keep a platform thread, which must
   be able to read and write a stream whose seat has not polled for a few milliseconds. Confinement is what guarantees that thread a core.
3. **A class chooses a queue, and nothing else.** `submit(task, priority)` is all that the scheduler knows of it. Mailboxes keep their order.
4. **Slow turns stay outside the classes.** They have threads of their own, and are bounded by `SlowTasks` and `BusyCarriers`. Recovery's "half of the cores" counts seats, and needs no call to Linux.
5. **The simulator sees only `TaskScheduler`.** Classes become part of that interface, so seeds explore them. Waves and polling do not, since they change no order that a process can see.

The risk is in 2. A virtual thread that sleeps in a native poll keeps its carrier, which is what we want, but each wake-up from another thread then costs a system call.
If sharing a stream between a seat and the control thread proves dearer than the wake-ups that it saves, the network keeps its own thread, and 1, 3, 4 and 5 stand as they are.
