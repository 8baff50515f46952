# O3155. A starved node's network stays with workers that wait for a core

**Found by** a model's reading of the samples of [both runs on 120 machines](../120-machines-again.md).

**How it showed.** Resting nodes with no client and no room lost hundreds of streams. Their network's queue took 100 to 1,400 ms, while the network's own thread used a hundredth of a core.

**Cause.** The loop is lent to the workers unless 3.5 of them are awake on average, which four hardly ever are. A worker cannot be [favoured](O2093-a-starved-network-loop-ends-its-streams.md), and each change of the holder began that judgment anew.

**Fix.** After four rounds of 20 ms within a second, the loop keeps its own thread for 10 s.

**Test.** `SharedEventLoopTest#andWhileItsRoundsAreSlow` failed without it.

**Cost.** Two readings of the clock for each lent round. It is no cure where half of the cores are gone: favoured loops were 100 to 400 ms behind there too.
