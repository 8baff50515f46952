# W2552. A connection that does not last resets the backoff

**Found by** a model's test of the clients on real nodes, at `ae0fa7da`.

**How it showed.** Against a server that ended each connection 200 ms after `signed_in`, a client connected twice a second for ever.

**Cause and fix.** Both clients reset their backoff at `signed_in`. Now they do so once that connection has served for 30 seconds.

**Test.** "only a connection that lasts resets the backoff", on both clients.

**Cost.** A client that loses a second node within 30 seconds waits one step longer.
