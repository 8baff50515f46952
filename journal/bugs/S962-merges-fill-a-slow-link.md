# S962. On slow links, requests fail while an added node merges

**Found by** a model's rerun of the case of [S960](S960-an-added-node-never-catches-up-on-slow-links.md), after its fix.

**How it showed.** All links shared 50 Mbit/s. In the first 7 s after a fourth node was added, a post was `Unconfirmed` and a page of history failed. Nothing failed later. The cores were 13% idle then.

**Cause.** Not traced on real nodes. By reading, 128 merges copy pages of heads at once, with no common bound in bytes, and reads wait behind them in the bulk lane. A page's size is not known before it comes.

**Fix.** The merges' pages take turns in a `Transfers` of their own, whose window shrinks while they are late. A page counts as much as recent ones brought, and as half a full page at least. Without that floor, the empty pages of a second source opened the window too far, and one read of 120 still failed. The real case was not run again.

**Test.** `SlowLinkStoriesTest#historyCanBeReadWhileAnAddedNodeMergesLargeHeads` failed before. With 256 shards and heads of 60 KB on a link of 600 KB/s, 57 of 120 reads failed. None did with small heads, or with 8 shards and so at most 8 merges at once. It does not show the unconfirmed post.
