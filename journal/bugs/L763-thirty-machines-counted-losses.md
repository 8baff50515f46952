# L763. Thirty machines collapsed, and their counted losses are not traced

**Found by** a model's [run on thirty machines](../thirty-machines.md), at `0d5451cd`.

**How it showed.** The cluster collapsed before any fault. The audit counted 312,380 lost deliveries, 106 gaps and 8 repeats. The ledgers are gone.

**Cause.** Not traced. Three bugs that were found on one machine fit parts of it: S810 the collapse, T811 the gaps, and W812 the repeats. Nothing explains the lost deliveries yet.

**Fix.** **Open.** The audit should read the history back, so that it tells lost from late.

**Test.** None shows it.
