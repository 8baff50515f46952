# Bearing floods of strangers

**Problem.** A *stranger* is whoever connects without a certificate or a token. Three ways were found for one to harm a node.

- One TLS hello of 517 bytes, repeated 2,000 to 4,000 times a second, filled a heap of 2 GB in 193 s. The number of connections had a bound, but a closed
  connection left its handshake in the queue of a thread pool.
- The admin endpoint gave each connection one of 64 threads, and turned the newest away. Beside some 70 idle connections, `/live` failed 79 times of 80.
- Ordinary clients of the chat used up the node's files, and then it could not redial another node.

## The rule
Strangers get a fixed share of sockets, memory and CPU, and the oldest makes room for the newest. The alternatives were reasoned about, and not built.

| | |
| --- | --- |
| Bound the queue, and refuse the newest | Memory is safe, but a flood keeps the queue full, and a real node never gets in |
| Limit each address | Behind a proxy or NAT, nodes and strangers share an address, and a stranger may have many |
| Drop the oldest, and no more | Enough for the admin port, where a probe needs a moment. A handshake needs CPU and round trips, and would be dropped before it ends |
| **Also let nodes go first** | A node's hello names a server that is derived from the authority's certificate. Others share a fifth of one thread |

That name is a hint and no secret: whoever overhears it can compete with nodes for handshakes, but cannot complete one.

The admin endpoint moved from the JDK's server to Netty, so that an idle connection costs no thread. Mute connections are counted apart from those that
await an answer, so they cannot displace a probe. For files there is one reserve (`OpenFiles`), from which both ports' shares are derived.

## Measured
`bin/verify flood` floods three nodes on both ports at once. In one run of 5 minutes, on 4 cores that the nodes shared with the flood and with other work:

| | |
| --- | --- |
| Sent | 1.85 million hellos, and 463,000 half requests that were held open |
| Live memory of the fullest node | 21 MiB before, and 24 to 26 MiB throughout |
| Open files | 330 to 332 |
| Probes | 11,384, and none failed. The slowest took 1.4 s, in the first 30 s |
| Streams | None ended, although one node's connections were reset in the middle of it |
| A fourth node | Ready 4.8 s after its JVM was started |
