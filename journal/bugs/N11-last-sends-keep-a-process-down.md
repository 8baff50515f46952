# N11. A last send to an unreachable name keeps a kept process down, and its own mail is dropped

**Found by** the search for bugs at `fd9fed19`, in names and kept processes.

**How it showed.** In a partition, a call that came during a passivation failed with `NO_CONNECTION`, with caller, process and group all on the larger side.

**Cause.** A successor waits for its predecessor's last sends, for up to 10 s. Only a move or a stop cut that short, so after a passivation or a crash the waiting messages expired first.

**Fix.** A `Vigil` looks after the senders whenever a process ends. It drops the last sends once senders have waited 7 s, as a move does.

**Test.** `RestartBehindLastSendsTest#norIfItIsNot`.

**What failed on the way.** The delay itself is only partly cured. The process is still down for 7 to 8 s if somebody waits for it, and for up to 10 s if nobody does. A shorter wait would drop last sends whose receiver is only moving or being revived.

**Cost.** Last sends that would have found their holder between the seventh and the tenth second are now dropped, if others are waiting.

**Review.** `RestartBehindLastSendsTest#norDoesItKeepTheCallerWaiting` shows what is left, and is expected to fail. By reading, a cure must let the successor start at once, and queue its sends behind its predecessor's. That has not been tried.
