# W26. The demo's page waits for ever on a paused node

**Found by** a model review of the chat, by reading, and then shown in a browser.

**How it showed.** 90 s after its node had been paused, the page still said that it was connected to it.

**Cause.** Such a node closes nothing, and a browser can neither send WebSocket's pings nor see them. The protocol had no request that a client could use in their place.

**Fix.** The gateway answers a `ping` request. The page sends one after 3 to 6 s of silence, and goes to another node 9 s later. The demo gives no client to a node that has not reported for 5 s.

**Test.** `DemoTest#thePageLeavesANodeThatHasFallenSilent` failed before.

**What failed on the way.** Nothing.

**Cost.** An idle page sends a request every 6 s. The protocol has one more request.
