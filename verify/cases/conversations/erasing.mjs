// Posts are edited and deleted, and a user and rooms erased, while a node is down. Some of the posts are from before a
// restore. Live and returning clients, history, conversations and the export must agree, also through that node and
// after another restore, and within 15 minutes of its return no data folder may hold the texts.
// With RELEASED=CHECKOUT, that checkout's client, which knows no edits, must get every post that stands.
import crypto from "node:crypto";
import fs from "node:fs";
import http from "node:http";
import {DIR, api, client, cluster, each, history, log, must, range, ready, sleep, start, stop, token, troupe, until, url, verdict, setUp} from "../rig/chat.mjs";
setUp.isBalanced = true;

const ROOMS = 24, TO_WIPE = 15 * 60_000, TO_SEAL = 70_000;
const names = range(ROOMS).map(k => `room-${k}`), doomed = names.filter((_, k) => k % 4 === 3), kept = names.filter(it => !doomed.includes(it));
const faults = [];

/** What a reader makes of the notices that it gets. */
class View {
  rooms = new Map(names.map(room => [room, new Map()]));
  take({type, room, number, post, posts, text}) {
    const its = this.rooms.get(room);
    if (type === "post") its?.set(number, text);
    if (type === "edited" && its?.has(post)) its.set(post, text);
    if (type === "deleted") posts.forEach(it => its?.delete(it));
    if (type === "erased") its?.clear();
  }
  follow(chat) {
    ["post", "edited", "deleted", "erased"].forEach(type => chat.on(type, notice => this.take({...notice, type})));
    return this;
  }
  of = room => JSON.stringify([...this.rooms.get(room)].sort(([one], [other]) => one - other));
}
const owed = new View(), archive = new View(), gone = [];

http.createServer(async (request, response) => {
  const body = Buffer.concat(await request.toArray().catch(() => []));
  if (request.complete) JSON.parse(body).events.forEach(event => archive.take(event));
  response.end();
}).listen(9000, "127.0.0.1");
fs.writeFileSync(`${DIR}/tidewire.webhook-secret`, "a-webhook-secret-for-this-test-only-0123456789", {mode: 0o600});
const all = await cluster(5, ["--keep-posts", "86400", "--webhook", "http://127.0.0.1:9000/", "--webhook-types", "export"]);
const admin = (i, ...args) => troupe(...args, "-c", `c/n${i}/troupe.properties`);
const awaitWell = () => until(async () => /All is well(?![^]*on its way home)/.test((await admin(1, "status")).out), 60000);

/** Random, so that no compression hides it. Long texts and short ones lie in different files. */
const newText = long => crypto.randomBytes(long ? 1000 : 16).toString("hex");
const authors = new Map();
async function fill() {
  await each(ROOMS, async k => {
    for (const [index, author] of ["ada", "mal", "ada", "ada", "mal", "ada"].entries()) {
      const room = names[k], text = newText(k % 3 === 0);
      const {number} = await must(1 + index % 5, "POST", `/rooms/${room}/posts`, {author, text, key: crypto.randomUUID()});
      owed.take({type: "post", room, number, text});
      authors.set(text, author);
    }
  });
}
function forget(room, isGone) {
  for (const [number, text] of owed.rooms.get(room)) if (isGone(number, text)) gone.push(text), owed.rooms.get(room).delete(number);
}
async function erase(path) {
  const began = Date.now();
  const answer = await api(1, "DELETE", path);
  if (answer.status !== 204) faults.push(`${path}: ${JSON.stringify(answer)}`);
  return Date.now() - began;
}
async function restore(name) {
  await awaitWell();
  await Promise.all(all.map(i => stop(i)));
  for (const i of all) {
    const file = `${DIR}/c/n${i}/troupe.properties`;
    fs.writeFileSync(file, fs.readFileSync(file, "utf8").replace(/^cluster\s*=.*$/m, `cluster=${name}`));
    const {code, out} = await admin(i, "restore");
    if (code !== 0) throw Error(out);
  }
  all.forEach(start);
  await Promise.all(all.map(ready));
  if ((await admin(1, "status")).out.includes("accept-loss")) await admin(1, "accept-loss");
  await awaitWell();
  log(`restored as ${name}`);
}
function filesWith(texts, i) {
  const found = [];
  for (const name of fs.readdirSync(`${DIR}/c/n${i}/data`, {recursive: true})) {
    let bytes;
    try { bytes = fs.readFileSync(`${DIR}/c/n${i}/data/${name}`); } catch { continue; } // A folder, or a file that has just gone.
    const count = texts.filter(text => bytes.includes(text.slice(0, 16)) || bytes.includes(text.slice(-16))).length;
    if (count) found.push(`n${i}/${name}: ${count}`);
  }
  return found;
}
async function agrees(what, view, rooms = names) {
  const differs = () => rooms.find(room => view.of(room) !== owed.of(room));
  if (!await until(() => !differs(), 60000)) faults.push(`${what} differs in ${differs()}`);
}
async function judge(what, i) {
  const paged = new View();
  for (const room of names) (await history(room, i)).forEach(post => paged.take({...post, type: "post"}));
  await agrees(`${what}: history`, paged);
  const {conversations} = await must(i, "GET", "/users/bob/conversations");
  for (const room of kept) {
    const texts = [...owed.rooms.get(room).values()], shown = conversations.find(it => it.room === room);
    if (shown.unread !== texts.length || shown.last.text !== texts.at(-1)) faults.push(`${what}: the conversation ${room} is wrong`);
  }
  const returning = client("bob", i, {resume: away});
  await agrees(`${what}: a returning client`, new View().follow(returning), kept);
  returning.close();
  await agrees(`${what}: the export`, archive);
  log(`${what}: judged, with ${faults.length} faults so far`);
}

await each(ROOMS, async k => { for (const user of ["ada", "bob", "mal"]) await must(1, "PUT", `/rooms/${names[k]}/members/${user}`); });
const first = client("bob", 1);
await until(() => first.of("live").length === ROOMS);
const away = first.snapshot();
first.close();
await fill();
await restore("second");
await fill();
await sleep(TO_SEAL);
await fill();

const ada = client("ada", [1, 2]), bob = client("bob", [3, 4], {resume: away}), live = new View().follow(bob);
await agrees("before: a client", live);
await stop(5);
await each(ROOMS, async k => {
  const room = names[k], own = [...owed.rooms.get(room)].filter(([, text]) => authors.get(text) === "ada").map(([number]) => number);
  for (const [index, number] of own.entries()) {
    for (const _ of range([1, 2, 0, 1, 0][index % 5])) {
      const text = newText(index % 2);
      await ada.edit(room, number, text);
      gone.push(owed.rooms.get(room).get(number));
      owed.rooms.get(room).set(number, text);
    }
    if (index % 5 === 1 || index % 5 === 2) await ada.delete(room, number), forget(room, it => it === number);
  }
});
log("erasing the user took", await erase("/users/mal"), "ms");
names.forEach(room => forget(room, (_, text) => authors.get(text) === "mal"));
log("erasing the rooms took", await Promise.all(doomed.map(room => erase(`/rooms/${room}`))), "ms");
doomed.forEach(room => forget(room, () => true));
await agrees("a live client", live);
await judge("a node is down", 2);
if (!filesWith(gone, 5).length) faults.push("the search finds nothing even on the node that is down");

start(5);
const returned = Date.now();
await ready(5);
await judge("it has returned", 5);
if (process.env.RELEASED) {
  const {Tidewire} = await import(`${process.env.RELEASED}/clients/javascript/src/index.js`);
  const old = new Tidewire({url: url(5), token: () => token("bob"), resume: away}), view = new View();
  old.on("post", post => view.take({...post, type: "post"}));
  await agrees("a released client", view, kept);
  old.close();
}
let left;
for (; (left = all.flatMap(i => filesWith(gone, i))).length && Date.now() - returned < TO_WIPE; await sleep(20_000)) log("left:", left.length, "files, such as", left.slice(0, 4));
const took = Math.round((Date.now() - returned) / 1000);
if (left.length) faults.push(`texts are left in ${left.join(", ")}`);
const standing = kept.flatMap(room => [...owed.rooms.get(room).values()]).slice(0, 20);
if (!standing.every(text => all.some(i => filesWith([text], i).length))) faults.push("the search misses texts that stand");

[ada, bob].forEach(it => it.close());
await restore("third");
await judge("restored", 3);
verdict(faults.length > 0, faults.join("; ") || `all readers agreed, and ${gone.length} texts had left all folders ${took} s after the node's return`);
