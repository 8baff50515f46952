// D2031. One room gets POSTS keyed posts that bring a position. Then new posts with a key and no position are made, as in the manual's `curl`.
// So are retries of the first ones. The control has four times the heap.
import * as r from "../rig/light.mjs";
import {troubleIn} from "../rig/bystanders.mjs";
const {knob, log, now, range, sleep} = r;
const POSTS = knob("POSTS", 420000), all = await r.cluster(3, {heap: knob("HEAP", 128) * (r.CONTROL ? 4 : 1), args: ["--frames-per-second", "20000"]});
const bot = r.client("bot", () => 1);
await bot.insist({type: "join", room: "builds"});
let made = 0;
const ticker = setInterval(() => log(made, "posts", r.tally()), 20000);
await r.pool(range(POSTS), 400, async k => {
  const request = {type: "post", room: "builds", text: "ok", key: "k" + k, after: bot.rooms.get("builds").position};
  if (!r.exits.length && (await bot.insist(request, 200000)).number) made++;
});
clearInterval(ticker);
log("the room has", made, "posts");
const answers = [];
for (let k = 0; k < knob("TRIES", 20); k++, await sleep(1000)) {
  const began = now(), byApi = await r.api(2, "POST", "/rooms/builds/posts", {author: "ci", text: "Build passed", key: "build-" + k});
  const bySocket = await bot.ask({type: "post", room: "builds", text: "new", key: "new-" + k});
  answers.push({api: byApi.status, socket: bySocket.reason ?? bySocket.type});
  if (k % 4 === 0) log(byApi, bySocket, now() - began);
}
let twice = 0;
for (let k = 0; k < POSTS; k += 997) twice += (await bot.insist({type: "post", room: "builds", text: "ok", key: "k" + k})).repeat ? 0 : 1;
const withPosition = await bot.insist({type: "post", room: "builds", text: "new", key: "last", after: bot.rooms.get("builds").position});
all.forEach(i => log(troubleIn(i, /ERROR|OutOfMemory|keys of topic/)));
if (r.exits.length) r.cannot("a node has exited");
const refused = answers.slice(-5).every(it => it.api !== 200 && it.socket !== "accepted");
r.verdict(refused || twice, {retriesNotRecognised: twice, last: answers.at(-1), withAPosition: withPosition.type});
