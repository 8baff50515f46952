# Checking the runtime against OTP

The tests of OTP's behaviour were written from the public API and the statements in `docs/otp.md`, without the runtime's
code. All passed at the first run, and so did the stress tests of races. They found nothing. **Reading** the runtime
then raised eight suspicions, and a test confirmed each before its fix (`CornersTest`):

- A killed handler that ran on could unregister the name of its successor.
- `become` and then `postpone` retried the message only if the process had happened to use an idle timeout or the like.
- An exception whose `getMessage` throws left its process neither running nor dead.
- A start that timed out just as it succeeded threw, and also left a `Down`.
- Closing a node ended children first, so their supervisors "gave up". The first test of this passed; it failed only
  with 200,000 processes between the children and their supervisors.
- Dead processes kept their parents, so a chain of hand-overs never freed any.
- A script never dropped the signals of cancelled monitors.
- A timer without delay waited for the virtual clock.

**Stranded spinners.** The test of many spinners failed once on 2 cores, on a machine with a load of 84, which made
noise the easy explanation. A loop reproduced it in 5 of 47 rounds: tasks queued for good beside idle carrier threads.
The JVM's pool wakes one carrier for each task handed to it, and we nudged it only when it was full. Nudging it whenever
tasks wait without progress gave 0 of 100.

**Quiet.** `Testbed.settle` trusts the scheduler's count of busy workers. That was raised just after a worker was set
going, so it could be too low for a moment. It is now raised before. This was reasoned, and never seen to fail.

**Can the race tests fail?** The runtime was broken on purpose. Two of the breaks got through at first: burying a killed
process in the middle of a send, and unlinking only one end. The first window was nanoseconds wide, so the test now
kills in the middle of a long fan-out. The second shows only when the stale end links again, which the test had tried
from the other end alone.

**Virtual time is slow for many distinct deadlines.** `advance` settles after each one, so 250,000 jittered backoffs took
about 23 s. The test at that size uses no jitter, and takes under 4 s.
