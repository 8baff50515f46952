// Seven nodes. A tablet has read all of a room and goes away, and its user leaves. While n4 to n6 are cut off, the user joins again, a post is made, and it leaves.
// Then n1 to n3 are cut off instead, the user joins a third time, and the tablet comes back. The control has 8 s without a cut between the two.
// A second tablet was told of the first leave before it went away, and so brings the room in `left` and not in `positions`.
import {cluster, client, must, sleep, until, log, each, allowCuts, cut, heal, verdict, CONTROL} from "../rig/chat.mjs";
allowCuts(7); await cluster(7); await sleep(5000);
const go = async (c, what, room) => { while (!await c[what](room).then(() => true, () => sleep(200))); };
const say = (room, text) => must(7, "POST", `/rooms/${room}/posts`, {author: "ci", text, key: text});
const cs = await each(200, async k => { await sleep(30 * k); const u = "u" + k, room = "r" + k, phone = client(u, 7), unaware = client(u, 5), aware = client(u, 5), resume = {};
  await go(unaware, "join", room); await until(() => aware.of("live").length); await say(room, "zero"); await until(() => unaware.of("post").length && aware.of("post").length);
  resume.unaware = unaware.snapshot(); unaware.close(); await go(phone, "leave", room); await until(() => aware.of("left").length); resume.aware = aware.snapshot(); aware.close();
  return {u, room, phone, resume}; });
await sleep(3000); cut([4, 5, 6], [1, 2, 3, 7]); await sleep(6000);
cs.forEach(async c => { await go(c.phone, "join", c.room); await say(c.room, "one"); await go(c.phone, "leave", c.room); c.hasLeft = true; });
await sleep(8000); if (!await until(() => cs.filter(c => c.hasLeft).length >= 60, 40000)) throw Error("too few stays");
const stayed = cs.filter(c => c.hasLeft), lost = {unaware: 0, aware: 0}; log(stayed.length, "stays are done");
heal(); if (CONTROL) await sleep(8000); cut([1, 2, 3], [4, 5, 6, 7]); await sleep(7000);
const back = Promise.all(stayed.map(async c => { await go(c.phone, "join", c.room); await say(c.room, "two");
  for (const device in lost) c[device] = client(c.u, 5, {resume: c.resume[device]}); }));
await sleep(12000); heal(); await back; await sleep(25000);
for (const device in lost) { const shapes = {};
  for (const c of stayed) { const s = c[device].events.filter(e => e.room === c.room).map(e => e.text ?? e.type + (e.lost ? "!" : e.rejoined ? "/rejoined" : "")).join(" "); shapes[s] = (shapes[s] ?? 0) + 1;
    if (/two/.test(s) && !/one|!/.test(s) && lost[device]++ < 2) log(c.u, c[device].events.map(e => `${e.text ?? e.type}@${e.at}`).join(" ")); }
  log(device, shapes); }
verdict(lost.unaware + lost.aware, `of ${stayed.length} each, ${lost.unaware} tablets with a position and ${lost.aware} that knew of the leave missed a post with no gap`);
