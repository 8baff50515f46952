// n1 carries 800 posts of 2 kB a second with ease. They rise to 5,000 for 15 s, and then fall back. Its readers must catch up.
// The control has no surge.
import * as r from "../rig/light.mjs";
import {audience} from "../rig/audience.mjs";
const CALM = r.knob("CALM", 800), it = await audience({readers: 5000, rooms: 500, each: 10, bytes: 2200});
it.posting.rate = CALM;
await it.watch(5);
if (!it.isUpToDate()) r.cannot("n1 does not carry the calm load on this machine");
if (!r.CONTROL) it.posting.rate = r.knob("RATE", 5000);
await it.watch(15);
it.posting.rate = CALM;
r.log("the surge is over");
const calmAt = r.now(), isBack = () => it.figures().live === it.timed.length && it.isUpToDate();
while (!isBack() && r.now() - calmAt < r.knob("FOR", 45) * 1000) await it.watch(5);
r.verdict(!isBack() || it.figures().late > 0 || Object.keys(r.wrong).length, `${it.figures().late} clients were told late. ${r.now() - calmAt} ms after the surge, ${it.figures().live} of ${it.timed.length} timed clients are live, and the median one is ${it.figures().behindMs} ms behind ${JSON.stringify(r.wrong)}`);
