# Edge cases: the chat

The manual gives the rules. These are the thresholds and rare cases behind them, as they stood at `9cbbb447`.

## Requests

Send `sign_in` first, and wait for `signed_in`. The client chooses each `id`, a whole number. Unless the connection ends, a
request with an `id` gets exactly one answer with that `id`. Answers can overtake each other.
A post that is still unanswered on an old connection may be published after those of a new one.

| `type` | Fields | Answer |
| --- | --- | --- |
| `sign_in` | `token`; optionally `positions`, `left` and `more` | `signed_in`, or a close. The close is 1013: after 6 to 8 s if the node is cut off from at least half of the cluster, or from the user or its replicas, and otherwise after 60 s |
| `join` | `id`, `room` | `done`: it is on three disks, and the room is live |
| `leave` | `id`, `room` | `done`: it is on three disks, and `left` has been told if the user was a member |
| `post` | `id`, `room`, and `text` or `data` or both; optionally `key` | `accepted` with the post's `number` and `position`, and `repeat` if its key had been published already. The poster gets the `post` too, before or after this |
| `history` | `id`, `room`; optionally `before`, a position, and `limit`, from 1 to 200 (50) | `history` with `room`, `posts` and `more`: the newest posts before that position, oldest first, each as its `post` notice. None is from before the user's join. A page of long posts has fewer, so go on from its first while `more` is true |
| `members` | `id`, `room` | `members` with `users` (at most 1,000), their `total`, and `complete`: see below |
| `watch` | `user` | `presence`, now and at every change. Watches beyond 1,000 are ignored. `watch_refused` if a hook forbids it, or the node has no room: it serves 500,000 watches, and the last 100,000 only as one of a connection's first ten |
| `unwatch` | `user` | none |
| `signal` | `id`, `room`, `data` | `done`: it is on its way to those who listen |
| `listen` | `id`, `room` | `done`: the room's signals come from now on |
| `unlisten` | `room` | none |
| `refresh` | `id`, `token` | `done`: the connection now lasts until this token expires. One that is not valid, or is another user's, gets an `error` and changes nothing. It is `unavailable` while the identity provider's keys are |
| `ping` | `id` | `done`, from the gateway. A node that is paused or out of reach closes nothing, so a client that cannot use WebSocket's pings needs this to notice |

A name has 1 to 64 characters and no control characters, and a text 1 to 4,000. A character is a code point. A message may be nested 500 deep. `data` is any JSON value but `null`, such as an attachment's address, of up to 5,000 bytes without spaces or needless escapes. A post that has only data arrives with an empty `text`. A `post` with any other field is `invalid`. In place of its answer a request may get:

| `type` | Means | `reason` |
| --- | --- | --- |
| `error` | No effect; `message` says what to mend. It has an `id` if one could be read | `invalid`, `too_fast`, `too_early` |
| `refused` | No effect | `not_in_room`, `overloaded`, `unavailable`, `too_many_rooms` (1,000, counting unconfirmed joins; 32 for `listen`), `forbidden` (by a hook) |
| `unconfirmed` | It may take effect, or not. A post that is sent again without a key may appear twice | `timeout`, `no_connection`, ... |

**`overloaded` comes with `retry_after_ms`**, from 20 to 30,000: send that request again no sooner. It grows for as long as the overload of the node or the room lasts.
If a client is refused again before that time is over, the gateway reads nothing from it for up to 250 ms. A node that refuses posts still takes sign-ins, joins and leaves.

`not_in_room` is given only if the stored membership says so. A member whose room is not live yet gets `unavailable`, and may try again. So does a join while its room or its user is out of reach, or while its last leave of that room is unconfirmed.
`members` is `unavailable` while no replica of the room's list is in reach. A list with `"complete":true` has every join and leave that was `done` before the request.
It is false if one of the list's three replicas is away, or any three nodes are away or in doubt, or if the replicas have not agreed within a second. Then some members may be missing, or one that has left be listed.
One connection's joins and leaves of the same room are carried out one after the other. The last join or leave that was answered with `done` stands, whatever was `unconfirmed` before it, or was open on a connection that has closed.
For that, a change waits for the pong to a WebSocket ping if another connection has changed the same room, or if it is the connection's first since the user's process has started or been out of reach. A client that is over 3 s behind gets `unavailable` or `unconfirmed` for its changes until it has answered that ping, and may then try again.

## Closes

| Code | Reason | When |
| --- | --- | --- |
| 1001 | `going_away` | The node is being drained, or rests. It closes 1,000 connections a second, or more if that would take over 30 s (5 s for a rest), and serves the rest meanwhile |
| 1002, 1003 | `bad_frame`, `not_text` | A frame breaks RFC 6455, as a text does that is not UTF-8, or is binary |
| 1009 | `too_big` | A message has more than 64 KiB. Any legal post fits, also if all but ASCII is escaped |
| 1011 | `session_lost` | The session's process has died |
| 1013 | `try_elsewhere` | The node is not ready, is being drained or is full, or cannot sign the client in |
| 4001 | `bad_token` | It is forged, malformed or for another audience; or it has expired, before or after the sign-in |
| 4002 | `not_signed_in` | After 10 s, or after the `error` for a `sign_in` that is not the last part |
| 4003 | `flood` | A connection may send 50 frames a second (`--frames-per-second`) and save up for 4 s, or through a pause of its node; each KiB counts as one more. The first MiB of a `sign_in`'s earlier parts is free. Beyond that it gets `too_fast`, and 4 s' worth later this |
| 4004 | `too_slow` | 1 MiB waits for the client; or 64 KiB, and its connection has taken nothing for 10 s; or a replay waits, and it has taken nothing for 60 s; or 4 KiB, while an eighth of the heap waits for all clients together, where a post counts once |
| 4005 | `silent` | No frame for 60 s, unless it is still reading its way through a full connection. It is pinged after 30 s, and behind each 16 KiB that it is sent, so that a slow reader has pings to answer. Those answers do not count towards a `flood` |
| 4006 | `too_many_connections` | The user has 32 to this node |
| 4007 | `disconnected` | The server API was asked to. Do not come back unasked |

A node is **full** with 250,000 clients, or sooner if its limit on open files (`ulimit -n`) is low: it keeps a
reserve for the cluster and its disk, and up to 256 sockets for refusing clients. It logs the resulting number when it starts.
A full or draining node answers `/ready` with 503, and `sign_in` with 1013.
At most 2,000 connections may be signing in at once. Beyond that, or while no socket at all is free, new clients wait in the kernel to be accepted; `net.core.somaxconn` says how many.
Meanwhile a client that takes over 1 s to send its handshake, or then its `sign_in`, is dropped.

A full connection takes more only after the client has read 40 to 160 KB. A client whose connection has not taken the close within 2 s sees only that it has been reset. Otherwise one that has signed in has 30 s more to read its way there, as long as it answers a ping every 5 s. Until then it counts among the node's clients and its user's 32 connections. After a broken frame, a `too_big` or a `flood` it may send only 128 KiB more. The times in the table are kept to within half a second.

A room's process starts with its first post, and stops when it has had none for 15 to 23 minutes; nobody notices either. So one connection can keep
about 20,000 rooms alive by joining, posting and leaving at 50 frames a second. Nothing bounds that but the limit on frames, a hook, and whom you give tokens to.

## Memberships

A user's rooms are the shared map `rooms/USER`, which any node may read through `Chat.roomsOf`. Only the user writes it: call `Chat.enroll` to import a membership, or `addMember` and `removeMember` of `Chat.backend()`. `Chat.preload` fills a cluster that has no clients yet without its users; repeat it until it is acknowledged. A room's members are the set `members/ROOM`, which the users write; each list reads all of it.

A user's process holds a name, and runs only for a join or a leave and 5 s after. So a change needs a majority of that name's replicas in reach, and a replica of each of those two keys.
Posts go through the user's *forwarder* on each node where it has connections, which holds no name. A sign-in takes one round trip, to read the user's rooms and see that it has no notes, and has every change that was `done` before it.
Connections are `interrupted` while their node is cut off from that majority, or from all three replicas of the rooms of a user that cannot be asked instead, or while the user has not confirmed a change for 4 s.
A node signs 2,048 clients in at a time, and the rest wait their turn. It makes 128 changes at a time for each core, and one that has waited 1.5 s is `overloaded`.

The user notes each change before it writes or tells it, and keeps the note until all three replicas have it. So no cut or restart takes back a `left` or a join, and an `unconfirmed` change that was noted is written again until it holds.
While a replica or any three nodes are away, notes pile up. With 2,000 of them, a user's changes of further rooms are `overloaded`.

What others write to the map reaches the lists of members a moment later, unless the writer's node stops first; `Chat.backend()` has no such gap. It takes effect once the replicas in reach agree on it, and is not counted against the limit of 1,000 rooms beforehand. If it undoes a change that is still noted, it takes 5 s, and waits for as long as three nodes are away, or the horizon has yet to pass a node that has started or gone since.

## Hooks

A deployment decides who may do what, and stores posts, by implementing `Hooks`.

Put the class into a jar, name it in that jar's `META-INF/services/dev.troupe.tidewire.chat.Hooks`, and start every node with `serve --hooks rules.jar`.
If `mayJoin` throws or its future fails, the join is `unavailable`. The last two methods run in the room, so while they block its other posts wait, and if they throw it restarts. A post is accepted before `onPublished` sees it, which misses the last ones if the room or its node dies. For an archive, implement `exporter()`: it gets every post at least once. `mayPost` sees retries too, but that of a published post is accepted whatever it says.

| Further hooks | By default | If it fails |
| --- | --- | --- |
| `mayList(user, room, isMember)` | Only members may. Others get `not_in_room` | `unavailable`, also after 3 s |
| `mayWatch(user, other)`, as a watch begins | Anybody may | `watch_refused`, also after 3 s |
| `maySignal(user, room, data)`, in the user's session | As `mayPost` says of a post with only that data | `unavailable` |

## With an identity provider

Take `jwks_uri` and `issuer` from the provider's `/.well-known/openid-configuration`, and give them to every node.

The signature must be RSA (`RS*`, `PS*`) or ECDSA (`ES*`), and a `typ` must be `JWT` or `at+jwt`. The address must be HTTPS, except on loopback.
For a private authority, put `-Djavax.net.ssl.trustStore=FILE` into `JAVA_OPTS`.

| When | A node |
| --- | --- |
| It has the keys | uses them for 5 minutes, so a withdrawn key signs in for that long |
| A token names a new key | fetches them at once. After two fetches in 5 s it closes with 1013 instead, and the client tries again |
| The provider is down | warns, and uses its last keys for a day. One that has none, as after a restart, closes with 1013 |

## Claims

| Claim | Rule |
| --- | --- |
| `sub`, or that of `--user-claim` | The user: a name of up to 64 characters, or a whole number of 64 bits. Use only a claim that users cannot change |
| `exp` | Required. The connection is closed then, unless it has sent a `refresh` |
| `nbf` | It may be up to 60 s ahead |
| `aud` | It must name `--audience`, by default `tidewire`. A token under the secret may have none |
| `iss` | A provider's must be exactly `--issuer` |

A refused token closes the connection with 4001. The node's log says why, once in 10 s.

## Errors

An error's body has a `reason` and a `message`. **Only after a 504 may the request have taken effect.** Every request can be repeated, a post if it has a `key`.

| Status | `reason` | What to do |
| --- | --- | --- |
| 400, 404, 405, 413 | `invalid` | What the message says. The limits are the protocol's, and a body has at most 64 KiB |
| 401 | `bad_key` | |
| 403, 409 | `forbidden`, `too_many_rooms` | |
| 429 | `overloaded` | Repeat it after `retry_after_ms` |
| 503 | `unavailable` | Repeat it, best on another node |
| 504 | `unconfirmed` | Repeat it. This comes after 10 s for a change of members, and else after 3 s. A disconnect gets it while any node is away, and has then been done on all that the message does not name |

A node takes 128 connections, and closes one after two idle minutes. If more come, the oldest that has not shown the key is closed.
