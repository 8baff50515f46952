# Twenty questions to the manual

**The problem.** [The rewrite](rewriting-the-manual.md) left out two thirds of the words, and might have left out what a user needs.

**The method.** A model that had not seen the project read only the README, the changelog and `docs/` at `10a35d02`, and wrote down its answers. It then followed the manual in a fresh clone without root, and compared the manual with the code and the old pages. The results are model-labelled.

It judged 13 questions fully answered and 7 partly. **One of the 13 answers turned out wrong**, so the score is 12 fully and 8 partly. The mended manual has not had a second first reading.

| | Question | First reading | Mend |
| --- | --- | --- | --- |
| 1 | May a stored record gain a field, or be renamed? | Fully | |
| 2 | How do the meters reach Spring? | Fully | |
| 3 | May a message be protobuf? | Fully | |
| 4 | What are a first program's imports, and a shared map's methods? | Partly: packages only, and no way to put or get a value | The imports, the commands, and a map of registers |
| 5 | How is a room's history kept, and for a year? | Fully | |
| 6 | What should an entity do if a read is not `byAllHomes`? | Fully | |
| 7 | Does a timer survive a restart? | Fully | |
| 8 | Can an entity be tested in virtual time? | Fully | |
| 9 | Can the shutdown hook be turned off? | Fully | |
| 10 | How does `troupe found` run in a container? | Partly: not where the token comes from, or that the endpoint must leave loopback | Four steps |
| 11 | Five machines lose power and four return. What must I do? | Seemed fully answered, but the answer, "nothing", was wrong | A section of its own |
| 12 | What are the steps for a dead disk? | Partly: one sentence | Four steps |
| 13 | How do I upgrade from the release, and can I go back? | Fully | Back up first, since the way back closes as soon as a node has found its cluster |
| 14 | Was a call that timed out handled, and how is a retry safe? | Partly: only that it throws | A section of its own |
| 15 | What if a receiver is slower than its sender? | Fully | |
| 16 | May a handler block on JDBC? | Fully | |
| 17 | Which ports must be open, and how are certificates renewed? | Partly: no ports, and no way to issue a certificate | A table, and the command |
| 18 | What does a client send after ten minutes offline? | Fully | |
| 19 | How do I keep a former holder from writing to my database? | Partly: only a method's name | The call and the SQL |
| 20 | What do 2 million processes need, and what should page me? | Partly: rules without an example, and alerts without severities | An example that is calculated, not run, and the severities |

**The wrong answer.** One page said that four of five resume, and another that a dead node needs nothing done. With five nodes killed and four started, posts were accepted again and the fifth was removed. But it stayed listed as not handed over, and member lists were `"complete":false`, until `down` was run. Only the edge cases said so.

## What following the manual showed

| Found | Mend |
| --- | --- |
| The chat's page said `bin/troupe init cluster`, which puts the authority's key into the module `cluster`. [Another page once had the same mistake](trying-it-as-a-stranger.md) | It says `my-cluster`, which Git now ignores along with the chat's secrets |
| `bin/tidewire --help` began with 25 lines from Logback, because the chat was on the class path three times | `1dadd28e` had just mended it |
| Ending `bin/test` left four test JVMs running. Killing its tests freed their cores, so it started the next ones | It starts none once it is ending. It still prints the killed ones as `FAILED` |
| A correct restore warns that data `MAY BE LOST` | The page says to expect that |
| The manual named an alert on `logs_full` that the rules lacked | The rule is added |
| `bin/example` gave `Wallets` no description, and `Supervised` the wrong step | Both are corrected |

These worked as written, on one machine: the demo with its room's node killed, the tutorial, a project of one's own, the Spring example, the server API, `status`, `add`, `drain`, backup and restore. The new steps for founding, a dead disk and a new certificate were run too, though not in containers. An upgrade from the release, an identity provider, hooks and Kubernetes were not tried.

These came back from the old pages: the server API's error codes and limits, the rules for a provider's tokens, all reasons for a refused write, the direct memory that a node needs, three alerts, the Flight Recorder events, and scaling to zero before a change of wire version on Kubernetes.
