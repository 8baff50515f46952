// Seven nodes. With no fault, users make a stay while their laptops are away. Ten seconds later n5 to n7 die, or are cut off (FAULT=cut).
// The users join again and the laptops come back. Then so do the nodes. In the control only two nodes go.
import {cluster, client, api, must, sleep, until, log, each, allowCuts, cut, heal, stop, start, ready, troupe, verdict, CONTROL} from "../rig/chat.mjs";
const env = process.env, gone = CONTROL ? [6, 7] : [5, 6, 7];
allowCuts(7); const all = await cluster(7); await sleep(5000);
const go = async (c, what, room) => { while (!await c[what](room).then(() => true, () => sleep(200))); };
const say = async (room, text) => { while ((await api(1, "POST", `/rooms/${room}/posts`, {author: "ci", text, key: text})).status !== 200) await sleep(500); };
const cs = await each(+(env.N ?? 400), async k => { await sleep(25 * k); const u = "u" + k, room = "r" + k, phone = client(u, 1), laptop = client(u, 2);
  await until(() => laptop.of("signed_in").length); const resume = laptop.snapshot(); laptop.close();
  await go(phone, "join", room); await say(room, "one"); await go(phone, "leave", room); return {u, room, phone, resume}; });
await sleep(10000); log("stays are done");
if (env.FAULT === "cut") cut(gone, all.filter(i => !gone.includes(i))); else await Promise.all(gone.map(i => stop(i)));
await sleep(+(env.WAIT ?? 10) * 1000); log((await troupe("status", "-c", "c/n1/troupe.properties")).out);
const back = Promise.all(cs.map(async (c, k) => { await sleep(15 * k); await go(c.phone, "join", c.room); await say(c.room, "two"); c.laptop = client(c.u, 2, {resume: c.resume}); }));
await sleep(20000); log(cs.filter(c => c.laptop).length, "laptops are back");
if (env.FAULT === "cut") heal(); else await Promise.all(gone.map(i => (start(i), ready(i))));
await Promise.race([back, sleep(20000)]); await sleep(20000);
const shapes = {}; let missed = 0;
for (const c of cs.filter(c => c.laptop)) { const s = c.laptop.events.filter(e => e.room).map(e => e.text ?? e.type + (e.lost ? "!" : e.rejoined ? "/rejoined" : "")).join(" "); shapes[s] = (shapes[s] ?? 0) + 1;
  if (/two/.test(s) && !/(one|!).*two/.test(s) && missed++ < 3) log(c.u, c.laptop.events.map(e => `${e.text ?? e.type}@${e.at}`).join(" ")); }
log(shapes);
verdict(missed, `${missed} of ${cs.length} laptops missed a post with no gap`);
