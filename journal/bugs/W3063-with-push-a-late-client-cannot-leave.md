# W3063. With push on, a client that is far behind cannot leave

**Found by** a model's test of the fix of [W2612](W2612-push-misses-a-member-whose-link-broke.md) on real nodes. It was never released.

**How it showed.** A client was 4 s behind in a room with two posts a second. Each of its five leaves was refused as `unavailable`.

**Cause.** Push pings the clients for each batch, and a change waited for the pong of the newest ping.

**Fix.** A change waits only for the pings that its session has asked for. Push uses `Client.probe`. An edit that is tried again asks for no second ping either.

**Test.** `ChallengeTest#alsoWhileLaterPingsForAPushAreOnTheirWay`, and the case `members/far-behind-cannot-leave`.

**Cost.** None.
