# Traces and timers

## The problem
No context followed a message. A trial service needed 32 lines and a field in each record for that, and none of the node's 37 meters was a timer.
But a node handles millions of letters a second, and most users will trace none of them.

## Where the context travels
| | Cost when off | |
| --- | --- | --- |
| A field in the letter, the outbox's entry, the held frame and the envelope | 4 to 8 bytes on each letter, and a parameter on every way of delivering | Not built |
| A table beside the mailbox, by the message's identity | None | Not built: one object may be sent twice, in two traces |
| **A wrapper around the message, only within a trace** | A test for null in each send and handler, and one for the wrapper's class | Chosen |

The wrapper is an ordinary record, so weighing, outboxes, look-ups, moves and the codec needed no change. It is taken off where the application gets a message: a handler, a `receive`, a reply, `onUndelivered`, and the text of an error.
A topic's frame has the trace behind its entry. The log stores only the entry, so no format on disk changed, and a replay has no trace.

Troupe begins no trace. If each `ask` began one, the supervisors' and the admin endpoint's own calls would fill the collector.
So the timers are apart from the observations: they count everything, need no registry, and put nothing on the wire. They do not time the wait in a mailbox, which would need a stamp on each letter; a call's time includes it.

A trace ends after 32 handlers. Otherwise a process that sends itself its next step would stay in its first request's trace for life.

[The figures](past-benchmark-runs.md#the-librarys-integrations): a message within a trace costs about 2 µs, whether or not it is sampled, since Micrometer's `Observation` cannot tell that beforehand. The timers cost up to 0.3 µs a handler.
"Off" was not timed against the commit before the hooks; that it costs nothing rests on reading them.

## Kotlin's collections
`listOf(a)` is `Collections.singletonList`, which is immutable, and `listOf(a, b)` is `Arrays.asList`, which is not. So a test could pass and production fail.

| | |
| --- | --- |
| Refuse the short ones too | Fails early, but breaks programs, and leaves a `copyOf` at every use |
| Trust whatever a Kotlin class holds | A `MutableList` is a `List`, so two processes could share one |
| **Copy them in the send** | Chosen. 0.14 µs for 2 words and 2 µs for 1,000. Without Kotlin on the class path, a constant removes the test |

## The release
At `2805888c2`, `bin/verify release` passed in 13 minutes: the chart's chat, the wallets on Boot 4.2.0 and 3.5.16 with observations and timers on, and the POMs. Its first run found that the flattened POMs held the publisher's variables and not their values.
At `b5919b847` all 23 cases from ordinary deployments passed.

**Review.** A separate model review read what the hooks cost when off: one test for null in each send, turn and fan-out, and no allocation. None of it reached 0.5% in its profiles of `steady`.
