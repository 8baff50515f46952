// A laptop reads ten stays to their end. Its user then joins and leaves 1,000 quiet rooms, and it signs in again. The control has 300 quiet rooms.
import {cluster, client, post, sleep, until, log, each, verdict, CONTROL} from "../rig/chat.mjs";
await cluster(3);
const go = async (c, what, room) => { while (!await c[what](room).then(() => true, () => sleep(200))); };
const laptop = client("ada", 1), told = (type, room) => until(() => laptop.events.some(e => e.type === type && e.room === room));
await go(laptop, "join", "hall"); const early = laptop.snapshot();
await each(10, async k => { await go(laptop, "join", "r" + k); await post("r" + k, "one"); await go(laptop, "leave", "r" + k); });
await each(20, async k => { const phone = client("ada", 2);
  for (let i = 0; i < (CONTROL ? 15 : 50); i++) { const room = `q${k}-${i}`; await go(phone, "join", room); await told("live", room); await go(phone, "leave", room); } phone.close(); });
await sleep(3000); log("the laptop had", laptop.of("post").length, "posts and", laptop.of("gap").filter(e => e.lost).length, "lost gaps");
const back = client("ada", 3, {resume: laptop.snapshot()}), away = client("ada", 3, {resume: early}); await sleep(8000);
const gaps = c => c.of("gap").filter(e => e.lost).length; log("a client that missed the ten stays gets", gaps(away), "lost gaps");
verdict(gaps(back) || gaps(away) < 10, `the laptop, which had every post, got ${gaps(back)} lost gaps`);
