# The locks and the bounds

Two mistakes caused many bugs: a thread that keeps a node alive waits for others, and a bound counts messages and not bytes. This is a list to check new code against.
It was made by reading. The locks of names and topics were listed from their declarations, and their sections were not all read.

## Locks
The network's thread carries pings, and that of the names renews leases. Neither may queue at a monitor behind a crowd of processes ([C11](bugs/C11-a-crowd-blocks-the-networks-thread.md)).
A *gated* lock keeps the crowd in a queue of its own, and a *brief* one has no queue.

| thread | lock | who else takes it | kind |
| --- | --- | --- | --- |
| network | a peer's, `Credits`, `NodeEvents` | links, monitors, offers, subscribers | gated |
| network | `Outbox`, shedding, an entry of `WatchedTable` | each send, call and monitor | brief |
| network | a local process's own | its callers and watchers | a monitor, gated once it is contended |
| network | `HeldFrames`, `PendingSignals`, `LastWords`, `UnreadableMessages`, the statistics | a few workers, timers, the admin endpoint | monitors with no crowd |
| network | `SenderThrottle` | each send to a congested stream | none: it ends a spell with one write, and wakes 64 senders at most |
| network | topics: `RelayTable`, `OwnedTopic`, `LogStore`, `SealedLogs`, `Searches` | publishers and subscribers | brief |
| any that delivers | `MailboxBudget` | each sender, once the budget is full | it waits briefly for the count, and then leaves that to others. A monitor guards the census's start |
| any that sets an alarm | one of 16 stripes of `Alarms` | each timer and call | a monitor. Beside 30,000 processes that kept setting alarms on three cores, the worst of 1,000 waits was 103 ms |
| every protocol | its queue of steps | the network, the application | none |
| every protocol | `Outbox` | each send | brief |
| names | `SendBuffer` | senders to a name that is not cached | a monitor behind a gate |
| names | `Sender`, `Binding`, `NameMonitor` | one process, or one name's users | monitors |
| state | `Audience`, the table of subscriptions | publishers to a group, subscribers | gated since [S19](bugs/S19-a-crowd-that-publishes-blocks-shared-state.md) |
| state | `Subscriber` | the one worker that sends its changes | a monitor with no crowd |
| membership | `ThreadHosts.publish` | nobody | a monitor |

Disks, DNS and the arithmetic of handshakes are on helper threads. **The log is not:** the network and the protocols write to it themselves, so a blocked log stops them, and the node fails after 15 s ([D4](bugs/D4-a-blocked-log-blocks-the-watchdog.md)).

## Bounds
| what waits | bound | past it |
| --- | --- | --- |
| a mailbox; all of them | 128 MiB; a quarter of the heap | the receiver dies, or senders are held back |
| frames to one peer; to all | 128 MiB; a quarter of the heap | the fullest stream ends. Senders are held back from 4 MiB on, and may add 32 MiB |
| frames that are half received | a quarter of the heap | the fullest stream ends |
| a socket's buffer | the stream's window | the rest stays in the outbox |
| messages that workers decode | 144 MiB for all peers | they are dropped, and the loss is signalled. Signals among them are not counted, and wait 2 s at most |
| a protocol's inbox | twice the larger of 32 MiB and a 32nd of the heap | the stream ends |
| a stranger's handshake | 64 KiB, for a fixed number of strangers | it is dropped |
| sends by name | 256 MiB | they come back undelivered |
| writes in flight | 250,000 units of 512 bytes | they are refused. Those that are to be retried wait, bounded only by their callers' patience |
| values that were read and await decoding | 256 MiB | large reads fail |
| messages to a group whose members are not known; a subscription's changes | 128 MiB each, since [S20](bugs/S20-two-queues-count-messages-and-not-bytes.md) | `publish` fails; the subscription ends |
| lists of subscribers for congested streams | 32 MiB | the list fails |
| retained messages of topics | `retention-mb`, in direct memory | the oldest go |
| the newest rows of shared state | an eighth of the heap, in direct memory | older ones are only in RocksDB |

The last two must fit the JVM's limit, or the node does not start ([D15](bugs/D15-a-node-runs-out-of-direct-memory.md)).
The bounds do not add up to less than the heap. Each keeps one cause from filling it, but several at once can.

## Strangers
`bin/verify flood` has strangers who send and never read on the cluster's, the admin and the chat's port. In five minutes on three cores they sent 7.3 GiB, beside 1.9 million hellos and 460,000 half requests.
The fullest node had 22 MiB live before, 25 after 30 s, and 27 from 120 s to the end. All 11,737 probes were answered, the slowest in 611 ms, and no stream ended.
