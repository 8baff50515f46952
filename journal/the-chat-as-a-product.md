# The chat as a product

**The problem.** Tried as a new user would, at `54a85b3e`, Tidewire could not replace a chat server such as Centrifugo. An identity provider's token was refused. A backend could not post,
add a member or disconnect a user. A stranger could list any room. Posts were only text, there was no typing, and each application had to write its own client.

Options that have no figure below were judged by reading, and not built.

## Tokens

| Option | Outcome |
| --- | --- |
| Nimbus checks everything | Lost in part. Its getters round a large numeric `sub` and overflow with a far `exp`, which were W48 and W25. So it checks the type, algorithm, key, signature, issuer and audience, and a dozen lines of ours read the user and the times |
| Check on the event loop | Lost. A fetch can take 6 s, and a stranger can cause one by naming a key |
| Refresh the keys in the background, and refuse unknown ones | Lost. The first clients after a rotation would be turned away |
| **Check on a virtual thread, and hold back the rest of that sign-in** | Chosen. A token under the secret is still checked in place, so the benchmark's sign-ins take no further step. The parts of one sign-in now share one check |

A token that cannot be judged closes with 1013 and not 4001, since a client with a fixed token gives up after 4001.

The cache was tried once for 330 s, with a check every 0.2 s; no test waits that long. A withdrawn key was refused after 242 s. With a provider that was down or hung, none was refused, and the slowest check took 17 ms.

## Signals

| Option | Outcome |
| --- | --- |
| A post with a flag | Lost. It would take a number and, in a durable room, three disks, and be replayed |
| A second feed for each of a user's rooms | Lost. It doubles the subscriptions of 30 million processes, and their recovery, for rooms that nobody is looking at |
| **A topic of its own, which a session asks for** | Chosen. A feed without a reader fetches nothing, which is just what typing needs. A session that never listens pays one null field |

Its cost: the topic retains signals for 60 s like any other, although nobody fetches them, within the same memory as posts.
`maySignal` asks `mayPost` by default. Otherwise an upgrade would let anybody broadcast data in a room that a deployment had made read-only.

## The server API

It is served by Netty, with the limits of the chat's own port. The JDK's server takes its limits from properties of the whole JVM.

**A wrong guess.** The first version turned reading off, and took one request at a time through Netty's `FlowControlHandler`. Four of twelve tests hung, each with a body on a reused connection.
Now the answers are a chain of futures, and the codec's limit of 128 open requests bounds it.

A change of members goes by way of the user, as a session's does. Writing the shared map directly lost: it takes 5 s if it undoes a change that is still noted.

A disconnect asks every node. Asking only those in the user's presence lost, since that lacks sessions which are new or beyond a cut, and the caller would be told that it had worked.
Its cost is a message to each node.

`ServerApiTest` holds the server and the OpenAPI file together. Both must have the same operations, and each exchange of the test must fit the file's schemas, with no field that the file lacks.

## The JavaScript client

It is JavaScript whose comments TypeScript checks, and from which it writes the declarations. Written in TypeScript, the demo would have needed Node.js to be built.

Two things were missing from the demo's old `link.js`. A client with 1,000 watches would be closed as a flood each time that it made them again, so it now keeps to the rate, and watches give way to requests.
And a token function can return another user's token after a new login, so the client ends rather than post what the first user wrote.

## Checks

- Only members list a room now. `UnsavedUserTest` has a guest list one, and so has the outside checker of the chat, whose rule `members` then failed with no list of one room (seed 2601).
  Both now run with a hook that makes lists public, and their assertions are unchanged. That seed then passed, with 119,618 deliveries.
- W47's test has moved from the browser to the client's own tests, with the same order of requests and the same limit.
- A separate model review used the release's archive and the packed client on five nodes, with a mock provider. Of 1,675 posts through a kill, a pause of 8 s and a rotation of keys, none was missing or came twice.
  It found [W261](bugs/W261-mistakes-are-ignored-or-misnamed.md), and that the changes to `ProtocolTest` and `RawClient` are as strict.

## Timings

[The table](past-benchmark-runs.md#the-chats-interfaces) is from one run on 8 cores. Its medians: a sign-in 3.2 to 4.6 ms, a post through the API to another node's client 4.2 ms and a large one 4.5, a signal 0.9, an added member 12.3.
32 callers made 6,154 small posts a second, and 2,645 large ones. Whether the caller or the server set that limit was not found out.
An earlier run on 2 shared cores had medians of up to twice those, and 2,464 small posts a second; it was stopped before its last row.

The main job was not timed again. A post without data has one more field, which is null.
