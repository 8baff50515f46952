// A user in ROOMS rooms signs in on a new device, and must have its 50 latest conversations with the right counts
// within a second for 2,000 rooms: in calm, with a node killed, and after a restore from a backup.
// Each time the rooms sleep at first, and a list through the server API must not wake them.
import fs from "node:fs";
import {DIR, client, cluster, each, log, must, range, ready, sleep, start, stop, troupe, until, verdict} from "../rig/chat.mjs";

const ROOMS = Number(process.env.ROOMS ?? 2000), OTHER_ROOMS = 50, LIMIT_MILLIS = ROOMS / 2;
const all = await cluster(5, ["--keep-posts", "86400"]);
const admin = (i, ...args) => troupe(...args, "-c", `c/n${i}/troupe.properties`);
const faults = [];

async function inLanes(items, work, lanes = 40) {
  const rest = [...items];
  await each(lanes, async () => { while (rest.length) await work(rest.shift()); });
}

/** For each room, its posts and how many of them Ada has read. */
let rooms = new Map(range(ROOMS).map(k => [`room-${k}`, {posts: [], read: 0}]));
let lastKey = 0, nodes = all;
const anyNode = () => nodes[lastKey % nodes.length];
async function post(name) {
  const text = `post ${++lastKey}`;
  const {position} = await must(anyNode(), "POST", `/rooms/${name}/posts`, {author: "bob", text, key: text});
  rooms.get(name).posts.push({position, text, order: lastKey});
}
async function mark(name, count) {
  const room = rooms.get(name);
  await must(nodes[0], "PUT", `/rooms/${name}/reads/ada`, {position: room.posts[count - 1].position});
  room.read = Math.max(room.read, count);
}
/** Sixty rooms become the latest, far enough apart that the nodes' clocks agree on their order. */
async function stir(seed) {
  const names = range(60).map(k => `room-${(seed + 31 * k) % ROOMS}`);
  await inLanes(names.keys(), async k => { for (const _ of range(k % 4)) await post(names[k]); });
  await inLanes(names.filter((_, k) => k % 3 === 0), name => mark(name, rooms.get(name).posts.length));
  for (const name of names) { await sleep(40); await post(name); }
}
function judge(what, page) {
  const owed = [...rooms].sort(([, one], [, other]) => other.posts.at(-1).order - one.posts.at(-1).order).slice(0, 50)
    .map(([name, {posts, read}]) => `${name}: ${posts.length - read} unread, ${posts.at(-1).text}`);
  const shown = page.conversations.map(it => `${it.room}: ${it.unread} unread, ${it.last?.text}`);
  const wrong = owed.findIndex((line, k) => line !== shown[k]);
  if (wrong >= 0) faults.push(`${what}: "${shown[wrong]}" in place of "${owed[wrong]}"`);
}
async function newDevice(what) {
  const took = [], signedIn = [];
  for (const i of nodes.slice(0, 3)) {
    const began = performance.now(), device = client("ada", i);
    device.on("signed_in", () => signedIn.push(Math.round(performance.now() - began)));
    const page = await device.conversations();
    took.push(Math.round(performance.now() - began));
    judge(what, page);
    await until(() => new Set(device.of("live").map(it => it.room)).size === ROOMS, 60000);
    device.close();
  }
  log(`${what}: three new devices had their lists after`, took, "ms, of which signing in took", signedIn);
  if (Math.max(...took) > LIMIT_MILLIS) faults.push(`${what}: it took ${Math.max(...took)} ms`);
}
async function awake() {
  const counts = await Promise.all(nodes.map(async i => {
    const link = new URL((await admin(i, "page")).out.match(/http\S+/)[0]);
    const headers = {authorization: `Bearer ${fs.readFileSync(`${DIR}/c/n${i}/admin.token`, "utf8").trim()}`};
    return Number((await (await fetch(`${link.origin}/metrics`, {headers})).text()).match(/^troupe_topics_owned\S* (\S+)/m)[1]);
  }));
  return counts.reduce((sum, count) => sum + count);
}
async function listWhileAllSleep(what, mostWoken) {
  const before = await awake(), began = performance.now();
  const page = await must(nodes[0], "GET", "/users/ada/conversations");
  const took = Math.round(performance.now() - began), woken = await awake() - before;
  log(`${what}: with ${before} topics awake, the server API listed them in ${took} ms, and woke ${woken}`);
  judge(what, page);
  if (before > OTHER_ROOMS + 50) faults.push(`${what}: the rooms did not sleep`);
  if (woken > mostWoken) faults.push(`${what}: a list woke ${woken} rooms`);
}
/** After a start every room sleeps. Another user then has each node load its code. */
async function startAll() {
  all.forEach(start);
  await Promise.all(all.map(ready));
  nodes = all;
  if ((await admin(1, "status")).out.includes("accept-loss")) await admin(1, "accept-loss");
  await awaitWell();
  for (const i of all) {
    const other = client("bob", i);
    await other.conversations();
    other.close();
  }
}
const stopAll = () => Promise.all(nodes.map(i => stop(i)));
const awaitWell = () => until(async () => /All is well(?![^]*on its way home)/.test((await admin(1, "status")).out), 20000);

await inLanes(rooms.keys(), async name => { await must(1, "PUT", `/rooms/${name}/members/ada`); await post(name); }, 100);
await inLanes([...rooms.keys()].filter((_, k) => k % 10 === 0), name => mark(name, 1), 120);
await inLanes(range(OTHER_ROOMS), async k => {
  await must(1, "PUT", `/rooms/other-${k}/members/bob`);
  await must(1, "POST", `/rooms/other-${k}/posts`, {author: "ada", text: "hello", key: "hello"});
});
await stir(1);
await awaitWell();
const backedUp = structuredClone(rooms);
await stopAll();
all.forEach(i => fs.cpSync(`${DIR}/c/n${i}/data`, `${DIR}/backup${i}`, {recursive: true}));

await startAll();
await listWhileAllSleep("calm", 0);
await newDevice("calm");
await stir(2); // The restore will lose these posts and marks.

await stopAll();
await startAll();
await stop(5);
nodes = [1, 2, 3, 4];
await sleep(8000);
await listWhileAllSleep("one node killed", 50);
await newDevice("one node killed");

await stopAll();
for (const i of all) {
  const file = `${DIR}/c/n${i}/troupe.properties`;
  fs.rmSync(`${DIR}/c/n${i}/data`, {recursive: true});
  fs.renameSync(`${DIR}/backup${i}`, `${DIR}/c/n${i}/data`);
  fs.writeFileSync(file, fs.readFileSync(file, "utf8").replace(/^cluster\s*=.*$/m, "cluster=restored"));
  const {code, out} = await admin(i, "restore");
  if (code !== 0) throw Error(out);
}
rooms = backedUp;
await startAll();
await listWhileAllSleep("restored", 50);
await stir(3); // Their numbers leap.
await newDevice("restored");

verdict(faults.length > 0, faults.join("; ") || "every list was right and in time");
