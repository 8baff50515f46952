# L3162. A heal on full cores is slower than in 0.1.0, and writes converge late

**Found by** a model's runs of [the gate](../the-gate-beside-a-neighbour.md#what-the-fixes-cost).

**How it shows.** In `partition`, all clients were live 5 s after the heal at 0.1.0, and 10 s after it at `58e20d0f`. At `ea310436` that took 12.4 s with seed 3384311, and **the audit failed:** 52 times a write reached a subscriber over 3 s after the heal, the first after 3.3 s. No post was lost or repeated.

**Cause.** Not traced. There is a second wave of sign-ins, and all cores are full until it ends. It does not show [below capacity](../120-machines-again.md#other-leads-that-were-followed).

**Test.** None. It takes 28 idle cores.

## The other rows of that run

Each ran once, on a quiet host.

| Row | Seed | Figures | Audit |
| --- | --- | --- | --- |
| `four` | 15920057 | p99 17.7 ms | Passes |
| `death` | 15939050 | Back in 4.9 s | Passes |
| `zone` | 8402021 | Back in 11.2 s | Passes |
| `dense-death`, beside a tenth and unprivileged | 2468933 | Back in 13.2 s, with 514 failed posts and no lapse. Before [R3152](R3152-two-late-tasks-lapse-a-survivor.md) and the fixes beside it, that was 22 s, 776,000 and a lapse, on another host | **Fails:** three posts were refused once as overloaded, which nothing explains |
