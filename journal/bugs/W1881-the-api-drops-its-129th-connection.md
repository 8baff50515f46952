# W1881. The server API drops its 129th connection unanswered

**Found by** a case that was modelled on reports about similar systems, on three real nodes. Of 160 workers that each kept a connection, 32 got no answer.

**Fix.** See `Callers`. To close the idlest connection at the limit would race with its next request, which a proxy turns into a 502. So past half of the places a response says `Connection: close`, and an idle one is closed only when all are taken. Each refusal has a status, and `RefusalLog` logs it.

**Test.** `ManyCallersTest`. `ServerApiTest#idleStrangersKeepNoCallerOut` now demands a 503 before the close.
