// Users post, edit, mark and join without rest, and are removed or erased in the middle of that, while links stall and owners pause.
// Some checks and exports are slow. Nothing may appear after an answer, and the manual's own archive must end with what the rooms have.
import fs from "node:fs";
import http from "node:http";
import {nemesis} from "../rig/nemesis.mjs";
import {allowCuts, api, cluster, cut, DIR, each, heal, log, now, raw, request, sleep, token, until, verdict} from "../rig/chat.mjs";
import {any, arg, some, violation, wrong} from "../rig/storm.mjs";

const N = +arg("nodes", 5), USERS = +arg("users", 10), faults = some(arg("faults", "pause,isolate,blink,pair").split(","), Infinity);
const archive = new Function(`return ${/function archive\(.*?\n}/s.exec(fs.readFileSync(new URL("../../../docs/backend.md", import.meta.url), "utf8"))}`)();
/** A request that begins just before an answer may arrive after it. */
const ON_THE_WIRE = 1500;
const n = {removals: 0, erasures: 0, exported: 0, pushed: 0}, archived = new Map(), goneAt = new Map(), late = [];
let running = true;

function onText(text) { if (now() - goneAt.get(text?.split(" ")[0]) > ON_THE_WIRE) return text; }
http.createServer(async (incoming, response) => {
  const body = Buffer.concat(await incoming.toArray().catch(() => []));
  if (!body.length) return response.destroy();
  const {type, text, events = [], missed = []} = JSON.parse(body), posts = missed.flatMap(it => it.posts);
  const old = [...events, ...posts].map(it => onText(it.text)).find(Boolean);
  if (old) late.push(`${type}: ${old.slice(0, 30)}`);
  if (running) await sleep(type === "post" ? text.includes("slow") ? Math.random() * 9000 : 0 : Math.random() < 0.2 ? Math.random() * 8000 : 0);
  for (const event of events) archive(archived.get(event.room) ?? archived.set(event.room, {erased: 0, posts: new Map()}).get(event.room), event);
  n.exported += events.length; n.pushed += posts.length;
  response.end('{"allow":true}');
}).listen(9000, "127.0.0.1");
fs.writeFileSync(`${DIR}/tidewire.webhook-secret`, "w".repeat(32), {mode: 0o600});
allowCuts(N);
const all = await cluster(N, ["--webhook", "http://127.0.0.1:9000/", "--webhook-types", "post,export,missed"], "shards=64");

async function insist(method, path, body) {
  for (const end = Date.now() + 240000; Date.now() < end; await sleep(100)) {
    const r = await api(any(all), method, path, body, 15000);
    if (r.status >= 200 && r.status < 300) return r;
  }
  verdict(true, `no answer to ${method} ${path}`);
}
async function postsOf(room) {
  const posts = [];
  for (let more = true; more;) {
    const page = await insist("GET", `/rooms/${room}/posts?limit=100${posts.length ? `&before=${posts[0].position}` : ""}`);
    posts.unshift(...page.posts);
    more = page.more;
  }
  return posts;
}

const rooms = [], ends = [];
async function live(user, ending) {
  const room = `of-${user}`, node = any(all), isErased = ending !== "removal";
  rooms.push(room);
  for (const member of [user, "away"]) await insist("PUT", `/rooms/${room}/members/${member}`);
  const connection = await raw(node, {token: token(user)}).catch(() => undefined), isOpen = () => !connection.of("close").length;
  if (!connection || !await until(() => connection.of("live").length, 5000)) return;
  let count = 0;
  const chatter = setInterval(() => {
    const last = connection.of("post").at(-1), id = ++count, text = `${user} ${id} ${Math.random() < 0.1 ? "slow" : ""}`;
    if (!isOpen()) return;
    if (!last || id % 3 === 0) connection.send({type: "post", id, room, text});
    else if (id % 9 === 1) connection.send({type: "edit", id, room, number: last.number, text, key: `e${id}`});
    else if (id % 9 === 2 && ending === "user") connection.send({type: "join", id, room: `${room}-${id % 4}`});
    else connection.send({type: "read", id, room, position: last.position});
  }, 80);
  await sleep(1000 + Math.random() * 4000);
  if (Math.random() < 0.3) connection.send({type: "leave", id: ++count, room});
  await insist("DELETE", {removal: `/rooms/${room}/members/${user}`, user: `/users/${user}`, room: `/rooms/${room}`}[ending]);
  const wasOpen = isOpen(), atTheAnswer = postsOf(room);
  if (isErased) goneAt.set(user, now());
  if (ending === "user" && wasOpen && !await until(() => !isOpen(), 15000)) violation("an erased user is connected", user);
  n[isErased ? "erasures" : "removals"]++;
  ends.push({user, room, ending, texts: isErased ? "" : (await atTheAnswer).map(it => it.text).join()});
  await sleep(1000);
  clearInterval(chatter);
  connection.ws.close();
}

async function stall() {
  for (; running; await sleep(1000 + Math.random() * 3000)) {
    const [a, b] = some(all, 2);
    cut([a], [b]);
    await sleep(1400);
    heal();
  }
}
// A heal ends all cuts, so the stalls take their turn after the other faults.
const faulting = nemesis(all, faults, n).then(rounds => { n.faults = rounds; setTimeout(() => running = false, 40000); return stall(); });
await Promise.all([faulting, each(USERS, async k => {
  for (let cycle = 0; running; cycle++) await live(`u${k}-${cycle}`, ["removal", "user", "removal", "room"][(k + cycle) % 4]);
})]);
await sleep(15000);

for (const {user, room, ending, texts} of ends) {
  const kept = (await postsOf(room)).map(it => it.text).join();
  if (kept !== texts) violation("it has changed since the answer", ending, room, texts.slice(-80), kept.slice(-80));
  if (ending !== "user") continue;
  const {conversations} = await insist("GET", `/users/${user}/conversations`);
  if (conversations.length) violation("an erased user is a member", user, conversations.map(it => it.room));
  const {offered} = await request(1, "PUT", `/rooms/${room}/members/${user}`);
  await api(1, "PUT", `/rooms/${room}/members/${user}`, undefined, 15000, offered); // Only a member's marks can be read.
  const {reads} = await insist("GET", `/rooms/${room}/reads`);
  if (reads.length) violation("an erased user has a mark", user, reads);
}
for (const room of rooms) {
  const kept = (await postsOf(room)).map(it => it.text).join();
  const copy = () => [...archived.get(room)?.posts ?? []].filter(([, it]) => it.post).sort(([a], [b]) => a - b).map(([, it]) => it.post.text).join();
  if (!await until(() => copy() === kept, 60000)) violation("the archive differs", room, copy().slice(-80), kept.slice(-80));
}
for (const text of late) violation("an erased text was sent", text);
log(n);
verdict(wrong.length || !n.erasures || !n.removals || !n.pushed, `${wrong.length} violations in ${JSON.stringify(n)}`);
