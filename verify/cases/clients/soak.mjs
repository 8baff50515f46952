// JavaScript clients post, come and go and reload from snapshots, while hooks fail and nodes drain. Every frame is checked.
import fs from "node:fs";
import {cluster, tapped, api, history, sleep, until, log, nodes, stop, start, ready, now, range, each, allowCuts, cut, heal, hooksJar, flag, lines, verdict, troupe, DIR, url, pick} from "../rig/chat.mjs";
const size = +(process.env.NODES ?? 3), plan = (process.env.PLAN ?? "hook hookterm term boom term").split(" "), keep = process.env.KEEP_POSTS ?? "3600", durable = keep !== "0";
if (durable) flag("export", 1);
allowCuts(9);
let all = await cluster(size, ["--hooks", hooksJar(), "--keep-posts", keep]), next = size + 1, on = true, seq = 0;
const bad = {}, note = (k, v) => { if ((bad[k] ??= []).push(v) < 4) log("!!", k, v); }, any = () => url(pick(all)), rooms = range(6).map(i => "r" + i), sent = [], counts = {}, count = k => counts[k] = (counts[k] ?? 0) + 1;
const insist = async f => { while (!await f().then(() => true, e => (count("change " + e.reason), sleep(300)))); };
const steady = await each(9, async k => { const c = tapped("s" + k, any); for (const r of range(6).map(i => rooms[(i + k) % 6])) await insist(() => c.join(r)); return {c, stays: rooms.map(r => ({r, asked: 0, from: now()}))}; });
const movers = await each(8, async k => { const u = {c: tapped("m" + k, any), phone: tapped("m" + k, any), stays: []}; await until(() => u.c.of("signed_in").length); return u; }), users = [...steady, ...movers];
steady.slice(0, 3).forEach(w => users.forEach(u => w.c.watch(u.c.name)));
const jobs = steady.flatMap(({c}) => rooms.map(async r => { while (on) {
  const p = {r, text: "p" + seq++, from: now()}; sent.push(p);
  await c.post(r, p.text).then(a => Object.assign(p, a), e => { p.none = !e.mayTakeEffect; count("post " + e.reason); }); p.to = now(); await sleep(Math.random() * 2500);
} }));
for (const u of movers) jobs.push((async () => { while (on) {
  const r = pick(rooms), stay = u.stays.find(s => s.r === r && !s.to), asked = now(), byApi = Math.random() < .3;
  await insist(() => byApi && !stay ? api(pick(all), "PUT", `/rooms/${r}/members/${u.c.name}`).then(a => { if (a.status !== 204) throw a; }) : u.phone[stay ? "leave" : "join"](r));
  stay ? Object.assign(stay, {to: asked, out: now()}) : u.stays.push({r, asked, from: now()}); count("changes"); await sleep(Math.random() * 2000);
} })(), (async () => { while (on) {
  await sleep(Math.random() * 8000); const resume = u.c.snapshot(); u.c.close(); await sleep(pick([0, 500, 6000]));
  u.c = tapped(u.c.name, any, {resume}, u.c.frames);
} })());
const term = async i => { const t = now(); await stop(i, "SIGTERM"); log("exit", i, nodes[i].exitCode, now() - t); start(i); await ready(i); };
const well = () => until(async () => (await troupe("status", "-c", `c/n${pick(all)}/troupe.properties`)).code === 0, 60000);
let turn = 0;
for (const kind of plan) {
  await sleep(5000); const a = all[turn++ % all.length], rest = all.filter(i => i !== a); log(kind, a, sent.length, counts);
  if (kind.startsWith("hook")) { flag("notifier-down", 1); flag("archive-down", 1); await sleep(12000); }
  if (kind === "blips") for (const _ of range(8)) { flag("notifier-down", 1); await sleep(400); flag("notifier-down"); await sleep(2000); }
  if (kind.startsWith("boom")) await each(60, async k => { await sleep(k * 100); await api(pick(all), "POST", `/rooms/${rooms[k % 3]}/posts`, {author: "x", text: "boom"}); });
  if (kind.startsWith("slow")) { flag("may-post-millis", pick([1500, 6000])); await sleep(10000); }
  if (kind.endsWith("term")) await term(a);
  if (kind.endsWith("kill") || kind.endsWith("wipe")) { if (kind.endsWith("wipe")) await well(); await stop(a); if (kind.endsWith("wipe")) fs.rmSync(`${DIR}/c/n${a}/data`, {recursive: true}); start(a); await ready(a); }
  if (kind.endsWith("termall")) await Promise.all(all.map(i => stop(i, "SIGTERM"))), all.forEach(start), await Promise.all(all.map(ready));
  if (kind.endsWith("pause")) { nodes[a].kill("SIGSTOP"); await sleep(pick([2200, 2800, 5000])); nodes[a].kill("SIGCONT"); }
  if (kind.endsWith("cut")) { cut([a], pick([rest, rest.slice(1)])); await sleep(pick([2700, 9000])); heal(); }
  if (kind.endsWith("grow")) { const i = next++; await troupe("add", "c", `n${i}=127.0.0.1:${7400 + i}`); start(i); await ready(i); all = [...all, i]; }
  if (kind.endsWith("drain")) { const d = await troupe("drain", "n" + a, "-c", `c/n${rest[0]}/troupe.properties`); log(d); if (!d.code) all = rest; }
  flag("notifier-down"); flag("archive-down"); flag("may-post-millis");
  const t = now(); await until(() => rooms.every(r => sent.some(p => p.r === r && p.from > t && p.position)), 100000) || note("no recovery", kind); log("recovered in", now() - t);
}
on = false; if (!await Promise.race([Promise.all(jobs), sleep(60000)])) note("drivers stuck", 1); await sleep(12000);
const number = e => +(e.position ?? e.rejoined).split("-")[1], epoch = e => (e.position ?? e.rejoined).split("-")[0];
for (const u of users) {
  const last = {}, got = new Map(), {frames, name} = u.c;
  frames.forEach((e, i) => {
    const l = last[e.room], around = () => frames.slice(0, i + 1).filter(f => f.room === e.room || !f.room && !f.id).slice(-5);
    if (e.type === "gap" || e.type === "close") count(`${e.type} ${e.reason ?? e.code} ${e.lost ?? ""}`);
    if (e.lost) note("lost gap " + name[0], [name, around()]);
    if (e.type === "post") { if (got.has(e.text)) note("repeat", [name, got.get(e.text), e]); got.set(e.text, e); }
    if (l && /^(post|live)$/.test(e.type) && (epoch(l) !== epoch(e) || number(e) !== number(l) + (e.type === "post"))) note("hole", [name, around()]);
    if (e.type === "left") delete last[e.room];
    if (e.room && (e.position ?? e.rejoined)) last[e.room] = e;
  });
  for (const p of sent) {
    const e = got.get(p.text), stays = u.stays.filter(s => s.r === p.r);
    if (e && p.none) note("refused but posted", p);
    if (e && p.position && !stays.some(s => s.asked < p.to && !(s.out < p.from))) note("to a stranger", [name, p, stays]);
    if (!e && p.position && stays.some(s => s.from < p.from && !(s.to < p.to)) && !frames.some(g => g.lost && g.room === p.r && g.at > p.from)) note("never delivered", [name, p, stays]);
    if (e && p.position && name[0] === "s" && e.at > p.to + 5000 && !/gap|interrupted|close|signed_in/.test(frames.findLast(f => f.at <= p.to + 5000 && (f.room === p.r && /gap|live/.test(f.type) || /interrupted|close|signed_in/.test(f.type))).type)) note("late unsignalled", [name, p, e.at]);
  }
  for (const r of rooms) if (!!last[r] !== u.stays.some(s => s.r === r && !s.to)) note("last state", [name, r]);
  for (const w of steady.slice(0, 3)) { const p = w.c.of("presence").findLast(p => p.user === name); if (p?.sessions !== (u.phone ? 2 : 1)) note("presence", p ?? name); }
}
const of = file => range(10).flatMap(i => lines(file + i)), archive = new Set(of("archive")), told = of("published");
if (new Set(told).size !== told.length) note("onPublished twice", told.length - new Set(told).size);
if (durable) for (const r of rooms) { const kept = await history(r, all[0]); for (const p of sent.filter(p => p.r === r && p.position)) {
  if (+keep > 900 && kept.filter(k => k.text === p.text).map(k => k.position).join() !== p.position) note("history", p);
  if (!archive.has(`${r} ${p.position} ${p.text}`)) note("not exported", p);
} }
fs.writeFileSync(`${DIR}/record.log`, JSON.stringify({bad, sent, users: users.map(u => [u.c.name, u.stays, u.c.frames])}));
log(counts, "onPublished", told.length);
verdict(Object.keys(bad).length, `${sent.filter(p => p.position).length} posts; broken: ${Object.entries(bad).map(([k, v]) => k + " " + v.length).join(", ") || "none"}`);
