// Laptops stay connected to n4 while their users make stays around a fault. FAULTS=pause:7000,cut:7000,cut2:7000,kill:3000,other:4000  KEEP=0
import fs from "node:fs";
import {cluster, client, api, sleep, until, log, now, each, nodes, stop, start, ready, allowCuts, cut, heal, verdict, DIR} from "../rig/chat.mjs";
const E = process.env, N = +(E.N ?? 80), rnd = k => Math.floor(Math.random() * k), pick = a => a[rnd(a.length)], count = {};
allowCuts(5); const all = await cluster(5, E.KEEP ? ["--keep-posts", E.KEEP] : []); let round = 0;
for (const fault of (E.FAULTS ?? "pause:7000,pause:2000,cut:7000,cut2:8000,pause:3300,other:4000,kill:3000,link:7000").split(",")) {
  const f = fault.split(":")[0], ms = +fault.split(":")[1], shapes = {}, shown = {}; round++;
  const go = async (c, w, room) => { while (!await c[w](room).then(() => true, () => sleep(200))); };
  const cs = await each(N, async k => { const u = `u${round}-${k}`, room = "r" + u, phone = client(u, 1), laptop = client(u, 4); await go(laptop, "join", "hall");
    const pre = rnd(3); if (pre) await go(phone, "join", room); if (pre > 1) await go(phone, "leave", room); return {u, room, phone, laptop, pre, did: [], owed: [], barred: []}; });
  await sleep(1000); const t = now(), at = x => sleep(t + x - now());
  const faulting = (async () => {
    if (f === "pause" || f === "other") { const n = nodes[f === "pause" ? 4 : 5]; n.kill("SIGSTOP"); await sleep(ms); n.kill("SIGCONT"); }
    else if (f === "kill" || f === "term") { await stop(5, f === "kill" ? "SIGKILL" : "SIGTERM"); await sleep(ms); start(5); await ready(5); }
    else if (f === "stagger" || f === "shift" || f === "healkill") { cut([4, 5], [1, 2, 3]); await sleep(ms); if (f === "healkill") await stop(3); heal();
      if (f === "stagger") cut([4, 5], [3]); if (f === "shift") cut([1, 4, 5], [2, 3]); await sleep(8000); heal(); if (f === "healkill") { start(3); await ready(3); } }
    else if (f !== "none") { cut(...{cut: [[4], [1, 2, 3, 5]], cut2: [[4, 5], [1, 2, 3]], link: [[4], [1, 2]]}[f]); await sleep(ms); heal(); } })();
  await Promise.all(cs.map(async c => { const {u, room, phone, laptop} = c; let isIn = c.pre === 1, n = 0;
    const say = async () => { const text = "p" + n++; while ((await api(2, "POST", `/rooms/${room}/posts`, {author: "ci", text, key: text})).status !== 200) await sleep(200); (isIn ? c.owed : c.barred).push(text); c.did.push(`${text}@${now() - t}`); };
    const flip = async by => { const b = now() - t; if (by === "api") while ((await api(2, isIn ? "DELETE" : "PUT", `/rooms/${room}/members/${u}`)).status !== 204) await sleep(200); else await go(c[by], isIn ? "leave" : "join", room);
      c.removed ||= by === "api" && isIn; isIn = !isIn; c.did.push(`${isIn ? "J" : "L"}:${by}@${b}-${now() - t}`); await say(); };
    await at(pick([0, rnd(ms), Math.max(0, ms - 2000), ms - 100, ms + rnd(1500)])); await say();
    for (let k = 1 + rnd(3); k > 0 || isIn; k--) await flip(rnd(5) ? "phone" : "api");
    await at(ms + pick([-200, rnd(300), rnd(1500), rnd(4000)])); const last = pick(["laptop", "laptop", "phone", "api", null, null]); if (last) await flip(last); c.isIn = isIn; }));
  await faulting;
  const evs = c => c.laptop.events.filter(e => e.room === c.room), missed = c => { const ev = evs(c), no = s => +s.slice(1); return c.owed.some(p => { if (ev.some(e => e.text === p)) return false;
    const a = ev.findLastIndex(e => e.text && no(e.text) < no(p)), b = ev.findIndex(e => e.text && no(e.text) > no(p)); return !ev.slice(a + 1, b < 0 ? undefined : b).some(e => e.lost); }); };
  const wrongEnd = c => { const e = evs(c).findLast(e => e.type !== "post"); return c.isIn ? e?.type !== "live" : e && (e.type !== "left" || e.rejoined); };
  await sleep(2000); await until(() => !cs.some(c => missed(c) || wrongEnd(c)), 27000);
  for (const c of cs) { const texts = evs(c).map(e => e.text).filter(Boolean);
    const rule = missed(c) ? "MISSED" : texts.some(p => c.barred.includes(p)) ? "LEAK" : !E.KEEP && new Set(texts).size < texts.length ? "REPEAT" : wrongEnd(c) ? "END" : !E.KEEP && !c.removed && evs(c).some(e => e.lost) ? "needless" : "ok";
    count[rule] = (count[rule] ?? 0) + 1; shapes[rule] = (shapes[rule] ?? 0) + 1;
    if (rule !== "ok" && shapes[rule] <= 3) log(rule, c.u, "pre", c.pre, c.did.join(" "), "\n    ", c.laptop.events.filter(e => e.room !== "hall").map(e => `${e.text ?? e.type}${e.lost ? "!" + e.reason : ""}${e.rejoined ? "/re" : ""}@${e.at - t}`).join(" "));
    c.phone.close(); c.laptop.close(); }
  log(fault, shapes); }
for (const i of all) fs.readFileSync(`${DIR}/n${i}.log`, "utf8").split("\n").filter(l => /Exception|crash|at dev.troupe.tidewire/.test(l)).slice(0, 6).forEach(l => log("n" + i, l.slice(0, 250)));
verdict(Object.keys(count).some(k => /^[A-Z]/.test(k)), JSON.stringify(count));
