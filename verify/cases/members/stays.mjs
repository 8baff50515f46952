// Users join and leave quickly while their devices come and go with snapshots. FAULTS=pause,cut,kill,down  KEEP=0  REMOVE=1  SECS=60
import fs from "node:fs";
import {cluster, client, api, must, sleep, until, log, now, each, range, nodes, stop, start, ready, allowCuts, cut, heal, url, verdict, DIR} from "../rig/chat.mjs";
const E = process.env, faults = E.FAULTS?.split(",") ?? [], n = faults.length ? 5 : 3, U = 10, R = 4;
const rnd = k => Math.floor(Math.random() * k), pick = a => a[rnd(a.length)], any = () => 1 + rnd(n), off = p => Number(p.split("-")[1]);
if (faults.includes("cut")) allowCuts(n);
const all = await cluster(n, E.KEEP ? ["--keep-posts", E.KEEP] : []);
let on = true; const posts = range(R).map(() => []), changes = range(U).map(() => range(R).map(() => [])), devices = [];
await each(R, r => must(1, "POST", `/rooms/r${r}/posts`, {author: "ci", text: "warm"}));
const phones = range(U).map(u => client("u" + u, () => url(any())));
await each(U, u => phones[u].join("warm"));
for (const u of range(U)) for (const d of range(3)) devices.push({u, d, runs: [client("u" + u, () => url(any()))]});
await until(() => devices.every(d => d.runs[0].of("live").length));
const work = [
  ...range(R).map(async r => { for (let k = 0; on; k++, await sleep(rnd(r % 2 ? 150 : 1200))) {
    const sent = now(), a = await api(any(), "POST", `/rooms/r${r}/posts`, {author: "ci", text: "p" + k}, 1500);
    if (a.status === 200) posts[r].push({sent, acked: now(), number: a.number}); } }),
  ...range(U * R).map(async k => { const u = k % U, r = Math.floor(k / U), path = `/rooms/r${r}/members/u${u}`;
    for (let join = true; on; join = !join) {
      await sleep(rnd(pick([5, 300, 2000, 9000]))); const c = {join, sent: now(), api: !E.NOAPI && (join || E.REMOVE) && !rnd(3)};
      if (c.api) { while ((await api(any(), join ? "PUT" : "DELETE", path)).status !== 204) await sleep(200); }
      else while (!await phones[u][join ? "join" : "leave"]("r" + r).then(() => true, () => sleep(200)));
      changes[u][r].push({...c, done: now()}); } }),
  ...devices.map(async d => { while (on) {
    const c = d.runs.at(-1); await until(() => c.of("signed_in").length); await sleep(rnd(pick(d.d ? [10, 100, 3000] : [20000])));
    const resume = c.snapshot(); c.close(); await sleep(rnd(pick([100, 3000, 12000])));
    d.runs.push(client("u" + d.u, () => url(any()), {resume})); } }),
  (async () => { while (on && faults.length) { await sleep(3000 + rnd(5000)); const f = pick(faults), i = any(), ms = pick([800, 2000, 3500, 7000]); log(f, i, ms);
    if (f === "pause") { nodes[i].kill("SIGSTOP"); await sleep(ms); nodes[i].kill("SIGCONT"); }
    if (f === "cut") { const side = rnd(2) ? [i] : [i, i % n + 1]; cut(side, all.filter(x => !side.includes(x))); await sleep(ms * 2); heal(); }
    if (f === "kill") { await stop(i); await sleep(ms); start(i); await ready(i); }
    if (f === "down") { await stop(i); await sleep(15000); await stop(i % n + 1); return; } } })()];
await sleep(1000 * (E.SECS ?? 50)); on = false; await Promise.all(work); await sleep(faults.length ? 25000 : 6000);
const count = {}, short = e => `${(e.at / 1000).toFixed(2)}:${e.type}${e.lost ? "!" : ""}${e.reason ? "/" + e.reason : ""}${e.rejoined ? "/re" : ""}${(e.position ?? e.rejoined) ? "@" + off(e.position ?? e.rejoined) % 1e5 : ""}`;
const bump = k => count[k] = (count[k] ?? 0) + 1;
for (const d of devices) for (const r of range(R)) {
  const ev = d.runs.flatMap(c => c.events).filter(e => e.room === "r" + r || ["signed_in", "interrupted", "closed", "reconnecting"].includes(e.type)), ch = changes[d.u][r], told = new Set();
  const bad = (rule, at, text = "", t = ev[at]?.at) => { if (told.has(rule)) return; told.add(rule); if (bump(rule) <= 3) log(rule, `u${d.u}.${d.d} r${r}`, text, "\n   ", ev.slice(Math.max(0, at - 8), at + 6).map(short).join(" "), "\n   ",
    ch.filter(c => c.sent < t + 3000).slice(-7).map(c => `${c.join ? "J" : "L"}${c.api ? "a" : ""}:${c.sent}-${c.done}`).join(" ")); };
  let last = 0;
  ev.forEach((e, i) => { if (e.type === "post") { bump("posts"); if (e.number <= last) bad("REPEAT", i); last = e.number; } if (e.lost) { bump("gaps"); if (!E.REMOVE && !E.KEEP) bad("needless", i); } });
  for (const p of posts[r]) {
    const k = ch.findLastIndex(c => c.sent <= p.acked), sure = k < 0 || ch[k].done < p.sent, member = ch[k]?.join, at = ev.findIndex(e => e.type === "post" && e.number === p.number);
    if (sure && !member && at >= 0) bad("LEAK", at, p);
    if (sure && member && at < 0) {
      let b = ev.findIndex(e => ["post", "live"].includes(e.type) && off(e.position) >= p.number); if (b < 0) b = ev.length;
      const a = ev.slice(0, b).findLastIndex(e => ["post", "live"].includes(e.type));
      if (!ev.slice(a + 1, b).some(e => e.lost)) bad("MISSED", b, {...p, number: p.number % 1e5}, p.sent);
      else if (!E.REMOVE && !E.KEEP) bad("gapped", b, {...p, number: p.number % 1e5}, p.sent);
    }
    if (sure && member && at >= 0 && ev[at].at > p.acked + 5000) { const s = ev.slice(0, at).findLast(e => e.type !== "post" && e.at < p.acked + 5000); if (s?.type === "live" && s.at < p.acked) bad("late", at, p); }
  }
  const end = ev.findLast(e => e.type !== "post"), own = ev.findLast(e => e.room && (e.position || e.type === "left"));
  if (ch.at(-1)?.join ? end.type !== "live" : own && (own.type !== "left" || own.rejoined)) bad("END", ev.length - 1);
}
for (const i of all) fs.readFileSync(`${DIR}/n${i}.log`, "utf8").split("\n").filter(l => /Exception|crash|at dev.troupe.tidewire/.test(l)).slice(0, 6).forEach(l => log("n" + i, l.slice(0, 250)));
verdict(Object.keys(count).some(k => /^[A-Z]/.test(k)), JSON.stringify({...count, changes: changes.flat(2).length, runs: devices.flatMap(d => d.runs).length}));
