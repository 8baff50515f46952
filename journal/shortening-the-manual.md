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

## Following it as a newcomer

Each command was taken from its page, and run outside the checkout on a busy machine. Maven's local repository already had the dependencies.

| From | What was followed | Result |
| --- | --- | --- |
| A clone of a `file://` URL | `bin/tidewire demo` | The page was served after 80 s, the build included |
| The same | The chat on three nodes, a post between two of them, and the server API | It worked |
| The same | The tutorial, with its kill | It printed what the tables say. Step 5 failed with Maven 3.8, which the page had ruled out, so it now gives a POM that works there too |
| The release archive | The chat, hooks compiled by the manual's four commands, and the demo with the tools' archive | They worked. The erasures' examples had come to need a second step, which the page now shows |
| Five nodes | The backup and the restore | All 40 rooms had their post. The log spoke of a loss ([D2180](bugs/D2180-the-log-words-a-restore-as-a-loss.md)) |
| Three nodes of `b09d7e51` | The steps of the upgrade | All 30 rooms had their post and their member |

`bin/verify release` passed its eight checks in 15 minutes, both times that it ran, last on `aa339178`, with Helm 4.2 to render and lint the chart. No image was built, and no pod ran on Kubernetes.

The archive has no journal and no sources, so `bin/release` turns links to those into plain text. Shipping the journal would only have moved the dead
links into it, and a link to a web page would need an address that the project does not have yet.
