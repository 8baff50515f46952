# Fuzzing the ports

**Problem.** `DecoderFuzzTest` fed random bytes to the codec alone. Nothing searched what lies around it: handshakes, control frames, HTTP and WebSocket frames.

`bin/verify fuzz` runs Jazzer, which mutates inputs and keeps those that reach new code. An input's first byte says how deep it enters: as a stranger's raw bytes,
after a valid handshake, or as the content of a well-formed frame. Without that, hardly any input would get past a signature or TLS.

A crash is too weak a sign of harm, since a node catches most exceptions. So a logged error counts too, and so does a warning with a stack trace, a stranger who is let
in, or a failed health check. A node must refuse bad input on purpose.

## What it found

| Input | Harm | Cure |
| --- | --- | --- |
| A peer's kill without a reason | A missing field reads as null, and the process was left neither dead nor alive | Control frames refuse a null reason |
| Any other message for the service that starts processes | It was cast without a check | It is ignored |
| A hello whose task fails after its connection has closed | A stranger could fill the log with stack traces | Nothing is logged for a closed connection |
| A chat client that closes within a fragmented message | The same | It counts as a broken connection |

`FuzzTest` replays these inputs. At first it also passed with the cures taken out: our tests switch logging off, so it heard nothing.

## Runs on the mended code
Each port was fuzzed twice for 20 minutes, the second time from the first run's corpus, on 4 cores that were shared with other work. No input did harm.

| Port | Inputs | Edges reached | Lines reached in Troupe's packages behind that port | By the seeds alone |
| --- | --- | --- | --- | --- |
| Cluster | 5,514,202 | 2,277 | 2,341 of 3,505 | 2,005 |
| Admin | 4,672,142 | 2,085 | 537 of 752 | 501 |
| Chat | 182,792 | 6,518 | 817 of 1,270 | 715 |

Edges include those of the libraries that parse HTTP, tokens and JSON.

**Jazzer's own report of lines was wrong** (0.30.0). It gave 0 of 150 lines for `Session`, through which every health check passes. We nearly published it.
We do not know the cause. The lines above come from replaying each corpus under JaCoCo, and the command now prints only the fuzzer's count of edges.

## What it does not cover
- Most lines that were not reached are for sending, for links and monitors that the node itself has made, or need a second node.
- Messages of membership, state and names are decoded but not obeyed. Nodes trust each other, so a peer that tells well-formed lies can break those protocols.
- The chat is slow to fuzz, since each input needs a connection, and most a session and writes to disk.
