# N31. A dead process can still stop and start kept processes, launch others, and publish to a group

**Found by** a model review of processes and names, on real nodes.

**How it showed.** A holder was paused in a handler, and another process took its name. When the handler went on, its sends were refused. But `Kept.stop()`, `Kept.start()`, `Cluster.launch` and the node's first `publish` to a group all took effect. The same held after a plain `kill`.

**Cause.** These requests are carried out on another thread, and were handed to it without the check that a send gets.

**Fix.** Every request of a name or a kept process, `launch` and a group's `publish` now make that check, and throw `KilledError` in a dead caller. A request that was made before the death still takes effect, as a message does.

**Test.** `DeadCallerTest`. All eight cases failed without the fix. The review's runs on real nodes now show each request refused.

**What failed on the way.** Nothing.

**Cost.** One check of the caller for each request.
