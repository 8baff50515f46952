// A user in 520 rooms asks for its conversations on eight connections. In the control it asks for history.
import {CONTROL, client, cluster, each, now, post, range, setUp, sleep, verdict} from "../rig/chat.mjs";
import {add, live, member} from "../rig/webhook.mjs";

setUp.javaOptions += " -XX:ActiveProcessorCount=2";
await cluster(3);
await each(10, async k => { for (const j of range(52)) await add(`e${k}.${j}`, "eve"), j < 10 && await post(`e${k}.${j}`, "x"); });
for (const k of range(20)) await add("b" + k, "bob"), await post("b" + k, "x");
const eves = await each(8, () => live(client("eve", 1), 520)), bob = await member("bob", 1, 20);
eves.flatMap(c => [c, c]).forEach(async c => { for (;;) await (CONTROL ? c.history("e0.0") : c.conversations({limit: 100})).catch(() => {}); });
let answered = 0, refused = 0;
for (const end = now() + 25000; now() < end; await sleep(200)) (await bob.ask({type: "conversations"})).reason === "overloaded" ? refused++ : answered++;
verdict(refused > answered / 4, `${refused} of bob's lists were refused as overloaded, and ${answered} answered`);
