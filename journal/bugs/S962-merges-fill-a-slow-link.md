# S962. On slow links, requests fail while an added node merges

**Found by** a model's rerun of the case of [S960](S960-an-added-node-never-catches-up-on-slow-links.md), after its fix.

**How it showed.** All links shared 50 Mbit/s. In the first 7 s after a fourth node was added, a post was `Unconfirmed` and a page of history failed. Nothing failed later. The cores were 13% idle then.

**Cause.** Not traced on real nodes. By reading, 128 merges copy pages of heads at once, with no common bound in bytes, and reads wait behind them in the bulk lane. A page's size is not known before it comes.

**Fix.** **Open.** None was tried. Merges could take turns in `Transfers`, if a request said how many bytes it wants.

**Test.** None is marked. Two simulated stories, which read history on a node that joined over a slow link, did not show it, so the cause may be another.
