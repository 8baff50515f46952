# D2574. The release's cache can crash a node on another CPU

**Found by** a model's reading of the JDK's bugs, and its test under QEMU, at `ae0fa7da`.

**How it showed.** A cache that was trained with AVX-512 ran without it, on a heap of 2 GiB. The node died of `SIGILL`.

**Cause and fix.** The cache holds adapters as machine code, and Temurin 25.0.3 does not check their CPU. Both launchers and the manual's recipe now pass `-XX:-AOTAdapterCaching`.

**Test.** `ReleaseLauncherTest#aServerIsGivenTheCacheOfItsOwnJarsAndNoOther` demands the flag.

**Cost.** The JVM makes its adapters at the start. That was not timed.
