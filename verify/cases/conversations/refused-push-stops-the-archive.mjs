// The backend answers 500 to every push for one user, whose link has broken while its room is busy. The archive must still get
// the posts of other rooms. In the control that user has closed its connection, and the backend refuses the same.
import {CONTROL, client, cluster, link, log, must, post, range, sleep, troupe, until, verdict} from "../rig/chat.mjs";
import {add, backend, live, webhook} from "../rig/webhook.mjs";

const archived = new Set();
backend(({missed = [], events = []}) => {
  if (missed.some(it => it.users.includes("bad"))) return {status: 500};
  events.forEach(it => archived.add(it.text));
});
await cluster(3, webhook("export,missed"));
await add("busy", "bad");
const its = link(9), bad = await live(client("bad", 9));
await sleep(3000);
CONTROL ? bad.close() : its.state = "stalled";
await sleep(500);
await Promise.all(range(10).map(async () => { for (const _ of range(150)) await must(1, "POST", "/rooms/busy/posts", {author: "ci", text: "x".repeat(4000)}); }));
its.drop();
bad.close();
await sleep(8000);
for (const n of range(3)) for (const k of range(12)) { await post(`other${k}`, `${k}-${n}`); await sleep(100); }
const lacking = () => range(12).filter(k => !archived.has(`${k}-2`));
await until(() => !lacking().length, 1000 * (process.env.WAIT ?? 30));
log((await troupe("status", "-c", "c/n1/troupe.properties")).out);
verdict(lacking().length > 0, `The archive lacks the last post of ${lacking().length} of 12 rooms, for which the backend has refused nothing.`);
