# T3. A busy connection starved a topic's fetches

**How it showed.** While 64 processes kept the connection full, a live subscriber heard nothing for over 10 s.

**Cause.** A fetch waited for a clear lane, and then looked again on a worker. By then the other senders had filled the lane.

**Fix.** Waiting pages stand in one line for each lane of a link (`Turns`). Each time that the lane has been clear the line gets a share, 1 MiB on the live lane and 256 KiB on the bulk lane, without a second look.

**Test.** `CongestedConnectionTest`.

**What failed on the way.** Nothing.

**Cost.** A lane can exceed its mark by a share and one page. Speed was not measured.
