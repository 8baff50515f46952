// Each user has one driver that joins and leaves, and checks every view of that, while disks are lost and nodes come and go.
import fs from "node:fs";
import {execFileSync} from "node:child_process";
import {cluster, client, raw, api, token, history, must, sleep, until, log, nodes, stop, start, ready, now, range, each, allowCuts, cut, heal, hooksJar, flag, lines, verdict, troupe, DIR, url} from "../rig/chat.mjs";
const size = +(process.env.NODES ?? 5), kinds = (process.env.KINDS ?? "wipe wipe2 back back2 grow shrink longcut split killall term").split(" "), keep = process.env.KEEP_POSTS ?? "3600", durable = keep !== "0";
if (durable) flag("export", 1);
allowCuts(9);
let all = await cluster(size, ["--hooks", hooksJar(), "--keep-posts", keep]), next = size + 1, on = true, seq = 0, changes = 0, checks = 0;
const pick = a => a[Math.floor(Math.random() * a.length)], bad = {}, note = (k, v) => { if ((bad[k] ??= []).push(v) < 4) log("!!", k, v); }, any = () => url(pick(all));
const accepted = [], rooms = range(6).map(i => "r" + i);
async function insist(...a) { for (;; await sleep(300)) { const r = await api(pick(all), ...a); if (r.status >= 200 && r.status < 300) return r; } }
async function mark(r) { const text = "p" + seq++, from = now(), a = {...await insist("POST", `/rooms/${r}/posts`, {author: "ci", text, key: text}), r, text, from}; a.to = now(); accepted.push(a); return a; }
const users = await each(20, async k => { const name = "u" + k, u = {name, phone: client(name, any), laptop: client(name, any), in: new Map(), never: new Set()}; await insist("PUT", `/rooms/empty${k}/members/${name}`); rooms.forEach(r => u.laptop.listen(r)); return u; });
const watchers = range(4).map(i => client("w" + i, any)); watchers.forEach(w => users.forEach(u => w.watch(u.name)));
await sleep(3000);
const jobs = users.map(async (u, k) => { while (on) {
  const r = pick(rooms), join = !u.in.has(r), how = pick(["api", "ws"]), from = now(), ev = u.laptop.events, n = ev.length, what = () => ({u: u.name, r, join, how, from, at: now()});
  if (how === "api") await insist(join ? "PUT" : "DELETE", `/rooms/${r}/members/${u.name}`);
  else while (!await u.phone[join ? "join" : "leave"](r).then(() => true, () => false));
  join ? u.in.set(r, from) : u.in.delete(r); changes++;
  const look = async () => {
    const i = pick(all), c = await raw(i, {token: token(u.name)}).catch(() => {}), s = c?.of("signed_in")[0];
    if (s) { checks++; const got = s.rooms.filter(x => x[0] === "r").sort().join(), want = [...u.in.keys()].sort().join();
      if (got !== want || !s.rooms.includes("empty" + k)) note("sign-in rooms", {...what(), i, got, want});
      const h = await c.ask({type: "history", room: r});
      if (h?.type === "history" && !join) note("stranger history", what());
      if (h?.reason === "not_in_room" && join) note("member refused", what());
      for (const p of h?.posts ?? []) if (accepted.some(a => a.text === p.text && a.position === p.position && a.to < from)) note("history before join", {...what(), p});
    } c?.ws.close();
    const l = await api(pick(all), "GET", `/rooms/${r}/members`);
    if (l.complete && (l.users.includes(u.name) !== join || l.total !== l.users.length)) note("list", {...what(), l});
  };
  await look();
  if (join) { const a = await mark(r);
    const h = await api(pick(all), "GET", `/rooms/${r}/posts?limit=200`); if (durable && h.posts && !h.posts.some(p => p.text === a.text)) note("history lacks", {a, n: h.posts.length});
    if (!await until(() => ev.slice(n).some(e => e.room === r && (e.text === a.text || e.lost)), 120000)) note("never delivered", {...what(), a, ev: ev.slice(-4)});
  } else { if (!await until(() => ev.slice(n).some(e => e.room === r && e.type === "left"), 120000)) note("never left", {...what(), ev: ev.slice(-4)}); u.never.add((await mark(r)).text); }
  await sleep(k % 2 ? Math.random() * 14000 : Math.random() * 1500); await look();
} });
const well = async () => { let s; if (!await until(async () => { revive(); await sleep(1500); s = await troupe("status", "-c", `c/n${pick(all)}/troupe.properties`); return s.code === 0 && !/on its way/.test(s.out); }, 130000)) { note("not well", s.out); return false; } return true; };
const revive = () => all.forEach(i => { if (nodes[i].exitCode !== null) { log("exited", i, nodes[i].exitCode); start(i); } });
const data = i => `${DIR}/c/n${i}/data`, wipe = i => fs.rmSync(data(i), {recursive: true});
for (const end = now() + 1000 * (process.env.SECONDS_OF_FAULTS ?? 200); now() < end && await well();) {
  const a = pick(all), b = pick(all.filter(i => i !== a)), rest = all.filter(i => i !== a && i !== b), kind = pick(kinds), some = kind.endsWith("2") ? [a, b] : [a], down = (l, s) => Promise.all(l.map(i => stop(i, s)));
  log(kind, a, b, {changes, checks});
  if (/wipe/.test(kind)) { await down(some); some.forEach(wipe); some.forEach(start); }
  if (/back/.test(kind)) { for (const i of some) { nodes[i].kill("SIGSTOP"); await sleep(50); execFileSync("cp", ["-a", data(i), data(i) + ".old"]); nodes[i].kill("SIGCONT"); } await sleep(15000); await down(some); some.forEach(i => { wipe(i); fs.renameSync(data(i) + ".old", data(i)); start(i); }); }
  if (kind === "grow" && next < 10 && all.length < size + 2) { const i = next++; await troupe("add", "c", `n${i}=127.0.0.1:${7400 + i}`); fs.appendFileSync(`${DIR}/c/n${i}/troupe.properties`, "\n" + (process.env.SETTINGS ?? "").replaceAll(" ", "\n")); start(i); await ready(i); all = [...all, i]; }
  if (kind === "shrink" && all.length > size) { const i = pick(all.filter(i => i > 3)), d = await troupe("drain", "n" + i, "-c", "c/n1/troupe.properties"); log(d); if (!d.code) all = all.filter(x => x !== i); }
  if (kind === "longcut" || kind === "split" || kind === "bridge") { cut(...{split: [[a, b], rest], longcut: [[a], [b, ...rest]], bridge: [[a], rest]}[kind]); await sleep(pick([6000, 22000])); heal(); }
  if (kind === "halves") { cut([a, b, rest[0]], rest.slice(1)); await sleep(12000); heal(); const s = [...all].sort(() => Math.random() - .5); cut(s.slice(0, 3), s.slice(3)); await sleep(12000); heal(); }
  if (kind === "killall" || kind === "termall") { await down(all, kind === "killall" ? "SIGKILL" : "SIGTERM"); all.forEach(start); }
  if (kind === "term") { await stop(a, "SIGTERM"); start(a); }
  await sleep(5000);
}
on = false; await well(); if (!await Promise.race([Promise.all(jobs), sleep(130000)])) note("drivers stuck", 1); await sleep(8000);
const ids = range(10), archive = () => new Set(ids.flatMap(i => lines("archive" + i))), unexported = () => { const has = archive(); return accepted.filter(a => !has.has(`${a.r} ${a.position} ${a.text}`)); };
if (durable && !await until(async () => (await sleep(1000), !unexported().length), 60000)) unexported().forEach(a => note("not exported", a));
for (const w of watchers) for (const u of users) { const p = w.of("presence").findLast(p => p.user === u.name); if (p?.sessions !== 2) note("presence", [p ?? u.name, w.of("signed_in").at(-1), [u.phone, u.laptop].map(c => c.of("signed_in").at(-1))]); }
for (const r of rooms) {
  const kept = await history(r), l = await must(1, "GET", `/rooms/${r}/members`), want = users.filter(u => u.in.has(r));
  if (durable) for (const a of accepted.filter(a => a.r === r)) { const m = kept.filter(p => p.text === a.text); if (m.length !== 1 || m[0].position !== a.position) note("lost or repeated", {a, m}); }
  if (!l.complete || l.users.sort().join() !== want.map(u => u.name).sort().join()) note("last list", {r, l, want: want.map(u => u.name)});
  await insist("POST", `/rooms/${r}/signals`, {author: "ci", data: 1}); await sleep(1000);
  for (const u of users) if (u.laptop.of("signal").filter(s => s.room === r).length !== +u.in.has(r)) note("signal", [u.name, r, u.in.has(r)]);
}
for (const u of users) for (const c of [u.laptop, u.phone]) { const last = {}; for (const e of c.events) {
  if (e.lost && durable && (c === u.laptop || e.reason !== "invalid_position")) note("lost gap", [u.name, e]); if (c === u.laptop && u.never.has(e.text)) note("post to a stranger", [u.name, e]);
  if (e.type === "post") { if (e.number <= last[e.room]) note("order", [u.name, e]); last[e.room] = e.number; } } }
fs.writeFileSync(`${DIR}/record.log`, JSON.stringify({bad, accepted, users: users.map(u => [u.name, u.laptop.events])}));
verdict(Object.keys(bad).length, `${changes} changes, ${checks} sign-ins, ${accepted.length} posts; broken: ${Object.entries(bad).map(([k, v]) => k + " " + v.length).join(", ") || "none"}`);
