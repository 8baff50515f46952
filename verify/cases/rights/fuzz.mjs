// Users join and leave fast, while their other devices close and resume. Every device's record is checked exactly.
// NODES, KEEP_POSTS, KINDS (kill term pause cut bridge), SECS
import fs from "node:fs";
import {cluster, client, api, sleep, until, log, nodes, stop, start, ready, now, range, each, allowCuts, cut, heal, verdict, DIR, url} from "../rig/chat.mjs";
const size = +(process.env.NODES ?? 3), kinds = (process.env.KINDS ?? "").split(" ").filter(Boolean), keep = process.env.KEEP_POSTS ?? "3600";
allowCuts(size);
const all = await cluster(size, ["--keep-posts", keep], "repair-after-s=300"), rnd = n => Math.random() * n, pick = a => a[Math.floor(rnd(a.length))], any = () => url(pick(all));
const bad = {}, note = (k, v) => { if ((bad[k] ??= []).push(v) < 3) log("!!", k, v); }, rooms = range(4).map(i => "r" + i), posts = [];
let on = true, seq = 0, changes = 0, resumes = 0;
async function insist(...a) { for (;; await sleep(200)) { const r = await api(pick(all), ...a); if (r.status >= 200 && r.status < 300) return r; } }
async function mark(r) { const text = "p" + seq++, from = now(), a = await insist("POST", `/rooms/${r}/posts`, {author: "ci", text, key: text}); posts.push({r, text, from, to: now(), number: a.number}); }
for (const r of rooms) await mark(r);
const open = (u, d, resume) => { d.c = client(u.name, any, {resume}); d.c.events = d.ev; d.ev.push({type: "open", at: now()}); };
const users = await each(12, async k => { const u = {name: "u" + k, api: k % 3 === 0, stays: Object.fromEntries(rooms.map(r => [r, []])), devs: range(4).map(() => ({ev: []}))};
  u.devs.forEach(d => open(u, d)); await until(() => u.devs.every(d => d.c.snapshot()), 60000); return u; });
const jobs = rooms.map(async (r, i) => { while (on) { await mark(r); await sleep(rnd([10, 60, 400, 3000][i])); } });
for (const u of users) {
  jobs.push((async () => { for (let n = 0, r = "r0"; on && n < 380; n++) { if (rnd(1) < .4) r = pick(rooms);
    const l = u.stays[r], join = !l.length || l.at(-1).l0; join ? l.push({j0: now()}) : l.at(-1).l0 = now();
    if (u.api && rnd(1) < .6) await insist(join ? "PUT" : "DELETE", `/rooms/${r}/members/${u.name}`);
    else while (!await u.devs[0].c[join ? "join" : "leave"](r).then(() => true, () => false));
    l.at(-1)[join ? "j1" : "l1"] = now(); changes++; await sleep(rnd(pick([1, 200, 1500]))); } })());
  for (const i of [2, 3]) jobs.push((async () => { const d = u.devs[i]; while (on) { await sleep(rnd(pick([100, 500, 3000])));
    const s = d.c.snapshot(); d.c.close(); await sleep(rnd(i === 2 ? 200 : 7000)); open(u, d, s); resumes++; } })());
}
for (const end = now() + 1000 * (process.env.SECS ?? 50); now() < end; await sleep(5000)) {
  const a = pick(all), rest = all.filter(i => i !== a), kind = pick(kinds); if (kind) log(kind, a, {changes});
  if (kind === "kill" || kind === "term") { await stop(a, kind === "kill" ? "SIGKILL" : "SIGTERM"); await sleep(rnd(4000)); start(a); await ready(a); }
  if (kind === "pause") { nodes[a].kill("SIGSTOP"); await sleep(pick([1500, 2800, 6000])); nodes[a].kill("SIGCONT"); }
  if (kind === "cut" || kind === "bridge") { cut([a], kind === "cut" ? rest : rest.slice(2)); await sleep(pick([2500, 9000])); heal(); }
}
on = false; if (!await Promise.race([Promise.all(jobs), sleep(60000)])) note("stuck", 1);
await sleep(4000); for (const r of rooms) await mark(r); await sleep(10000);
const off = p => +p.split("-")[1], show = e => `${e.at}:${e.type}${e.lost ? "!" + e.reason : ""}${e.rejoined ? "+re" : ""}${(e.position ?? e.rejoined) ? "@" + off(e.position ?? e.rejoined) % 1e5 : ""}`;
let gaps = 0, got = 0;
for (const u of users) u.devs.forEach((d, i) => { for (const r of rooms) {
  const ev = d.ev.filter(e => e.room === r || !e.room), st = u.stays[r], mine = posts.filter(p => p.r === r), byText = new Map(mine.map(p => [p.text, p])), has = new Set();
  const ctx = (k, more) => ({u: u.name, i, r, ...more, ev: ev.slice(Math.max(0, k - 9), k + 4).map(show).join(" "), st: st.filter(s => s.j0 <= (ev[k] ?? {at: 1e9}).at).slice(-3)});
  let last = 0, at, listed = false, k0;
  ev.forEach((e, k) => {
    if (e.type === "post") { got++; const p = byText.get(e.text); has.add(e.text);
      if (e.number <= last) note("order", ctx(k)); else if (at && e.number !== at + 1) note("hole", ctx(k)); last = e.number;
      if (p && !st.some(s => p.to >= s.j0 && p.from <= (s.l1 ?? 1e9))) note("stranger", ctx(k, {p})); }
    if (e.type === "live" && at && off(e.position) !== at) note("live jumps", ctx(k));
    if (e.lost) { gaps++; if (keep !== "0" && !u.api) note("needless gap " + e.reason, ctx(k)); }
    if (e.type === "left") at = e.rejoined && off(e.rejoined); else if (e.position) at = off(e.position);
    if (e.type === "signed_in" && e.rooms.includes(r) || e.position || e.rejoined) listed = true; else if (e.type === "left") listed = false;
  });
  if (listed !== (st.length > 0 && !st.at(-1).l0)) note("last state", ctx(ev.length, {listed}));
  for (const s of st) { const miss = mine.filter(p => p.from > s.j1 && p.to < (s.l0 ?? 1e9) && !has.has(p.text)); if (!miss.length) continue;
    let k = ev.findIndex(e => e.type === "post" && e.number > miss[0].number); if (k < 0) k = ev.length;
    const b = ev.findLastIndex(e => e.type === "post" && e.number < miss[0].number);
    if (!ev.slice(b + 1, k).some(e => e.lost) && !(u.api && i > 1)) note("missed " + (i > 1 ? "away" : "online") + (u.api ? " api" : ""), ctx(b + 8, {s, n: miss.length, first: miss[0].number % 1e5})); }
} });
fs.writeFileSync(`${DIR}/record.log`, JSON.stringify({bad, posts, users: users.map(u => [u.name, u.stays, u.devs.map(d => d.ev)])}));
verdict(Object.keys(bad).length, `${changes} changes, ${resumes} resumes, ${posts.length} posts, ${got} deliveries, ${gaps} gaps; broken: ${Object.entries(bad).map(([k, v]) => k + " " + v.length).join(", ") || "none"}`);
