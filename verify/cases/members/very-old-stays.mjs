// While a laptop is away, its user stays in 1,200 rooms that each get a post. The laptop then signs in three times. The control has 300 rooms.
import {cluster, client, post, sleep, log, each, verdict, CONTROL} from "../rig/chat.mjs";
await cluster(3);
const go = async (c, what, room) => { while (!await c[what](room).then(() => true, () => sleep(200))); };
const laptop = client("ada", 1), stays = CONTROL ? 300 : 1200;
await go(laptop, "join", "hall"); let resume = laptop.snapshot(); laptop.close();
await each(20, async k => { const phone = client("ada", 2);
  for (let i = 0; i < stays / 20; i++) { const room = `r${k}-${i}`; await go(phone, "join", room); await post(room, "one"); await go(phone, "leave", room); } phone.close(); });
const told = [];
for (let i = 0; i < 3; i++) { const back = client("ada", 3, {resume}); await sleep(8000); told.push(back.of("left").length); resume = back.snapshot(); back.close(); }
log("rooms told at each sign-in:", told);
verdict(told[0] < stays || told[1] + told[2], `of ${stays} stays, the laptop was told of ${told.join(", then ")}`);
