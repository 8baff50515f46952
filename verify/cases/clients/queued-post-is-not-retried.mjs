// A post waits 25 s for the client's own frame limit, behind large posts to other rooms. The link fails for a moment after its first try. The control's does not wait.
import {cluster, client, tapped, link, history, sleep, until, range, now, log, verdict, CONTROL} from "../rig/chat.mjs";
await cluster(3, ["--keep-posts", "0"]);
const l = link(9), tries = [];
class Tap extends WebSocket {
  send(text) {
    if (text.includes("I owe") && tries.push(now()) === 1) { l.drop(); l.heal(); }
    super.send(text);
  }
}
const ada = client("ada", 9, {patienceMs: 300_000, WebSocket: Tap}), others = range(CONTROL ? 0 : 95).map(i => "o" + i);
for (const room of ["r", ...others]) await ada.join(room);
others.forEach(room => ada.post(room, "語".repeat(4000)).catch(e => log(room, e.message)));
await sleep(50);
const began = now(), outcome = await ada.post("r", "I owe you 10").then(() => "accepted", e => e.message), ended = now();
await sleep(3000);
log({began, tries, ended, kept: (await history("r")).length});
verdict(outcome !== "accepted", `${ended - tries[0]} ms after its first try, and ${ended - began} ms into a patience of 300,000: ${outcome}`);
