# D791. A command in a pod takes a heap of the node's size

**Found by** a model's review of the chart, at `3cbd999b`.

**How it showed.** With the pod's options `troupe status` took 2,567 MiB, which with a busy node passes the pod's limit.

**Cause.** Every `java` in the container reads `JDK_JAVA_OPTIONS`, and touched its whole initial heap.

**Fix.** The launcher starts `troupe` and `tidewire token` with a small heap that is not touched ahead.

**Test.** `ReleaseLauncherTest`.

**Cost, and options that lost.** None. Another variable lost, since an application's own `java` command would not read it.
