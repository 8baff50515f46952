# D759. Spring stops the beans that `onStop` needs before the node

**Found by** a model's test of connectors on real nodes, at `3cbd999b`.

**How it showed.** On SIGTERM a worker's `onStop` failed with "LettuceConnectionFactory has been STOPPED", so its last work was lost at every deploy.

**Cause.** The node closed in the very last phase, after every other `Lifecycle` bean.

**Fix.** It closes [just before](D951-spring-closes-the-node-under-running-jobs.md) the ordinary phase. Beans that depend on the node still stop before it, whatever their phase.

**Test.** `StarterTest#aBeanThatProcessesMayUseStopsAfterTheNode`. On real nodes it is the case `spring/spring-on-stop-cannot-use-beans`.
