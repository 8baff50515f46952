# D2614. A restore from the wrong or uneven copies is called sound

**Found by** a model's reading of the journal.

**How it shows.** A restore from an older backup than the operator meant, or from copies of different ages, reports no loss. Unread counts may then include posts that it has lost. A save whose only copy is on a disk that returns after its seat was given up never comes back (S223), and no tool reads a store that was set aside (S220).

**Cause.** A backup has no manifest (D1890), and nothing reads a folder offline.

**Why it is closed without a fix.** It asks for new features, and breaks no promise.

- The promise is that a restored cluster has what was acknowledged before *its* backup. An older backup keeps that, and nothing in the folders says which one the operator meant. The manual of 0.1.0 says that a loss is reported only if a backup is missing or damaged.
- Copies of different ages have all that came before the oldest. A later hole is signalled: history says `lost`, and subscribers get a gap. That `summary` counts such a hole is in its Javadoc.
- A save on a disk that was given up is a loss that `status` has reported and an operator has accepted.

A command that writes a manifest, and one that reads a folder offline, would still be useful.
