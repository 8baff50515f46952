// The backend answers 500 to every push for one user, whose link has broken. Other rooms' members, whose links have
// broken too, must still be told of. In the control the backend takes all.
import {CONTROL, client, cluster, each, link, log, post, range, sleep, troupe, until, verdict} from "../rig/chat.mjs";
import {add, backend, live, need, webhook} from "../rig/webhook.mjs";

const taken = new Set();
backend(({missed = []}) => {
  if (!CONTROL && missed.some(it => it.users.includes("bad"))) return {status: 500};
  missed.forEach(it => it.posts.forEach(post => taken.add(post.text)));
});
await cluster(3, webhook("missed"));
for (const k of range(12)) { await add(`bad${k}`, "bad"); await add(`good${k}`, "ada"); }
const theirs = link(9), [, ada] = await Promise.all(["bad", "ada"].map(user => live(client(user, 9), 12)));
await sleep(3000);
theirs.state = "stalled";
for (const k of range(36)) { await post(`bad${k % 12}`, `bad${k}`); await sleep(50); }
await sleep(1000);
for (const k of range(12)) { await post(`good${k}`, `good${k}`); await sleep(50); }
const lacking = () => range(12).filter(k => !taken.has(`good${k}`));
await until(() => !lacking().length, 1000 * (process.env.WAIT ?? 30));
need(!ada.of("post").length, "she got a post");
if (lacking().length) log((await troupe("status", "-c", "c/n1/troupe.properties")).out);
verdict(lacking().length > 0, `The backend was never told that ada has missed ${lacking().length} of 12 posts, in rooms for which it has refused nothing.`);
