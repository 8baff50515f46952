# Edge cases: processes and messages

The manual gives the rules. These are the thresholds and rare cases behind them, as they stood at `9cbbb447`.

## Blocking, spinning, killing
A handler may block or spin. The processes queued behind it wait a few milliseconds the first time, and from then on it gets
a thread of its own. That holds for brief waits too, and on Linux for waits in native code. Don't keep anything in a `ThreadLocal`: the next turn may run on another thread. Troupe raises the
parallelism of the JVM's virtual-thread scheduler while spinners hold all of its threads.

No handler is killed for being busy, and a crowd of them holds up nobody else. With 1,000 spinning on 4 cores, a call to an idle process
is answered within half a second. To that end, on Linux, Troupe moves the busy threads to half of the cores and the JVM's other threads
to the other half, until the crowd is gone. Meanwhile `availableProcessors()` counts only that half, and a program that the JVM starts inherits it.
Busy handlers of one class may have to wait for each other, and so may a quick turn that comes among them with the same class and type of message
(how it works).

A worker shares out its *time*, however long the turns are. While all three have turns waiting, those that its own turns have set off get four parts; those from the
network, the timers and other threads get one; and so does the rest of a large fan-out. So processes that always have work keep nobody from a turn.

Java cannot stop a thread. A killed process is dead to the world at once: its signals fire, its names are freed, its thread
is interrupted, and whatever it still asks of the runtime throws `KilledError`. A loop that never asks keeps burning a core.

## Classes of work
When a node dies, each survivor has to signal, restart and reconnect tens of thousands of processes. So that the others do not wait for that, every message has a
`WorkClass`. Mark where a crowd begins, and the rest follows: after `WorkClass.RECOVERY.run(() -> user.send(signIn))`, the user's handler, and whatever it sends or
spawns on any node, is recovery too.

| class | holds | runs |
| --- | --- | --- |
| `LIVE` | everything that is not marked | first, on every worker |
| `SIGNAL` | the signals of a lost node or lease, and what their handlers send | ahead of recovery. Once signals have kept coming for 0.5 s, on every worker and for 7/8 of its time |
| `RECOVERY` | what follows from those signals, and what you mark | on half of the workers, whenever they have no live work, and for half of their time in any case. Once it has kept coming for 0.5 s, also on the others while they have nothing else |

Pings and leases need no class, since they have threads of their own.

- **A class never changes an order.** It decides only when the receiver gets a turn. A live message wakes the process at once, which first handles the older mail.
- A class is passed on for 16 hops, and a timer's message is live. So mark a retry in its handler, and use `WorkClass.inherit` for a callback that runs on another thread.
- A link's or a monitor's signal is never recovery, whatever the dying process was doing.
- A process with over 256 messages or 1 MiB waiting is woken as if they were live, so waiting does not make a mailbox overflow.
- Recovery may wait for seconds. Give it no short timeouts, since a retry would only lengthen the queue.

The journal has the reasons and the measurements.

## Overload
| | default | past half | past all |
| --- | --- | --- | --- |
| one mailbox | 100,000 messages or 128 MiB | a warning; `offer` refuses | the receiver dies with `MAILBOX_OVERFLOW` |
| all mailboxes | a quarter of the heap | `offer` refuses for those over 1 KiB | those furthest behind die, until a quarter is free |

Past seven eighths of the node's budget, `offer` also refuses a message of about 1 KiB or more for any process that is not waiting for mail. An idle process still takes one, so
a pipeline drains from its end. Processes that offer to each other in a circle can then wait until their patience ends. A process in `receive` counts as idle, whatever it selects.

Sizes are estimates. Against its own limit, a mailbox is charged each message in full. Against the node's budget, **what messages share
counts once**: one 8 KB post to 250,000 processes is 8 KB and a small entry in each mailbox, whether it came by `sendAll`, by a loop of
`send`, from another node, or wrapped in a new record for each. Only parts under 256 bytes count in every mailbox.

Messages that Troupe itself has made wait can arrive in one burst. They *overdraw* the mailbox: its limit is raised by that burst, by
128 MiB or a quarter of the node's budget at most, and falls again as the process catches up.

A process is *behind* if it is inside a handler, or has left messages for later. One that merely waits for a worker is not ended for the
budget. Instead, `send` holds back its senders for up to 0.1 s at a time. The network cannot be held back, so if such mail still reaches one
and a half times the budget, the largest of those mailboxes die too.

`Undelivered` notices and trapped `exit` calls count like messages. The exit signals of links count against the node's budget but not against their mailbox,
unless they are from a process's own children, or from processes of other nodes that it has linked to itself. Those, the signals of monitors, timers and callbacks never count, since only the process itself can ask for more of them.

To refuse requests before they queue anywhere, ask the node's door. A `LoadShedder` needs no cluster, but refuses later and at the cost of a turn: give each request the time at which it entered, and ask when its process takes it up.

## Crashes
A handler that throws ends its process with `Reason.Crashed`. The logger `dev.troupe.process` reports the process, its
supervisor, the message's type and the stack trace. Like crashes that follow are counted, and the count is logged every 5 s.

That holds for an `Error` too. After an `OutOfMemoryError` the process's state is dropped first, to make room for its signals.
After a few thousand like null pointers or bad casts, the JVM stops giving them a message and a stack. The reason and the log then show those
of an earlier one, and say so. `-XX:-OmitStackTraceInFastThrow` keeps each one's own.

## When a node is lost
Two nodes share one stream, which loses and repeats nothing, even over a TCP reset. If it ends (3 s without an answer, a restart, a
full queue), every link, monitor and call across it fires `NO_CONNECTION` **once, on both sides, before any later message**. The
other process may well be alive. Nothing is restored when the nodes meet again: monitor anew.

While there is no stream, a message is dropped and a new link or monitor fires at once; nothing is queued. The two ends of a
new stream do not open at the same instant, so a link or monitor also fires at once until this node has heard that the other end is open.
That moment is the node's `Up`. Once `awaitReady` has
returned, a node has a stream to every member that it could reach within 3 s; a node that joins later is reachable from its `Up`. So **whoever must not miss a loss, monitors**. A pid from before a restart never
means a new process; monitoring it gives `NO_CONNECTION` at once. It is not called dead, since a node that was replaced may run on beyond a cut.

## Holding back
- `send` waits only if the stream is congested **and** this sender has itself added 256 KiB to it since. A room with one member on a
  silent node goes on serving the others. Once light senders have added 32 MiB together, all wait, and they wait before they send. So no crowd overflows a stream that makes progress.
- `offer` also respects the receiver's high mark and its node's budget, so offers do not overflow a remote mailbox. It works on credit, and one that
  outruns its credit waits for more even with no patience: usually a round trip, and 100 ms if the node is silent. Each sending
  node may have one message on trust, unless it is heavy and the other node may be nearly full. So allow a mailbox at least four messages for each node that offers to it.

## When another node is lost

Suppose that 250,000 sessions are linked to rooms on a node that dies. Each session dies once, and none of them is looping, which is
what a limit is for. So a supervisor counts such deaths, called *losses*, together as **one** restart, and brings all the children back.

- A loss is a death with `NO_CONNECTION` or `NAME_LOST`, or by a `CallFailedException` for `NO_CONNECTION`. So is a death through a
  link to a process on another node, or to a kept process that is moved, or through a chain of links from there. After that even a transient child is restarted, although the reason
  may be the orderly `SHUTDOWN` of a deploy. All of this holds for a child on another node too, whose end is also a loss when that node closes.
  A restart that fails in one of these ways is a loss as well (`CallFailedException.isLoss`). An `exit` that is sent on purpose is no loss, from whichever node it comes.
- Children that fail a second time, because another node of the zone was missed a moment later, share a second restart.
- From a child's third failure on, each counts in full, so children that keep losing their connection still end their supervisor.
  The count starts over once the child has run for the limit's whole period. A child's own limit counts every death.
- The restarts are paced. A `DynamicSupervisor` has at most 512 under way, and a child that `startChild` asks for goes first.
  A `Supervisor` restarts one child or group at a time, and answers requests in between.

## Where a message is decoded
A node's network thread also answers pings, so it runs no code of yours that could take long. It decodes a message only if that takes at most 32 KiB, and
every record in it is *plain*: it has the `equals` and `hashCode` that the compiler generates, and its constructor does no more than compare, throw, and call
`requireNonNull`, `List.copyOf`, `length`, `size`, `isEmpty` or `isBlank`. Any other message is decoded on a
worker, and keeps its place among its receiver's messages and signals. So a slow constructor holds up only the receivers of that message.

Signals must still come within 5 s. If the sender dies, or sends an exit signal, and its message is still not decoded 2 s later, that message is
dropped and the loss is signalled, as for an unreadable one. Heavy senders are slowed down while 4 MiB of their node's messages wait to be decoded. The same loss happens to a node's waiting messages once they take more than 144 MiB.

A set or map is decoded in linear time, even if its elements have equal hash codes, unless they are records with an `equals` of their own.
`Set.copyOf` and `Map.copyOf` are the JDK's, and take quadratic time on such elements in the process that calls them.

## Moving or renaming a class
A record, enum or sealed interface is known by its `Class.getName()`, unless it declares a `@TypeName`. Give one to each type that you store. If a class has none and
is to move, declare the name that it has had.

Values are read under all the names and written under the oldest, so nothing stored changes, and nodes can be upgraded one by one. List former names oldest first, and never remove one.
The type of a shared key has the last part of the oldest name, here `Seat`.

Without its former name, what was stored is unreadable, never wrong. To notice that, a node's first add to a shared set or map takes one more round trip,
unless the records and enums in its elements or keys all have a `@TypeName`.

## Kotlin

Data classes, value classes and objects need no dependency and no annotation. Compile for JVM 17 or later, so that a sealed type registers its members.

- All that a class holds must be a `val` in its constructor. One with a `var`, a stored property in its body or an inherited field is refused, as is an object with more than constants.
- Kotlin's lists, sets and maps are only read-only views, so a send copies those within a message of a Kotlin class, and runs the constructors around them again. A set or map may not hold null, and loses its order. One that Java's `copyOf` has made is not copied. Use that for a large one that you send often, and for one in a Java record or on its own.
- A property that the writer lacked gets its default argument. Without one, or in a `@JvmRecord`, it gets a record's default, so a `String?` is empty and not null.
- A property of a value class is stored as the compiler represents it. Keep its type, and whether it is nullable.
