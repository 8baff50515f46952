# Rewriting the manual

**The problem.** The README and `docs/` had 59,000 words, and the changelog 12,000 more. Each fix had added its exception to a page, so the exceptions came before the rules. Past runs stood beside current ones and contradicted them.
A trial as a new user found no answer to four of ten practical questions, such as what to do when a read is not `byAllHomes`.

| Option | |
| --- | --- |
| Shorten each sentence | That is how the pages had become unreadable: nothing was left out, so everything was cramped |
| A guide beside a full reference | The reference would be the old manual, and would go stale in the same way |
| **Write each page anew, and leave out what a user cannot act on** | Each page has an example, the rule, the failures and the limits. Together they have about a third of the words |

| What was left out | Is now in |
| --- | --- |
| Thresholds and rare cases | Edge cases of [processes](edge-cases/processes.md), [names](edge-cases/names.md), [state](edge-cases/state.md), [topics](edge-cases/topics.md), [the cluster](edge-cases/cluster.md) and [the chat](edge-cases/chat.md) |
| Past runs | Those of [the benchmark](past-benchmark-runs.md), of [the fault checks](past-fault-runs.md) and [on many machines](runs-on-many-machines.md) |
| Guides to the project's own tools | [`verify/`](../verify/README.md), [`benchmarks/`](../benchmarks/README.md) and [`suite/`](../suite/README.md) |
| The changes before the first release | The bugs' pages and the history |

**The cost.** The edge cases are not kept up to date. The manual says "entity" and "replica" where the API says `Kept` and the logs say "seat", so the glossary maps one to the other.

The README's comparison was checked against Pekko's pages on distributed publish/subscribe and its persistence plugins, Orleans's overview, and Centrifugo's pages on engines and on history. Orleans and Centrifugo were not run.
