// Rooms keep 64 KiB. One node of five is restarted while each gets a post, and later posts push that one out. The control restarts none.
import {CONTROL, cluster, each, log, must, range, ready, setUp, sleep, start, stop, troupe, verdict} from "../rig/chat.mjs";
setUp.zoneOf = i => "abc"[(i - 1) % 3];
await cluster(5, [], "shards=32");
const say = (k, text) => must(1, "POST", `/rooms/r${k}/posts`, {author: "ci", text});
await each(24, async k => { await must(1, "PUT", `/rooms/r${k}/retention`, {bytes: 65536}); await say(k, "first"); });
if (!CONTROL) await stop(3, "SIGTERM");
await each(24, k => say(k, "second"));
if (!CONTROL) { start(3); await ready(3); }
log((await troupe("status", "--wait", "40", "-c", "c/n1/troupe.properties")).out.trim().split("\n").at(-1));
await each(24, async k => { for (const n of range(40)) await say(k, `${n} ` + "x".repeat(2000)); });
async function pages(k) {
  const all = [];
  for (let page; !page || page.more; all.push(page)) page = await must(1, "GET", `/rooms/r${k}/posts?limit=200${page ? "&before=" + page.posts[0].position : ""}`);
  return all;
}
let wrong;
for (const seconds of [2, +(process.env.LATER ?? 5)]) {
  await sleep(1000 * seconds);
  const all = await each(24, pages);
  wrong = all.filter(it => it.some(page => page.lost));
  log(wrong.length, "of 24 rooms say lost; one has", (wrong[0] ?? all[0]).length, "pages, ending with", (wrong[0] ?? all[0]).slice(-3).map(it => `${it.posts[0]?.text.split(" ")[0]}..${it.posts.at(-1)?.text.split(" ")[0]} lost=${it.lost}`));
}
verdict(wrong.length > 0, `${wrong.length} histories say that posts were lost, though they have only expired`);
