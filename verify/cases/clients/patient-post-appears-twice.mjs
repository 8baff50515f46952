// A client's link fails just after its post was accepted, and returns after 100 s, within its patienceMs. The control's returns after 30 s.
import net from "node:net";
import {cluster, client, tapped, history, sleep, until, log, verdict, CONTROL} from "../rig/chat.mjs";
await cluster(3);
let link = "up";
const sockets = [];
net.createServer(down => {
  if (link === "down") return down.destroy();
  const up = net.connect(8081, "127.0.0.1");
  sockets.push(up, down);
  down.on("data", d => up.write(d)).on("error", () => {});
  up.on("data", d => link === "up" && down.write(d)).on("error", () => {});
}).listen(8089, "127.0.0.1");
const ada = client("ada", 9, {patienceMs: 300_000}), bob = tapped("bob", 2);
await bob.join("r"); await ada.join("r");
link = "deaf";
// Once its key has run out, the post may be given up, but only as one that may take effect.
const posted = ada.post("r", "I owe you 10").catch(error => { if (CONTROL || !error.mayTakeEffect) throw error; return error.message; });
if (!await until(() => bob.of("post").length)) throw Error("the first try was not published");
link = "down"; sockets.forEach(s => s.destroy());
await sleep(CONTROL ? 30_000 : 100_000);
link = "up";
log("post() gave", await posted); await sleep(1000);
log("bob's frames", bob.frames.filter(e => e.type === "post"), "bob.history()", (await bob.history("r")).posts.length);
const kept = await history("r");
verdict(kept.length !== 1, `one post() is in the room's history ${kept.length} times`);
