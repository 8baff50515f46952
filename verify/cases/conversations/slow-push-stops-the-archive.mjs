// The backend never answers a push that names one user, whose link has broken. The archive must still get the posts of other rooms.
// In the control the backend answers those pushes with 500 at once.
import {CONTROL, client, cluster, link, log, now, post, range, sleep, troupe, until, verdict} from "../rig/chat.mjs";
import {add, backend, live, webhook} from "../rig/webhook.mjs";

const archived = new Map(), sent = new Map();
backend(({missed = [], events = []}) => {
  if (missed.some(it => it.users.includes("bad"))) return CONTROL ? {status: 500} : new Promise(() => {});
  events.forEach(it => archived.has(it.text) || archived.set(it.text, now()));
});
await cluster(3, webhook("export,missed"));
for (const k of range(8)) await add(`bad${k}`, "bad");
const its = link(9);
await live(client("bad", 9), 8);
await sleep(2000);
its.state = "stalled";
for (const k of range(8)) { await post(`bad${k}`, `bad${k}`); await sleep(100); }
await sleep(6000);
for (const n of range(100)) { await post(`other${n % 12}`, `p${n}`); sent.set(`p${n}`, now()); await sleep(1000); if (n % 10 == 0) log(n, archived.size); }
const waits = [...sent].map(([text, at]) => (archived.get(text) ?? now()) - at);
log((await troupe("status", "-c", "c/n1/troupe.properties")).out);
verdict(Math.max(...waits) > 60000, `The archive lacks ${[...sent.keys()].filter(it => !archived.has(it)).length} of 100 posts of other rooms. The longest wait is ${Math.max(...waits)} ms.`);
