// Users come and go while disks are lost. Nodes 1 and 2 are spared, and have clients that watch each other. PLAN names the faults.
import fs from "node:fs";
import {cluster, tapped, raw, token, api, history, sleep, until, log, nodes, stop, start, ready, now, range, each, allowCuts, cut, heal, verdict, troupe, DIR, url, pick} from "../rig/chat.mjs";
const env = process.env, keep = env.KEEP_POSTS ?? "3600", durable = keep !== "0", plan = (env.PLAN ?? "wipe wipe2 wipe+kill wipe+pause").split(" ");
allowCuts(9);
let all = await cluster(+(env.NODES ?? 5), ["--keep-posts", keep]), next = all.length + 1, on = true, seq = 0;
const bad = {}, note = (k, v) => { if ((bad[k] ??= []).push(v) < 3) log("!!", k, v); }, counts = {}, count = k => counts[k] = (counts[k] ?? 0) + 1;
const any = () => url(pick(all)), rooms = range(+(env.ROOMS ?? 30)).map(i => "r" + i), sent = [], lists = [], probes = [];
const insist = async f => { while (!await f().then(() => true, e => (count("change " + (e.reason ?? e.status)), sleep(300)))); };
const byApi = (verb, r, u) => api(pick(all), verb, `/rooms/${r}/members/${u}`).then(a => { if (a.status !== 204) throw a; });
const join = async (u, r, how) => { const s = {r, asked: now()}; u.stays.push(s); await insist(how); s.from = now(); };
const make = (name, urls) => ({name, stays: [], c: tapped(name, urls)}), some = k => range(3).map(i => rooms[(k + 7 * i) % rooms.length]);
const steady = await each(40, async k => { const u = make("s" + k, 1 + k % 2); for (const r of some(k)) await join(u, r, () => u.c.join(r)); return u; });
const idle = await each(100, async k => { const u = {name: "i" + k, stays: []}; for (const r of some(k)) await join(u, r, () => byApi("PUT", r, u.name)); return u; });
const movers = await each(+(env.MOVERS ?? 40), async k => { const u = {...make("m" + k, any), phone: tapped("m" + k, any), rooms: some(k)}; await until(() => u.c.of("signed_in").length); return u; });
const users = [...steady, ...movers], everybody = [...users, ...idle];
steady.slice(0, 4).forEach(w => users.forEach(u => w.c.watch(u.name))); await sleep(5000); const settled = now();
const loop = async (ms, f) => { while (on) { await f(); await sleep(Math.random() * ms); } };
const jobs = rooms.map((r, k) => loop(1500, async () => { const p = {r, text: "p" + seq++, from: now()}; sent.push(p);
  await steady[k].c.post(r, p.text).then(a => Object.assign(p, a), e => { p.none = !e.mayTakeEffect; count("post " + e.reason); if (e.reason === "not_in_room") note("member refused", p); }); p.to = now(); }));
for (const u of movers) jobs.push(loop(5000, async () => { const r = pick(u.rooms), s = u.stays.find(s => s.r === r && !s.to);
  if (s) { s.to = now(); await insist((s.byApi = Math.random() < (env.REMOVALS ?? .3)) ? () => byApi("DELETE", r, u.name) : () => u.phone.leave(r)); s.out = now(); } else await join(u, r, Math.random() < .3 ? () => byApi("PUT", r, u.name) : () => u.phone.join(r)); count("changes");
}), loop(20000, async () => { await sleep(2000); const resume = u.c.snapshot(); u.c.close(); await sleep(pick([0, 500, 6000, 15000])); u.c = tapped(u.name, any, {resume}, u.c.frames); }));
for (const _ of range(4)) jobs.push(loop(300, async () => { const l = {r: pick(rooms), from: now(), node: pick(all)}; lists.push(Object.assign(l, await api(l.node, "GET", `/rooms/${l.r}/members`, undefined, 8000), {to: now()})); }),
  loop(300, async () => { const u = pick(idle), from = now(), c = tapped(u.name, any); await until(() => c.of("live").length >= 3, 8000); c.close(); probes.push({u: u.name, from, frames: c.frames});
    const first = c.of("signed_in")[0]; if (first) count("probes"); if (first && first.rooms.length !== 3) note("rooms omitted", [from, first]);
    if (c.of("left").length) note("false left", c.frames);
    for (const e of c.of("post")) if (sent[+e.text.slice(1)].to < from) { note("old post to a new client", [from, c.frames.slice(0, 5)]); break; } }));
const status = () => troupe("status", "-c", "c/n1/troupe.properties"), well = async () => { await until(async () => (await status()).code === 0 || void await sleep(1500), 90000) || log("NOT WELL", (await status()).out); };
const up = some => Promise.all(some.map(i => (start(i), ready(i)))), erase = i => fs.rmSync(`${DIR}/c/n${i}/data`, {recursive: true}), pause = async (i, ms) => { nodes[i].kill("SIGSTOP"); await sleep(ms); nodes[i].kill("SIGCONT"); };
for (const kind of plan) {
  await sleep(3000); if (/wipe|down/.test(kind)) await well();
  const [a, b, c] = all.slice(2).sort(() => Math.random() - .5), rest = (...x) => all.filter(i => !x.includes(i)); log(kind, a, b, c, counts);
  if (kind === "wipe") { await stop(a); erase(a); await up([a]); }
  if (kind === "wipe2") { await Promise.all([stop(a), stop(b)]); erase(a); erase(b); await up([a, b]); }
  if (kind === "wipe+kill") { await Promise.all([stop(a), stop(b)]); erase(a); start(a); await sleep(15000); start(b); await ready(a); await ready(b); }
  if (kind === "wipe+pause") { await stop(a); erase(a); await up([a]); await pause(b, 7000); }
  if (kind === "wipe2+cut") { await Promise.all([stop(a), stop(b)]); erase(a); erase(b); await up([a, b]); cut([c], rest(c)); await sleep(9000); heal(); }
  if (kind === "down") { await stop(a); all = rest(a); await sleep(4000); log(await troupe("down", "n" + a, "--yes", "-c", "c/n1/troupe.properties")); }
  if (kind === "grow") { const i = next++; await troupe("add", "c", `n${i}=127.0.0.1:${7400 + i}`); await up([i]); all = [...all, i]; }
  if (kind === "drain") { const d = await troupe("drain", "n" + a, "-c", "c/n1/troupe.properties"); log(d); if (!d.code) all = rest(a); }
  if (kind === "term") { await stop(a, "SIGTERM"); await up([a]); }
  if (kind === "kill") { await stop(a); await sleep(pick([0, 8000])); await up([a]); }
  if (kind === "kill2") { await Promise.all([stop(a), stop(b)]); await sleep(8000); await up([a, b]); }
  if (kind === "pause") await pause(a, pick([2700, 7000]));
  if (kind === "cut") { cut([a], rest(a)); await sleep(9000); heal(); }
  if (kind === "cut2") { cut([a, b], rest(a, b)); await sleep(12000); heal(); }
  if (kind === "link") { cut([a], [b]); await sleep(12000); heal(); }
  const t = now(); await until(() => rooms.every(r => sent.some(p => p.r === r && p.from > t && p.position)), 100000) || note("no recovery", kind); log("recovered in", now() - t);
}
on = false; if (!await Promise.race([Promise.all(jobs), sleep(70000)])) note("drivers stuck", 1); await sleep(15000);
const number = e => +(e.position ?? e.rejoined).split("-")[1], epoch = e => (e.position ?? e.rejoined).split("-")[0], at = new Map();
for (const u of users) {
  const last = {}, got = new Map(), {frames} = u.c, {name} = u;
  frames.forEach((e, i) => {
    const l = last[e.room], around = () => frames.slice(0, i + 1).filter(f => f.room === e.room || !f.room && !f.id && !f.sessions).slice(-5);
    if (e.type === "gap" || e.type === "close") count(`${name[0]} ${e.type} ${e.reason ?? e.code} ${e.lost ?? ""}`);
    if (e.lost && (durable || !/wipe|kill|pause|cut|down|link/.test(plan)) && !u.stays.some(s => s.r === e.room && s.byApi)) note("lost gap", [name, around()]);
    if (e.type === "post") { const o = got.get(e.text); if (o) o.position === e.position || durable ? note("repeat", [name, o, around()]) : count("again in a new epoch"); got.set(e.text, e);
      if ((at.get(e.room + e.position) ?? e.text) !== e.text) note("two posts at a position", e); at.set(e.room + e.position, e.text); }
    if (l && /^(post|live)$/.test(e.type) && (epoch(l) !== epoch(e) || number(e) !== number(l) + (e.type === "post"))) note("hole", [name, around()]);
    if (e.type === "left") delete last[e.room];
    if (e.room && (e.position ?? e.rejoined)) last[e.room] = e;
    if (e.type === "presence" && e.user[0] === "s" && e.at > settled && e.sessions !== 1 && !steady[+e.user.slice(1)].c.of("reconnecting").length) note("presence flaps", [name, e]);
  });
  for (const p of sent) {
    const e = got.get(p.text), stays = u.stays.filter(s => s.r === p.r);
    if (e && p.none) note("refused but posted", p);
    if (e && p.position && !stays.some(s => s.asked < p.to && !(s.out < p.from))) note("to a stranger", [name, p, e, stays]);
    if (!e && p.position && stays.some(s => s.from < p.from && !(s.to < p.to))) { const inRoom = frames.filter(f => f.room === p.r && f.at > p.from), later = inRoom.findIndex(f => f.type === "post" && number(f) > p.number);
      if (!inRoom.slice(0, later < 0 ? undefined : later).some(g => g.lost)) note("never delivered", [name, p, stays, inRoom.slice(0, 4)]); }
  }
  for (const r of rooms) if (!!last[r] !== u.stays.some(s => s.r === r && !s.to)) note("last state", [name, r, u.stays.filter(s => s.r === r).slice(-2), frames.filter(f => f.room === r).slice(-3)]);
  for (const w of steady.slice(0, 4)) { const p = w.c.of("presence").findLast(p => p.user === name); if (p?.sessions !== (u.phone ? 2 : 1)) note("presence", p ?? name); }
}
for (const r of rooms) { const l = {r, from: now(), ...await api(1, "GET", `/rooms/${r}/members`), to: now()}; lists.push(l); if (!l.complete) note("incomplete at the end", r); }
for (const l of lists) { count(`list ${l.status} ${l.complete}`); if (l.complete) for (const u of everybody) { const stays = u.stays.filter(s => s.r === l.r), {users: names, ...short} = l;
  if (names.includes(u.name) ? !stays.some(s => s.asked <= l.to && !(s.out < l.from)) : stays.some(s => s.from < l.from && !(s.to <= l.to))) note("wrong complete list", [u.name, names.includes(u.name), short, stays]); } }
if (durable) for (const r of rooms) { const kept = await history(r); for (const p of sent.filter(p => p.r === r && p.position)) if (kept.filter(k => k.text === p.text).map(k => k.position).join() !== p.position) note("history", p); }
fs.writeFileSync(`${DIR}/record.log`, JSON.stringify({bad, sent, probes, users: users.map(u => [u.name, u.stays, u.c.frames])}));
log(counts);
verdict(Object.keys(bad).length, `${sent.filter(p => p.position).length} posts; broken: ${Object.entries(bad).map(([k, v]) => k + " " + v.length).join(", ") || "none"}`);
