# A demo that can be killed

**The problem.** A newcomer should see the promises hold within a minute, on a laptop, with nothing faked.

**Choices**, none of which had a rival worth building:

- The page comes from the launcher, since a visitor may kill every node. The chat goes straight to the nodes.
- The picture is what each node says of itself, five times a second. That needed `KeepAlive.localIds`: the API could count a
  node's kept processes, but not name them. The picture is a custom element that knows nothing of chat, so any node can show it.
- Simulated users are WebSocket clients, so they lose their connections as the page does.
- A page on loopback can be reached by any site that the visitor has open. Actions need our own `Origin`, and `Host` must be
  loopback, or a site could point its own name here and so be the same origin.

**Measured** on two cores of a busy machine, one run each unless a range is given:

| | |
| --- | --- |
| From a fresh clone and an empty Maven repository (with a mirror near by) to the URL, not as root | 48 s |
| Once built | 9 to 11 s |
| A node | 150 MiB, 4% of a core |
| From a kill until its room runs elsewhere | 2.9 to 3.1 s |
| From killing two until a post is heard and all rooms are live | 3.7 s |
| From starting all five, after killing all five | 15 s |

**What went wrong.**

- The mark of a gap first said how long it had lasted: "Back after 0.0 s". A client hears of a death only when the others have
  given the node up, and by then the room's name is free. The three seconds before are invisible to it, so the figure went.
- Simulated users took a post as said once it was sent, and a kill cut lines out of their conversation. They now wait for
  `accepted`, as a real client must.
- Ctrl-C in the first second printed a stack trace, from a class that adds a shutdown hook as it is initialized.
- The build took RocksDB's jar for Linux on x86 alone, so the demo could not have run on a Mac. It now takes the one for all
  platforms (92 MB). Nobody has tried it on a Mac yet.
- After three kills, starting one node is not enough, although three of five then run. A restarted node is not the voter that it
  was, so the cluster waits for the other two. The page says to start them.
