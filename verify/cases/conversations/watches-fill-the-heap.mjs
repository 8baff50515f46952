// Clients sign in and watch their contacts, within the limits of docs/protocol.md. After a close they go to another node and watch again.
// The control watches a tenth as many.
import * as r from "../rig/light.mjs";
import {bystanders, report, troubleIn} from "../rig/bystanders.mjs";
const {knob, log, range, sleep} = r;
const USERS = knob("USERS", 2000), EACH = knob("EACH", 200) / (r.CONTROL ? 10 : 1), all = await r.cluster(3, {heap: knob("HEAP", 256)});
const by = await bystanders(all);
report(all, 10000, () => ({bystandersSilenceMs: by.silence()}));
const crowd = [];
for (const u of range(USERS)) {
  let tries = 0;
  crowd.push(r.client("u" + u, () => all[tries++ % 3], (m, me) => {
    if (m.type === "signed_in") range(EACH).forEach(k => me.c.send({type: "watch", user: `contact-${u}-${k}`}));
  }));
  await sleep(8);
}
await r.until(() => r.exits.length >= 2, knob("FOR", r.CONTROL ? 15 : 90) * 1000);
const failed = all.filter(i => /run out of memory|OutOfMemoryError/.test(r.logOf(i)));
failed.forEach(i => log(troubleIn(i)));
r.verdict(failed.length || r.exits.length || by.silence() > 5000, {outOfMemory: failed, exits: r.exits, bystandersSilenceMs: by.silence()});
