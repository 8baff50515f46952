# W782. Idle strangers shut callers out of the server API and the admin port

**Found by** a model's test of the guards on real nodes, at `3cbd999b`.

**How it showed.** Beside 400 idle connections that reconnected, 40 of 40 requests with the right key were closed with no answer.

**Cause.** Both ports closed the oldest stranger at once, however young it was. The API took a caller for a stranger until its whole body was in.

**Fix.** Both use `Lobby`: a connection has 200 ms to speak, and newcomers wait in the kernel meanwhile. The key counts from the request's head, and strangers take none of the 128 places of callers. A request's age includes the longest time that it can have waited there, so that an abandoned one undoes no later one (W691).

**Test.** `ServerApiTest` and `EndpointTest` fail with the old code of their ports, and `LobbyTest` with no time to speak.

**Cost, and options that lost.** Each 512 idle strangers delay a new connection by 200 ms, and fewer do so on a small heap or with few open files. A change of membership on a new connection may then get 503 and need a retry. Beyond the kernel's backlog, connecting takes retries. A second to speak, as on the chat's port, would make that five times as long.
