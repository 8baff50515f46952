// An archive is emptied, and filled again from the command line while posts go on and a node is killed. Some
// posts are deleted just as their copies arrive. It must then equal the history of every room that `list` names, and no old post may be pushed again.
import fs from "node:fs";
import http from "node:http";
import {DIR, cluster, each, history, log, must, range, sleep, stop, troupe, until, verdict} from "../rig/chat.mjs";

const ROOMS = 300, POSTS = 6000, archive = new Map(), pushed = [];
let onBatch = () => {};
http.createServer(async (request, response) => {
  const body = Buffer.concat(await request.toArray().catch(() => []));
  const event = body.length ? JSON.parse(body) : {};
  const old = event.events?.findLast(it => it.text?.startsWith("old"));
  if (old) await onBatch(old);
  for (const it of event.events ?? []) {
    if (it.type === "post") archive.set(`${it.room} ${it.number}`, it.text);
    if (it.type === "deleted") it.posts.forEach(number => archive.delete(`${it.room} ${number}`));
  }
  event.missed?.forEach(it => pushed.push(...it.posts.map(post => post.text)));
  response.end("{}");
}).listen(9000, "127.0.0.1");
fs.writeFileSync(`${DIR}/tidewire.webhook-secret`, "a-webhook-secret-for-this-test-only-0123456789", {mode: 0o600});
await cluster(5, ["--webhook", "http://127.0.0.1:9000/", "--webhook-types", "export,missed"], "repair-after-s=10");
const post = (room, text, i) => must(i, "POST", `/rooms/${room}/posts`, {author: "ci", text, key: text.slice(0, 12)});
const admin = (...words) => troupe(...words, "-c", "c/n1/troupe.properties");

// A few rooms have most of the posts.
const roomOf = k => (k < ROOMS ? `room${k}` : `room${Math.floor(ROOMS * ((k * 0.618) % 1) ** 4)}`);
await must(1, "PUT", "/rooms/room0/members/away");
await each(16, async lane => { for (let k = lane; k < POSTS; k += 16) await post(roomOf(k), `old ${k} ${"語".repeat(k % 500)}`, 1 + k % 4); });
if (!await until(() => archive.size === POSTS, 60000)) throw Error(`Only ${archive.size} posts were exported`);
await sleep(4000); // Until the rooms have stored how far they are exported.

archive.clear();
pushed.length = 0;
let isPosting = true, deleted = 0, killed;
const posting = each(2, async lane => { for (let k = lane; isPosting; k += 2) await post(roomOf(k), `new ${k}`, 1 + k % 4); });
onBatch = async ({room, number}) => {
  if (deleted++ < 4) await must(2, "DELETE", `/rooms/${room}/posts/${number}`).then(() => sleep(500));
  else killed ??= stop(5);
};
const began = Date.now();
let run = await admin("export", "room");
for (let tries = 0; run.code !== 0 && tries < 5; tries++) {
  log(run.out);
  const place = /--resume '(.*)'/.exec(run.out)?.[1];
  run = await admin("export", "room", ...(place ? ["--resume", place] : []));
}
log(run.out.trim(), `That took ${Date.now() - began} ms`);
isPosting = false;
await posting;

const rooms = (await admin("list", "room")).out.trim().split("\n"), owed = new Map();
for (const room of rooms) for (const it of await history(room)) owed.set(`${room} ${it.number}`, it.text);
const isEqual = await until(() => archive.size === owed.size && [...owed].every(([key, text]) => archive.get(key) === text), 60000);
const again = pushed.filter(text => text.startsWith("old")).length;
verdict(run.code !== 0 || !killed || !isEqual || rooms.length !== ROOMS || again > 0,
  `${rooms.length} rooms have ${owed.size} posts, and the archive ${isEqual ? "has just those" : `differs, with ${archive.size}`}. ${again} were pushed again.`);
