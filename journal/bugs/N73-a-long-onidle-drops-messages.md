# N73. An `onIdle` of over 10 s drops messages by name

**Found by** a model review of the core, on five real nodes, with no fault.

**How it showed.** A kept process blocked for 12 s in `onIdle`. All 5 messages that were sent to its name meanwhile came back with `NO_CONNECTION`, whether it then stopped or not.

**Cause.** Senders are recalled before `onIdle`, and cannot be let in while it runs. Only a stop hook earned them a reprieve ([N12](N12-a-long-stop-hook-drops-messages.md)).

**Fix.** `Vigil` also grants one once they have waited 3.5 s for a passivation that it was too late to call off. That covers a callback that `onIdle` began, and a move or stop that comes meanwhile. It has the same bound, 5 s past the kind's stop timeout.

**Test.** `LongOnIdleTest`. All four cases failed without the fix.

**What failed on the way.** Nothing.

**Cost.** Such a message can wait about 40 s by default before it is handled or dropped.

**Review.** On three real nodes, messages from living senders waited out an `onIdle` of 12 s and arrived, where they had come back before. A dead sender's were still lost now and then ([N83](N83-a-long-onidle-is-announced-too-late.md), now fixed).
