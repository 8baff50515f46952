// Zones are killed, cut off and emptied beside a slow node, and all nodes restart, while clients and the server API post.
// There are few shards and many quiet rooms, so that a merge has several pages and most posts go to a room that is not running.
// Each client must get just its room's history, each old key must get its first answer, and all must outlive a zone and one more node.
import fs from "node:fs";
import {execFileSync as sh} from "node:child_process";
import {DIR, allowCuts, api, cluster, cut, each, heal, log, nodes, range, ready, setUp, sleep, start, stop, tapped, until, verdict} from "../rig/chat.mjs";
import {starve} from "../rig/nemesis.mjs";
import {any, arg, pick, random, some, troupe, violation, well, wrong} from "../rig/storm.mjs";
const N = +arg("nodes", 6), BUSY = +arg("busy", 12), QUIET = +arg("quiet", 5000), ZONES = ["a", "b", "c"];
const faults = some(arg("faults", "killed,cut,restart,one-then-another,starved,snapshots").split(","), Infinity);
const data = i => `${DIR}/c/n${i}/data`, bash = command => sh("bash", ["-c", command]), ok = r => r.status >= 200 && r.status < 300;
setUp.zoneOf = i => ZONES[i % 3];
allowCuts(N);
bash("mount -t tmpfs none /dev/shm"); // The case's own, so that it can take the nodes' marks away as a power cut does.
const all = await cluster(N, ["--keep-posts", "36000"], `shards=${arg("shards", 8)} repair-after-s=${arg("repair", 20)}`);
const inZone = zone => all.filter(i => setUp.zoneOf(i) === zone), but = list => all.filter(i => !list.includes(i));

/** For each room, the position of each accepted post by its text. A text is also its key. */
const accepted = new Map(), members = new Map(), n = {posts: 0, byClients: 0, oldKeys: 0, joins: 0, retries: 0};
const postsOf = room => accepted.get(room) ?? accepted.set(room, new Map()).get(room), nameOf = text => text.split(" ")[0];
const padding = () => Math.random() < 0.3 ? " " + Array.from({length: 3000}, () => String.fromCharCode(0x4e00 + Math.random() * 20000)).join("") : "";
let running = true, serial = 0;
async function insist(method, path, body) {
  for (const end = Date.now() + 240000; Date.now() < end; n.retries++, await sleep(200)) {
    const r = await api(any(all), method, path, body, 5000);
    if (ok(r)) return r;
    if (r.status >= 400 && r.status < 500 && ![408, 429].includes(r.status)) violation("refused", method, path, r);
  }
  verdict(true, `no answer to ${method} ${path}: ${await troupe(1, "status")}`);
}
async function post(room, pad = "") {
  const key = `p${serial++}`, {position} = await insist("POST", `/rooms/${room}/posts`, {author: "ci", text: key + pad, key});
  postsOf(room).set(key, position); n.posts++;
}
async function repeatAnOldKey(room) {
  const [key, position] = any([...postsOf(room)].filter(([it]) => it.startsWith("p"))) ?? [];
  if (!key) return;
  const r = await insist("POST", `/rooms/${room}/posts`, {author: "ci", text: key, key}); n.oldKeys++;
  if (r.position !== position || !r.repeat) violation("an old key is published again", room, key, position, r);
}
let filled = 0;
await each(48, async () => { while (filled < QUIET) await post(`quiet${filled++}`); });
log("filled", n);

const users = range(2 * BUSY).map(k => Object.assign(tapped(`user${k}`, some(all, N), {patienceMs: 240000}), {room: `busy${k % BUSY}`}));
await Promise.all(users.map(it => it.join(it.room)));
const load = Promise.all([
  ...users.map(async user => { for (; running; await sleep(Math.random() * 300)) {
    const key = `c${serial++}`;
    await user.post(user.room, {text: key + padding(), key}).then(r => { postsOf(user.room).set(key, r.position); n.byClients++; }, e => violation("a client's post fails", user.room, key, e.reason));
  } }),
  each(8, async () => { for (; running; await sleep(Math.random() * 150)) await post(Math.random() < 0.2 ? `busy${any(range(BUSY))}` : `quiet${Math.random() * QUIET | 0}`, padding()); }),
  each(4, async () => { for (; running; await sleep(Math.random() * 300)) await repeatAnOldKey(Math.random() < 0.3 ? `busy${any(range(BUSY))}` : `quiet${Math.random() * QUIET | 0}`); }),
  each(2, async () => { for (; running; await sleep(Math.random() * 300)) {
    const room = `quiet${any(range(40))}`, user = `m${serial++}`;
    await insist("PUT", `/rooms/${room}/members/${user}`); members.set(room, [...members.get(room) ?? [], user]); n.joins++;
  } })]);

const kill = list => Promise.all(list.map(i => stop(i))), up = async list => { list.forEach(i => start(i)); await Promise.all(list.map(ready)); };
const awaitWell = async when => { if (!await well(any(all), 180000)) violation("not well", when); };
const FAULTS = {
  async killed(zone, other, ms) { await kill(zone); await starve(other, ms); await up(zone); },
  async cut(zone, other, ms) { await starve(other, 3000); cut(zone, but(zone)); await starve(other, ms); heal(); await starve(other, 3000); },
  async starved(zone, other, ms) { await Promise.all([starve(zone[0], ms), starve(other, ms)]); await kill([zone[0]]); await up([zone[0]]); },
  async restart(zone, other) { // One node dies again while the seats compare.
    await kill(all);
    if (random() < 0.5) bash("rm -f /dev/shm/troupe-mark*");
    all.forEach(i => start(i)); await Promise.any(all.map(ready)); await sleep(random() * 2000);
    await kill([other]); await sleep(random() * 4000); start(other); await Promise.all(all.map(ready));
  },
  async "one-then-another"(zone, other, ms) { // What was stored without the first zone must outlive the second's disks.
    const second = inZone(setUp.zoneOf(other));
    await awaitWell("before a zone loses its disks");
    await kill(zone); await sleep(ms); await kill(second); second.forEach(i => bash(`rm -rf ${data(i)}`)); await up([...zone, ...second]);
    // Three lost folders are more than the cluster gives up by itself.
    if (second.length > 2) { await sleep(10000); log("recover:", await troupe(1, "recover", "--yes")); }
  },
  async snapshots(zone, other) { // Two folders are put back while their marks stay, and all nodes crash.
    const two = [zone[0], other];
    await awaitWell("before two snapshots");
    for (const i of two) { nodes[i].kill("SIGSTOP"); bash(`cp -a ${data(i)} ${DIR}/copy${i}`); nodes[i].kill("SIGCONT"); }
    await sleep(8000); await kill(all); two.forEach(i => bash(`rm -rf ${data(i)}; mv ${DIR}/copy${i} ${data(i)}`)); await up(all);
  }};
let round = 0;
for (const end = Date.now() + 1000 * arg("seconds", 200); Date.now() < end;) {
  const before = n.byClients;
  if (!await until(() => n.byClients > before + 200, 120000)) verdict(true, `no progress: ${await troupe(1, "status")}`);
  const fault = faults[round++ % faults.length], zone = inZone(pick(ZONES)), other = pick(but(zone)), ms = Math.round(6000 + random() * 20000);
  log(fault, zone, other, ms, n);
  await FAULTS[fault](zone, other, ms);
  for (const i of all) if (nodes[i].exitCode !== null) { violation("a node has ended by itself", i, nodes[i].exitCode); await up([i]); }
}
running = false; await load;

async function history(room) {
  const posts = [];
  for (let page = {more: true}; page.more;) posts.unshift(...(page = await insist("GET", `/rooms/${room}/posts?limit=200${posts[0] ? "&before=" + posts[0].position : ""}`)).posts);
  return posts;
}
async function checkHistories(when) {
  const rooms = [...accepted.keys()];
  await each(32, async () => { for (let room; room = rooms.pop();) {
    const read = await history(room), at = new Map(read.map(it => [nameOf(it.text), it.position]));
    if (at.size !== read.length) violation(when, "a post is there twice", room);
    for (const [key, position] of postsOf(room)) if (at.get(key) !== position) violation(when, at.has(key) ? "moved" : "lost", room, key, position);
    for (const key of at.keys()) if (!postsOf(room).has(key)) violation(when, "never accepted", room, key);
  } });
  log("checked", when, n);
}
await checkHistories("at the end");
for (const user of users) {
  const due = (await history(user.room)).map(it => it.position), got = () => user.frames.filter(it => it.type === "post").map(it => it.position);
  if (!await until(() => got().join() === due.join(), 15000)) violation("a client has not had just its room's posts", user.name, got().length, due.length, due.find((it, k) => got()[k] !== it));
  if (user.frames.some(it => it.type === "gap" && it.lost)) violation("a lost gap", user.name);
  user.close();
}
await awaitWell("at the end");
for (const [room, joined] of members) {
  let list; await until(async () => (list = await insist("GET", `/rooms/${room}/members`)).complete, 30000);
  if (!list.complete || list.users.toSorted().join() !== joined.toSorted().join()) violation("members", room, list, joined);
}
// The cluster may fear a loss after this, but must have had none.
const zone = inZone(pick(ZONES)), gone = [...zone, pick(but(zone))];
await kill(all); gone.forEach(i => bash(`rm -rf ${data(i)}/logs`)); await up(all);
const operator = (async () => { for (; !running; await sleep(3000)) if (/accept-loss/.test(await troupe(1, "status"))) log("accept-loss:", (await troupe(1, "accept-loss")).slice(0, 200)); })();
await checkHistories("without the logs of " + gone);
running = true; await operator;
verdict(wrong.length || !n.oldKeys || !n.joins, `${wrong.length} violations in ${round} faults ${JSON.stringify(n)}`);
