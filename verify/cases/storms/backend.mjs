// One writer a room adds offline members, posts, marks and lists, so each answer is known exactly. A webhook checks, archives and pushes.
import fs from "node:fs";
import http from "node:http";
import {nemesis} from "../rig/nemesis.mjs";
import {DIR, allowCuts, api, cluster, each, history, log, range, sleep, until, verdict} from "../rig/chat.mjs";
import {any, arg, troupe, violation, wrong} from "../rig/storm.mjs";
const N = +arg("nodes", 7), ROOMS = +arg("rooms", 60), faults = arg("faults", "half,kill,isolate,pair,half,term,pause,all,split").split(",");
const exported = new Map(), top = new Map(), missed = new Set(), owed = [], n = {posts: 0, marks: 0, lists: 0, refused: 0, exports: 0, misses: 0};
http.createServer(async (q, a) => { let body = ""; try { for await (const part of q) body += part; } catch { return; } const m = JSON.parse(body);
  if (m.type == "post") { await sleep(Math.random() < 0.01 ? 3500 : Math.random() * 30); return a.end(JSON.stringify(m.text.startsWith("bad") ? {allow: false, reason: "no"} : {allow: true})); }
  if (Math.random() < 0.02) { a.statusCode = 500; return a.end(); }
  for (const e of m.events ?? []) { n.exports++; if (e.type != "post") violation("gap in the export", e); else if (!exported.has(e.text)) { if (e.number <= (top.get(e.room) ?? 0)) violation("export out of order", e); top.set(e.room, e.number); exported.set(e.text, e); } else if (exported.get(e.text).position != e.position || exported.get(e.text).time != e.time) violation("export differs", e, exported.get(e.text)); }
  for (const e of m.missed ?? []) for (const p of e.posts) for (const u of e.users) { n.misses++; missed.add(p.text + " " + u); }
  a.end(); }).listen(9000, "127.0.0.1");
allowCuts(N); fs.writeFileSync(`${DIR}/tidewire.webhook-secret`, "a-webhook-secret-for-this-test-0123456789abcdef", {mode: 0o600});
const all = await cluster(N, ["--webhook", "http://127.0.0.1:9000/chat", "--webhook-types", "post,export,missed"]);
let running = true; const ok = r => r.status >= 200 && r.status < 300, t0 = Date.now(), written = range(ROOMS).map(() => []);
async function insist(m, p, b) { for (let k = 0; k < 600; k++) { const r = await api(any(all), m, p, b, 2500); if (ok(r) || r.status == 403) return r; if (r.status == 409 || r.status == 400) violation("refused", m, p, r); await sleep(150); } verdict(true, "stuck " + m + p); }
const load = each(ROOMS, async w => {
  const room = `r${w}`, members = [`reader${w}`], posts = written[w]; let read = 0;
  await insist("PUT", `/rooms/${room}/members/reader${w}`);
  for (let k = 0; running; k++, await sleep(Math.random() * 1200)) {
    if (Math.random() < 0.3) { await insist("PUT", `/rooms/${room}/members/m${w}.${k}`); members.push(`m${w}.${k}`); }
    if (Math.random() < 0.1) { n.refused++; if (ok(await insist("POST", `/rooms/${room}/posts`, {author: "ci", text: `bad ${w}.${k}`, key: `b${k}`}))) violation("a refused post is accepted", room, k); }
    const text = `${w}.${k}`, r = await insist("POST", `/rooms/${room}/posts`, {author: "ci", text, key: `k${k}`}); posts.push({text, position: r.position}); n.posts++; owed.push([text, [...members], (Date.now() - t0) / 1000]);
    if (Math.random() < 0.3) { const at = 1 + Math.floor(Math.random() * posts.length); await insist("PUT", `/rooms/${room}/reads/reader${w}`, {position: posts[at - 1].position}); read = Math.max(read, at); n.marks++; }
    const list = await api(any(all), "GET", `/users/reader${w}/conversations`, undefined, 1500);
    if (ok(list)) { n.lists++; const c = list.conversations[0]; if (c?.unread !== posts.length - read || c.last?.text !== text || c.read !== posts[read - 1]?.position) violation("list", room, {unread: posts.length - read, text, read: posts[read - 1]?.position}, list); }
  }
});
const round = await nemesis(all, faults, n); await sleep(5000); running = false; await load;
const lacking = () => owed.flatMap(([text, users, at]) => users.filter(u => !missed.has(text + " " + u)).map(u => [text, u, at]));
await until(async () => (await sleep(1000), owed.every(([text]) => exported.has(text)) && !lacking().length), 60000);
const unexported = owed.filter(([text]) => !exported.has(text)), untold = lacking();
for (const w of range(ROOMS)) { const got = await history(`r${w}`, any(all)); if (JSON.stringify(got.map(p => [p.text, p.position])) != JSON.stringify(written[w].map(p => [p.text, p.position]))) violation("history", w, got.map(p => p.text), written[w].map(p => p.text));
  got.forEach((p, k) => { if ((k && p.time < got[k - 1].time) || (exported.has(p.text) && exported.get(p.text).time != p.time)) violation("time", p); }); }
if (unexported.length) violation("not exported", unexported.length, unexported.slice(0, 5).map(x => x[0]), await troupe(1, "status"));
if (untold.length) violation("offline members that the backend was never told of", untold.length, untold.slice(0, 40));
verdict(wrong.length, `${wrong.length} violations in ${round} faults ${JSON.stringify(n)}`);
