# W1855. A stranger stays for 85 minutes by trickling

**Found by** reading. It was never released.

**Cause.** Each 4 KiB gave a socket 10 more seconds to sign in, up to 2 MiB.

**Fix.** It gets five minutes in all. They carry 2 MiB at 64 kbit/s, and 220 KB at 6 kbit/s.

**Test.** `SlowLinkTest#aStrangerCannotStayByTrickling`.
