# N2559. An entity whose last message is dropped runs again

**Found by** a model's test of the core on real nodes, at `ae0fa7da`.

**How it showed.** An entity reported to a name whose node had just died, and stopped itself. It restarted at once, and `stopAndReply` sent nothing.

**Cause and fix.** `SENDS_DROPPED` marked the process as another node's victim, so that a linked process's death would count as a loss. The entity's keeper read that mark too. The process is no longer marked. Links and supervisors go by the reason itself, which the keeper never sees.

**Test.** `TrueEndsTest#anEntityWhoseLastMessageIsDroppedStaysStopped`.
