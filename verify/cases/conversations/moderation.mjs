// A backend in JavaScript checks each post for 200 ms, archives, and is told who was offline. It is down for a while,
// and a node is killed. Sixty posts must take 60 checks and under 3 s, and no post or offline member may go untold.
import crypto from "node:crypto";
import fs from "node:fs";
import http from "node:http";
import {DIR, client, cluster, each, history, log, must, range, sleep, stop, until, verdict} from "../rig/chat.mjs";

const CROWD = 3000, secret = "a-webhook-secret-for-this-test-only-0123456789";
const faults = [], archive = new Set(), told = new Map();
let checks = 0, isDown = false;

function isGenuine(header, body) {
  const [, seconds, hex] = /^t=(\d+),sha256=([0-9a-f]{64})$/.exec(header) ?? [];
  if (!hex || Math.abs(Date.now() / 1000 - seconds) > 300) return false;
  const owed = crypto.createHmac("sha256", secret).update(`${seconds}.`).update(body).digest();
  return crypto.timingSafeEqual(owed, Buffer.from(hex, "hex"));
}
http.createServer(async (request, response) => {
  const body = Buffer.concat(await request.toArray().catch(() => []));
  if (!isGenuine(request.headers["tidewire-signature"], body)) return response.writeHead(401).end();
  const event = JSON.parse(body);
  if (isDown && event.type !== "post") return response.destroy();
  if (event.type === "post") { checks++; await sleep(200); }
  event.events?.forEach(post => archive.add(`${post.room} ${post.position}`));
  for (const {posts, users} of event.missed ?? [])
    for (const {text} of posts) told.set(text, new Set([...told.get(text) ?? [], ...users]));
  response.end('{"allow":true}');
}).listen(9000, "127.0.0.1");
fs.writeFileSync(`${DIR}/tidewire.webhook-secret`, secret, {mode: 0o600});
const all = await cluster(5, ["--webhook", "http://127.0.0.1:9000/", "--webhook-types", "post,export,missed"]);

const members = range(20).map(k => client(`user${k}`, all.slice(0, 4)));
await Promise.all(members.map(member => member.join("lobby")));
await members[0].post("lobby", "The nodes load their code");
const before = checks, began = Date.now();
await Promise.all(members.map(async member => { for (const k of range(3)) await member.post("lobby", `Post ${k}`); }));
const took = Date.now() - began;
log(`60 posts took ${took} ms and ${checks - before} checks`);
if (took > 3000 || checks - before !== 60) faults.push("the checks were slow or repeated");

await each(100, async lane => { for (let k = lane; k < CROWD; k += 100) await must(1 + k % 5, "PUT", `/rooms/arena/members/fan${k}`); });
const online = range(100).map(k => client(`fan${k}`, 1 + k % 5));
await until(async () => (await Promise.all(range(100).map(k => must(1, "GET", `/users/fan${k}/connections`)))).every(it => it.connections === 1), 30000);
const post = text => must(1, "POST", "/rooms/arena/posts", {author: "star", text, key: text});
async function expectOffline(text, isOffline) {
  const owed = range(CROWD).filter(isOffline).map(k => `fan${k}`), asked = Date.now();
  if (!await until(() => owed.every(user => told.get(text)?.has(user)), 60000)) faults.push(`"${text}" lacks offline members`);
  log(`"${text}": told of ${told.get(text)?.size}, of whom ${owed.length} were owed, after ${Date.now() - asked} ms`);
}
await post("calm");
await expectOffline("calm", k => k >= 100);
if (told.get("calm")?.size !== CROWD - 100) faults.push("members who were online were told of");

// Some of these rooms' lists have a home on the node that dies, and are not complete until it is removed.
const pairs = range(30).map(k => `pair-${k}`);
await Promise.all(pairs.map(room => must(1, "PUT", `/rooms/${room}/members/absent`)));

isDown = true;
await post("while the backend is down");
await sleep(3000);
await stop(5);
await post("just after a kill");
isDown = false;
await expectOffline("just after a kill", k => k >= 100 || k % 5 === 4);
await expectOffline("while the backend is down", k => k >= 100);

const killed = Date.now(), inPairs = [];
for (const round of range(2))
  await Promise.all(pairs.map(async room => {
    const text = `${room} ${round}`, {position} = await must(1, "POST", `/rooms/${room}/posts`, {author: "star", text, key: text});
    inPairs.push(() => archive.has(`${room} ${position}`) && told.get(text)?.has("absent"));
  }));
if (!await until(() => inPairs.every(isThere => isThere()), 15000)) faults.push("a death has held up some rooms' export or push");
log(`with a node dead, ${inPairs.filter(isThere => isThere()).length} of 60 posts were archived and told after ${Date.now() - killed} ms`);

const stored = [...await history("lobby"), ...await history("arena")].map(it => `${it.room} ${it.position}`);
if (!await until(() => stored.every(it => archive.has(it)), 60000)) faults.push("the archive lacks posts");
[...members, ...online].forEach(it => it.close());
verdict(faults.length > 0, faults.join("; ") || `all ${stored.length} posts were checked, archived and told`);
