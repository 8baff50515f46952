// While her laptop is away, ada stays in "r" for a post, leaves 210 other rooms (the control: 150), and joins "r" again. Nothing fails.
import {cluster, client, post, sleep, until, log, verdict, brief, range, CONTROL} from "../rig/chat.mjs";
await cluster(3);
const phone = client("ada", 1), before = client("ada", 2);
await phone.join("home"); await until(() => before.of("live").length);
const resume = before.snapshot(); before.close(); await sleep(100);
for (const room of ["r", "once"]) { await phone.join(room); await post(room, "owed"); await phone.leave(room); }
for (const _ of range(CONTROL ? 150 : 210)) { await phone.join("other"); await phone.leave("other"); }
await phone.join("r"); await post("r", "later"); await sleep(3000);
const laptop = client("ada", 2, {resume}); await sleep(12000);
log("the laptop got", brief(laptop));
const untold = ["r", "once"].filter(room => !laptop.events.some(e => e.room === room && (e.text === "owed" || e.lost)));
verdict(untold.length, `rooms with neither the owed post nor a lost gap: ${untold}`);
