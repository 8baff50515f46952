# Shortening the manual

**The problem.** Since [the last rewrite](rewriting-the-manual.md), the README and `docs/` had grown to 30,100 words, and the changelog to 6,800.
Each fix had added its threshold to a page. A trial as a new user found half of the README in known issues, the client's algorithm mixed with its
exceptions, and limits in fractions of the heap that nobody could plan with. The limit is 25,000 words, with the steps of an upgrade inside it.

| Option | |
| --- | --- |
| Shorten each sentence | That makes the pages denser, which was the complaint |
| Move pages out of `docs/` | The reader would have as much to read, and further to look |
| **Leave out what a newcomer cannot act on, and what a reference says already** | About a quarter of the words go, and nearly all examples stay |

| What was left out | Is now in |
| --- | --- |
| The finer points of an API | Its Javadoc. Most were there already |
| The server API's requests and errors | `docs/openapi.yaml` |
| The table of commands, and that of alerts | `--help`, and the alert rules |
| Thresholds, shares of the heap and internals | [The edge cases of 0.1.0](edge-cases/0.1.0.md), which have each such paragraph as it stood |
| The changelog's list of every fix | [The bugs' pages](bugs/README.md) |

The changelog's 3,700 words of upgrade steps became one page. It says what to do, and leaves out why. The edge cases keep the reasons.
`DocumentsTest` now holds the limit.

**One word for each thing.** The manual says entity, replica, lease, partition and membership. The API and the logs still say `Kept`, seat, hold, cut
and stay, since renaming them would break programs and scripts. The [glossary](../docs/glossary.md) maps one to the other.
