// All the time, new users sign in and join at once, and laptops come back to stays that they have missed, while PLAN's faults go on.
import fs from "node:fs";
import {DIR, zones, cluster, tapped, api, sleep, until, log, nodes, stop, start, ready, now, allowCuts, cut, heal, verdict, troupe, url, pick} from "../rig/chat.mjs";
const env = process.env; allowCuts(9);
let all = await (env.ZONES ? zones() : cluster(+(env.NODES ?? 5))), up = [...all], on = true, k = 0, phase = "calm"; await sleep(10000);
const stats = {}, any = () => url(pick(up)), jobs = [], seen = {}; let bad = 0;
const count = (p, what, ...rest) => { const s = stats[p] ??= {}; s[what] = (s[what] ?? 0) + 1; if (/^[A-Z]/.test(what)) bad++; if (rest.length && (seen[p + what] = (seen[p + what] ?? 0) + 1) < 3) log("!!", p, what, ...rest); };
const show = c => c.frames.map(e => `${e.text ?? e.type}${e.lost ? "!" : ""}${e.rejoined ? "/re" : ""}${e.node ? ":" + e.node : ""}${e.reason ? ":" + e.reason : ""}@${e.at}`).join(" ");
const go = async (c, what, room, p) => { while (!await c[what](room).then(() => true, e => (count(phase, what + " " + e.reason, show(c)), sleep(200)))); };
const say = async (room, text) => { while ((await api(pick(up), "POST", `/rooms/${room}/posts`, {author: "ci", text, key: text}, 6000)).status !== 200) await sleep(300); };
async function user(u) {
  const p = phase, room = "r" + u, laptop = tapped(u, any); await until(() => laptop.of("signed_in").length);
  const knows = Math.random() < (env.KNOWS ?? .5), phone = tapped(u, any); await until(() => phone.of("signed_in").length);
  let resume; const away = () => { resume = laptop.snapshot(); laptop.close(); }; if (!knows) away();
  const t = now(); await go(phone, "join", room, p); count(p, "users");
  if (now() - t > 2800) count(p, "slow join", t, show(phone));
  if (knows) { await until(() => laptop.of("live").length, 30000); away(); }
  await say(room, "one"); await go(phone, "leave", room, p); await sleep(pick([0, 1000, 4000, 9000]));
  const again = Math.random() < .6; if (again) { await go(phone, "join", room, p); await say(room, "two"); }
  const q = phase, back = tapped(u, any, {resume}), got = x => back.of("post").some(e => e.text === x), lost = c => c.frames.some(e => e.lost);
  const ended = await until(() => again ? got("two") : back.of("left").length, 45000), took = now() - back.of("signed_in")[0]?.at;
  if (!ended) count(q, "NO END", u, knows, again, show(back)); else if (!got("one") && !lost(back)) count(q, "MISSED", u, knows, again, show(back));
  else if (took > 5000) count(q, "late", knows, again, show(back));
  if (lost(back)) count(q, "Gap on return", knows, again, show(back)); if (lost(phone)) count(p, "Gap on join", show(phone));
  back.close(); phone.close();
}
(async () => { while (on) { jobs.push(user("u" + k++)); await sleep(+(env.EVERY ?? 200)); } })();
const off = (i, sig) => { up = up.filter(x => x !== i); return stop(i, sig); }, back = async i => { start(i); await ready(i); up.push(i); };
await sleep(5000);
for (const step of (env.PLAN ?? "term:1 term:2 term:3 term:4 term:5").split(" ")) {
  const [kind, arg] = step.split(":"), some = arg?.split(",").map(Number); phase = `${Math.round(now() / 1000)} ${step}`; log(step);
  if (kind === "term") { await off(+arg, "SIGTERM"); await back(+arg); }
  if (kind === "kill") await Promise.all(some.map(i => off(i)));
  if (kind === "start") await Promise.all(some.map(back));
  if (kind === "wait") await sleep(arg * 1000);
  if (kind === "cut") { up = up.filter(i => !some.includes(i)); cut(some, all.filter(i => !some.includes(i))); }
  if (kind === "heal") { heal(); up = [...all]; }
  if (kind === "pause") { nodes[some[0]].kill("SIGSTOP"); await sleep(some[1]); nodes[some[0]].kill("SIGCONT"); }
  if (kind === "status") log((await troupe("status", "-c", `c/n${up[0]}/troupe.properties`)).out);
  if (kind === "down" || kind === "drain") { up = up.filter(i => i !== +arg); log(await troupe(kind, "n" + arg, ...kind === "down" ? ["--yes"] : [], "-c", `c/n${up[0]}/troupe.properties`)); }
  if (kind === "add") { for (const i of some) await troupe("add", "c", `n${i}=127.0.0.1:${7400 + i}`); await Promise.all(some.map(back)); all.push(...some); }
  if (kind === "wipe") { await off(+arg); fs.rmSync(`${DIR}/c/n${arg}/data`, {recursive: true}); await back(+arg); }
}
phase = "after"; await sleep(8000); on = false; await Promise.race([Promise.all(jobs), sleep(50000)]);
for (const p in stats) log(p, stats[p]);
verdict(bad, `${k} users, ${bad} with a gap or a missed post`);
