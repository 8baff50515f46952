// A backend imports keyed posts into one room, until the room refuses them, and then stops. Other rooms of that node must go on.
// The control imports a third as many.
import * as r from "../rig/light.mjs";
import {bystanders, report} from "../rig/bystanders.mjs";
const {knob, log, now, range, sleep} = r;
const all = await r.cluster(3, {heap: knob("HEAP", 256), args: ["--frames-per-second", "40000"]});
const bot = r.client("bot", () => 1);
await bot.insist({type: "join", room: "import"});
let made = 0, lastAt = now();
await r.pool(range(r.CONTROL ? 150000 : 1000000), 400, async k => {
  if (now() - lastAt < 3000 && (await bot.insist({type: "post", room: "import", text: "old", key: "k" + k, after: bot.rooms.get("import").position}, 3000)).number) { made++; lastAt = now(); }
});
log("the import has stopped after", made, "posts");
const by = await bystanders([1], 100);
report(all, 10000);
await sleep(knob("FOR", 40) * 1000);
r.verdict(by.failed > 100, `${by.failed} posts in twelve other rooms, of 100 a second, were refused after the import had stopped`);
