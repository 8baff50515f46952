# W39. Half-closed sockets let a few users take all of a node's sockets

**How it showed.** A model review found it in the fix of [W33](W33-a-pong-costs-a-slow-reader-its-close-code.md), on three real nodes with 1,024 sockets each. Ten users kept signing in, had posts replayed, sent a binary frame, and answered one ping every 4 s.
They held all of a node's sockets after 10 s, and 6 of 15 honest clients got no answer, nor did `/ready`. Also, a stranger without a token could put off a node's exit by 30 s in the same way.

**Cause.** A socket gave up its user's place when it was half closed, and then lived for 30 s more under no limit. And a stranger's socket was kept half open like any other.

**Fix.** The session still ends at the half close, but the socket counts among its user's 32 connections and the node's clients until it has closed. A stranger's socket is closed 2 s after its farewell.

**Test.** `LateFarewellTest#itsSocketCountsAmongItsUsersConnectionsUntilItHasClosed` and `#aStrangerIsGivenNoTimeToReadOn` failed without the fix.
The review's ten users now hold their 320 sockets. All 18 honest clients signed in, the first in 1.1 s and the rest in about 0.1 s. With the stranger, the node exits after 1.5 s instead of 31.5 s.

**What failed on the way.** Nothing.

**Cost.** A user with 32 connections, or a full node, gets the place of a slow reader back up to 30 s later. A client that has signed in can still put off an exit by 30 s.
