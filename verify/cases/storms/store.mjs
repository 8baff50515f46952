// Large posts on small heaps, so that sealing and the reuse of segments never rest, while nodes are killed and their journals harmed.
// Every accepted post, and every post that a reader was shown, must stand at the end: once, with its position and its time.
import fs from "node:fs";
import {execFileSync as sh} from "node:child_process";
import {DIR, ROOT, api, cluster, each, history, log, nodes, range, ready, sleep, start, stop, verdict} from "../rig/chat.mjs";
import {any, arg, pick, random, some, troupe, violation, well, wrong} from "../rig/storm.mjs";
const N = +arg("nodes", 3), OLD = arg("old"), ROOMS = 40, faults = arg("faults", "one,all,all,start,harm,harm-all,full").split(","), data = i => `${DIR}/c/n${i}/data`;
const all = await cluster(N, ["--keep-posts", "36000"], "", OLD ?? ROOT, all => { if (faults.includes("full")) { fs.mkdirSync(data(1), {recursive: true}); sh("mount", ["-t", "tmpfs", "-o", "size=3g", "none", data(1)]); } });
const known = range(ROOMS).map(() => new Map()), refused = new Set(), counts = {}; let running = true, accepted = 0;
const pad = () => Array.from({length: Math.random() < 0.2 ? 5 : 3900}, () => String.fromCharCode(0x4e00 + Math.random() * 20000)).join("");
function see(room, id, position, time) {
  const was = known[room].get(id) ?? {position};
  if (was.position !== position || (was.time && time && was.time !== time)) violation("changed", room, id, was, position, time);
  known[room].set(id, {position, time: was.time ?? time});
}
const load = Promise.all([each(16, async w => { for (let k = 0; running; k++) {
  const room = Math.floor(Math.random() ** 2 * ROOMS), id = `${w}.${k}`, body = {author: "ci", text: id + " " + pad(), key: id};
  while (running) { const r = await api(any(all), "POST", `/rooms/r${room}/posts`, body, 8000); counts[r.status] = (counts[r.status] ?? 0) + 1;
    if (r.position) { accepted++; see(room, id, r.position); break; } await sleep(300); }
} }), each(2, async () => { while (running) { const room = any(range(ROOMS)), r = await api(any(all), "GET", `/rooms/r${room}/posts?limit=5`, undefined, 8000);
  for (const p of r.posts ?? []) see(room, p.text.split(" ")[0], p.position, OLD ? undefined : p.time); await sleep(100); } })]);
const progress = async n => { const goal = accepted + n; for (let k = 0; accepted < goal; k++) { if (k > 1500) { violation("no progress", counts, await troupe(1, "status")); verdict(true, "stuck"); } await sleep(100); } };
const kill = list => Promise.all(list.map(i => stop(i))), up = async list => { list.forEach(i => start(i)); await Promise.all(list.map(ready)); };
const segments = i => fs.readdirSync(`${data(i)}/logs`).filter(f => f.startsWith("journal-")).map(f => `${data(i)}/logs/${f}`).sort((a, b) => fs.statSync(b).mtimeMs - fs.statSync(a).mtimeMs);
const copy = `${DIR}/copy`;
function harm(i, how) {
  const files = segments(i), f = how.endsWith("newest") ? files[0] : pick(files.slice(0, 4)), size = fs.statSync(f).size, at = Math.floor(random() * size), write = b => { const fd = fs.openSync(f, "r+"); fs.writeSync(fd, b, 0, b.length, at); fs.closeSync(fd); };
  if (how == "flip") write(Buffer.from("??")); if (how == "zero") write(Buffer.alloc(8192)); if (how == "cut") fs.truncateSync(f, at); if (how.startsWith("delete")) fs.rmSync(f);
  if (how == "twice") fs.copyFileSync(f, `${data(i)}/logs/journal-77`);
  if (how == "old-segments" || how == "old-segments-and-mark") { files.forEach(f => fs.rmSync(f)); sh("bash", ["-c", `cp ${copy}/logs/journal-* ${how.endsWith("mark") ? copy + "/logs/JOURNALED" : ""} ${data(i)}/logs/`]); }
  if (how == "old-table") sh("bash", ["-c", `cd ${data(i)}/logs; ls | grep -v '^journal-\\|JOURNALED' | xargs rm -rf; cd ${copy}/logs; cp -r $(ls | grep -v '^journal-\\|JOURNALED') ${data(i)}/logs/`]);
  if (how == "old-logs") sh("bash", ["-c", `rm -rf ${data(i)}/logs; cp -a ${copy}/logs ${data(i)}/`]);
  if (how == "no-journal") sh("bash", ["-c", `rm ${data(i)}/logs/journal-* ${data(i)}/logs/JOURNALED`]);
}
const HOWS = some("flip zero cut delete delete-newest twice old-segments old-segments-and-mark old-table old-logs no-journal".split(" "), 11);
async function killedStart(list) { // Killed once the store of the logs is being opened.
  await Promise.all(list.map(async i => { const f = `${data(i)}/logs/LOG`, stamp = () => fs.statSync(f, {throwIfNoEntry: false})?.ino, was = stamp(); start(i);
    for (let k = 0; k < 4000 && stamp() === was; k++) await sleep(10); await sleep(random() ** 2 * 2500); await stop(i); }));
}
await progress(2500);
if (OLD) { await kill(all); log("upgrade", accepted); for (const _ of range(3)) await killedStart(all); await up(all); await progress(300); }
let round = 0;
for (const end = Date.now() + 1000 * arg("seconds", 200); Date.now() < end;) {
  const fault = faults[round++ % faults.length], few = some(all, N > 4 ? 2 : 1);
  log(fault, few, "accepted", accepted, "segments", all.map(i => segments(i).length));
  if (fault == "one") { await kill(few); await progress(200); await up(few); }
  if (fault == "all") { await kill(all); await up(all); }
  if (fault == "start") { await kill(all); await killedStart(all); await up(all); }
  if (fault.startsWith("harm")) {
    if (!await well(all[0])) violation("not well before a harm"); const i = few[0], how = HOWS.shift(); HOWS.push(how); log(how);
    if (how.startsWith("old")) { await kill([i]); sh("bash", ["-c", `rm -rf ${copy}; cp -a ${data(i)} ${copy}`]); await up([i]); await progress(400); if (!await well(all[0])) violation("not well before a harm"); }
    const dead = fault == "harm" ? [i] : all; await kill(dead); harm(i, how); await up(dead); await progress(100);
    log("set aside:", fs.readdirSync(data(i)).filter(f => /^logs\.(dam|old|sta)/.test(f))); sh("bash", ["-c", `rm -rf ${data(i)}/logs.damaged*`]);
    await kill([i]); await up([i]); // That ends the warning.
  }
  if (fault == "full") { try { sh("bash", ["-c", `fallocate -l $(( $(df --output=avail -B1 ${data(1)} | tail -1) - 30000000 )) ${data(1)}/filler`]); } catch {}
    await sleep(3000); try { sh("bash", ["-c", `cat /dev/zero > ${data(1)}/filler2 2>/dev/null`]); } catch {} await sleep(6000); const dead = random() < 0.5; if (dead) await kill(all); sh("bash", ["-c", `rm -f ${data(1)}/filler*`]); if (dead) await up(all); else if (nodes[1].exitCode !== null) { log("n1 has exited", nodes[1].exitCode); await up([1]); } }
  await progress(200 + Math.floor(random() * 800));
}
running = false; await load;
async function check(when) {
  let total = 0;
  for (const room of range(ROOMS)) { const posts = await history(`r${room}`, any(all)), at = new Map(); total += posts.length;
    posts.forEach((p, k) => { const id = p.text.split(" ")[0]; if (at.has(id)) violation(when, "twice", room, id); at.set(id, p); if (k && (p.time < posts[k - 1].time || p.number <= posts[k - 1].number)) violation(when, "goes back", room, id, p.time, posts[k - 1].time); });
    for (const [id, was] of known[room]) { const p = at.get(id); if (!p) violation(when, "lost", room, id, was); else if (p.position !== was.position || (was.time && was.time !== p.time)) violation(when, "changed", room, id, was, p.position, p.time); } }
  log(when, total, "posts read;", accepted, "accepted", counts);
}
await check("at the end");
if (arg("restore")) { // Snapshots of paused nodes, more posts, and the documented restore.
  if (!await well(1)) violation("not well before the backup"); await sleep(1500);
  for (const i of all) { nodes[i].kill("SIGSTOP"); sh("cp", ["-a", data(i), `${DIR}/backup${i}`]); nodes[i].kill("SIGCONT"); }
  await each(8, async w => { for (const k of range(150)) await api(any(all), "POST", `/rooms/r${k % ROOMS}/posts`, {author: "ci", text: `late${w}.${k} ` + pad()}); });
  await kill(all); sh("bash", ["-c", `sed -i -E 's/^cluster *=.*/cluster=restored/' $(grep -rlE '^cluster *=' --include=*.properties ${DIR}/c)`]);
  for (const i of all) { sh("bash", ["-c", `rm -rf ${data(i)}; mv ${DIR}/backup${i} ${data(i)}`]); log(await troupe(i, "restore")); }
  all.forEach(i => start(i));
  for (const _ of range(5)) { await sleep(8000); const s = await troupe(1, "status"); log(s.slice(0, 400)); if (/All is well/.test(s)) break; if (/accept-loss/.test(s)) log(await troupe(1, "accept-loss")); }
  await Promise.all(all.map(ready)); await check("after the restore"); verdict(wrong.length, `${wrong.length} violations in ${accepted} accepted posts, ${round} faults and a restore`);
}
if (!await well(all[0])) violation("not well at the end");
// Each copy must be whole: the others' disks go, as many as are tolerated.
const gone = some(all.filter(i => i > 1), N > 4 ? 2 : 1); await kill(all); gone.forEach(i => sh("bash", ["-c", `rm -rf ${data(i)}/logs`])); await up(all); await check("without the logs of " + gone);
verdict(wrong.length, `${wrong.length} violations in ${accepted} accepted posts and ${round} faults`);
