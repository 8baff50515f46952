# Thirty machines for the release

The method and the limits are those of [the first seven runs](where-the-time-goes.md#method).

## The questions, written before any machine was borrowed

1. Does a power cut of all thirty lose anything from the volumes, and what do the rooms wait for after it? They took 85 s with most cores idle, and one machine can drop no unsynced writes and has no 29 peers.
2. As the changes land: does the audit of `thirty.json` pass, where does a post's time go, and do 19 survivors carry the load? Which of the audit's findings are the product's, and which the audit's own?
