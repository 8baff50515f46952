# D2606. The release's cache can crash a node on another CPU

**Found by** a model's reading of the release against what it runs on.

**How it shows.** A release is built on a CPU with AVX-512, and runs on one without, with a heap of up to 2 GiB. The node dies of `SIGILL`, possibly long after its start. It showed twice on Temurin 25.0.3, with QEMU as the second CPU and G1 made to mark each second.

**Cause.** Before 25.0.5, the cache has machine code for the training CPU, and the JVM does not check it (JDK-8388703).

**Why it is open.** With `-XX:+UnlockDiagnosticVMOptions -XX:-AOTAdapterCaching` in `JAVA_OPTS`, the same cache worked. The launchers do not pass those yet.

**Test.** None. It needs two kinds of CPU, or an emulator.
