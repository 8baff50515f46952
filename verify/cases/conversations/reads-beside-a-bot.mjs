// A bot has a private room with each of 10,000 users, and has marked them all as read.
// Then 3,000 of those users on n1 open their rooms at once, as after a broadcast, and each asks for its room's `reads`.
// After a close they go to the next node and ask again. In the control the bot has marked only a hundred rooms.
import * as r from "../rig/light.mjs";
import {bystanders, report, troubleIn} from "../rig/bystanders.mjs";
const {knob, log, now, range, pick, sleep} = r;
const ROOMS = knob("ROOMS", 10000), USERS = knob("USERS", 3000), all = await r.cluster(3, {heap: knob("HEAP", 1024), args: ["--frames-per-second", "500"]}), any = () => pick(all);
const name = i => "a-room-with-a-name-like-a-uuid-" + String(i).padStart(5, "0");
await r.pool(range(ROOMS), 200, i => r.must(any, "PUT", `/rooms/${name(i)}/members/bot`));
await r.pool(range(USERS), 200, i => r.must(any, "PUT", `/rooms/${name(i)}/members/u${i}`));
const bots = range(10).map(() => r.client("bot", () => 2));
if (!await r.until(() => bots.every(me => me.live === ROOMS), 60000)) r.cannot("the bot is not live");
await r.pool(range(r.CONTROL ? 100 : ROOMS), 5000, i => bots[i % 10].insist({type: "read", room: name(i), position: bots[i % 10].rooms.get(name(i)).position}));
bots.forEach(me => me.end());
log("the bot has marked its rooms", r.tally());
const users = [];
await r.pool(range(USERS), 200, async u => { let tries = 0; const me = users[u] = r.client("u" + u, () => all[tries++ % 3]); await r.until(() => me.live, 30000, 20); });
const by = await bystanders(all);
report(all);
await sleep(3000);
let answered = 0;
const began = now(), failed = () => all.filter(i => /run out of memory|OutOfMemoryError/.test(r.logOf(i)));
users.forEach(async (me, u) => {
  for (let a; (a = await me.ask({type: "reads", room: name(u)})).type !== "reads";) await sleep(a.retry_after_ms ?? 1000 + Math.random() * 2000);
  answered++;
});
await r.until(() => answered === USERS || r.exits.length >= 2, knob("FOR", 60) * 1000);
all.forEach(i => log(troubleIn(i, /OutOfMemory|run out of memory|has ended/)));
r.verdict(failed().length || r.exits.length,
  {answered, afterMs: now() - began, outOfMemory: failed(), exits: r.exits, signalsToBystanders: by.signals, theirFailedPosts: by.failed, theirSlowest: by.slowest});
