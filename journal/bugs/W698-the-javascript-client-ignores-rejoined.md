# W698. The JavaScript client ignores `rejoined`

**Found by** a model's test of the clients on real nodes, at `3cbd999b`.

**How it showed.** A connection ended just after a `left` with `rejoined`. The client got neither the later posts nor the last `left`.

**Cause.** It moved the room to its `left` map at every `left`.

**Fix.** It takes `rejoined` as the room's position.

**Test.** `client.test.js`.

**Cost.** None.
