# L16. The audit misjudges three cases

**Found by** tracing failed runs at `54a85b3e`.

| It | Now | Test |
| --- | --- | --- |
| demanded order across a client's connections | Each post has the number of its connection | `OrderAcrossConnectionsTest` |
| counted a late signal also as a loss, if the user left before the replay | It does not, where it reports that very signal as late | `LateSignalVerdictsTest` |
| kept a part of the ledger in one array, which a busy room outgrew at 2 GB | A part is a list of chunks | none; a made-up ledger of 2.24 GB for one room was audited once |

**Review.** A separate model review found that the first fix went too far. It had marked a post that outlived its connection as delayed, which also hid a swap within that connection,
and started the post's 5 s later. The review accepted its replacement, and the other two.
