// Seven nodes. While n4 to n6 are cut off, users join a room, a post is made, and they leave. Then those nodes are back and n1 to n3 are cut off instead.
// After the heal the users are added again. Laptops stay connected to n4, and tablets come back in the second cut. The control has 8 s without a cut between the two.
import {cluster, client, must, sleep, until, log, each, allowCuts, cut, heal, verdict, CONTROL} from "../rig/chat.mjs";
allowCuts(7); await cluster(7); await sleep(5000);
const go = async (c, what, room) => { while (!await c[what](room).then(() => true, () => sleep(200))); };
const say = (room, text) => must(7, "POST", `/rooms/${room}/posts`, {author: "ci", text, key: text});
const cs = await each(200, async k => { const u = "u" + k, phone = client(u, 7), laptop = client(u, 4), tablet = client(u, 5);
  await go(laptop, "join", "hall"); await until(() => tablet.of("live").length); const resume = tablet.snapshot(); tablet.close(); return {u, room: "r" + k, phone, laptop, resume}; });
cut([4, 5, 6], [1, 2, 3, 7]); await sleep(6000);
cs.forEach(async c => { await go(c.phone, "join", c.room); await say(c.room, "one"); await go(c.phone, "leave", c.room); c.hasLeft = true; });
await sleep(8000); if (!await until(() => cs.filter(c => c.hasLeft).length >= 60, 40000)) throw Error("too few stays");
const stayed = cs.filter(c => c.hasLeft); log(stayed.length, "stays are done");
heal(); if (CONTROL) await sleep(8000); cut([1, 2, 3], [4, 5, 6, 7]); await sleep(7000);
stayed.forEach(c => c.tablet = client(c.u, 5, {resume: c.resume})); await sleep(8000);
heal(); await sleep(12000);
await Promise.all(stayed.map(async c => { await must(7, "PUT", `/rooms/${c.room}/members/${c.u}`); await say(c.room, "two"); })); await sleep(8000);
const lost = {laptop: 0, tablet: 0};
for (const device in lost) { const shapes = {};
  for (const c of stayed) { const s = c[device].events.filter(e => e.room === c.room).map(e => e.text ?? e.type + (e.lost ? "!" : "")).join(" "); shapes[s] = (shapes[s] ?? 0) + 1; lost[device] += /two/.test(s) && !/one|!/.test(s); }
  log(device, shapes); }
verdict(lost.laptop + lost.tablet, `of ${stayed.length} each, ${lost.laptop} connected laptops and ${lost.tablet} returning tablets missed a post with no gap`);
