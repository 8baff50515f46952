// A laptop sees a stay without posts, and goes away. The user makes 205 other leaves (the control 150), joins that room again, and a post is made.
// The link to the room's node is cut, and the user is removed. Later it is added again, and the laptop comes back.
import {cluster, client, must, post, sleep, until, log, each, allowCuts, cut, heal, verdict, CONTROL} from "../rig/chat.mjs";
allowCuts(5); await cluster(5, ["--keep-posts", process.env.KEEP_POSTS ?? "3600"]); await sleep(3000);
const go = async (c, what, room) => { while (!await c[what](room).then(() => true, () => sleep(200))); };
const cs = await each(10, async k => { const u = "u" + k, room = "r" + k, phone = client(u, 1), laptop = client(u, 2);
  await post(room, "zero", 5); await go(laptop, "join", room); await go(laptop, "leave", room); const resume = laptop.snapshot(); laptop.close();
  await each(5, async j => { for (let n = CONTROL ? 30 : 41; n > 0; n--) { await go(phone, "join", `x${k}-${j}`); await go(phone, "leave", `x${k}-${j}`); } });
  await go(phone, "join", room); await post(room, "one"); await until(() => phone.of("post").length); return {u, room, resume}; });
cut([1], [5]); await sleep(3500);
await Promise.all(cs.map(c => must(1, "DELETE", `/rooms/${c.room}/members/${c.u}`))); log("removed");
heal(); await sleep(12000);
const shapes = {}; let lost = 0;
await Promise.all(cs.map(async c => { await must(1, "PUT", `/rooms/${c.room}/members/${c.u}`); await post(c.room, "two");
  const laptop = client(c.u, 2, {resume: c.resume}); await sleep(10000);
  const s = laptop.events.filter(e => e.room === c.room).map(e => e.text ?? e.type + (e.lost ? "!" : "")).join(" "); shapes[s] = (shapes[s] ?? 0) + 1; if (/two/.test(s) && !/one|!/.test(s)) lost++; }));
log(shapes);
verdict(lost, `${lost} of ${cs.length} laptops missed a post with no gap`);
