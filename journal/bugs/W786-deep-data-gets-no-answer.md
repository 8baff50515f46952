# W786. A request with deeply nested data gets no answer

**Found by** a model's test of the chat on real nodes, at `3cbd999b`.

**How it showed.** A post with 600 nested arrays got an `error` with no `id`, so its client waited for 30 s.

**Cause.** The id was read from the parsed message, and the parser had refused it.

**Fix.** A refused message is skimmed for its id. The protocol states the limit.

**Test.** `EveryRequestIsAnsweredTest`.

**Cost, and options that lost.** A bad message is read twice. Accepting any depth lost, since the parsers of other clients would fail on the post.
