# Where the time goes on thirty machines

## The questions, written before any machine was borrowed

One machine holds only four nodes of `thirty.json`'s size, so each has three peers there instead of 29.

1. Does the set-up end? On thirty nodes of one core it drowns in leases (W1201).
2. Are all 400,000 durable posts a second accepted in calm, and how far is their p99 above a bare echo's? `b09d7e51` collapsed before any fault.
3. Where does the time of a death go, and can 19 survivors take a lost zone?
4. Is anything lost, repeated or gapped, and why (L763)?
