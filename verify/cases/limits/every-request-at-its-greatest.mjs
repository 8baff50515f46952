// Each request of the protocol, the server API and the admin API is sent at its greatest, by many callers at once, to one node with a heap of HEAP MB.
// No node may run out of memory, each request must be served, and bystanders' posts must be accepted beside each. The control has two callers.
// ONLY is a pattern for the names of the requests to send.
import * as r from "../rig/light.mjs";
import {bystanders, troubleIn} from "../rig/bystanders.mjs";
const {knob, log, now, range, pick, sleep} = r;
const CALLERS = r.CONTROL ? 2 : knob("CALLERS", 800), ROOMS = knob("ROOMS", 10000), SECONDS = knob("SECONDS_EACH", 3), PATIENCE = 40000;
const all = await r.cluster(3, {heap: knob("HEAP", 256)}), any = () => pick(all), esc = encodeURIComponent;
const long = (prefix, i) => prefix + i + "😀".repeat(64 - (prefix + i).length), user = i => long("u", i);
const TEXT = "😀".repeat(4000), DATA = "x".repeat(4990), small = i => "a-room-of-the-bot-with-a-long-name-" + String(i).padStart(5, "0");
const post = (room, author, key) => r.must(any, "POST", `/rooms/${room}/posts`, {author, text: TEXT, data: DATA, key});

// A bot is in as many rooms as it may be, with marks and the longest posts in the newest. The hall has many members, and the club as many as share marks.
const positions = [];
await r.pool(range(ROOMS - 2), 200, i => r.must(any, "PUT", `/rooms/${small(i)}/members/bot?history=all`));
await r.pool(range(200), 20, async i => positions[i] = (await post(small(i), "bot", "k")).position);
await r.pool(range(200), 20, i => r.must(any, "PUT", `/rooms/${small(i)}/reads/bot`, {position: positions[i]}));
await r.pool(range(1200), 100, i => r.must(any, "PUT", `/rooms/hall/members/${esc(user(i))}?history=all`));
await r.pool(range(CALLERS), 100, i => r.must(any, "PUT", `/rooms/own${i}/members/${esc(user(i))}`));
await r.pool(["bot", ...range(99).map(user)], 20, name => r.must(any, "PUT", `/rooms/club/members/${esc(name)}`));
const hall = [], mine = [], club = await post("club", "bot", "k");
for (const k of range(220)) hall.push(await post("hall", user(0), "k" + k));
await r.pool(range(CALLERS), 20, async i => mine[i] = await post("own" + i, user(i), "first"));
await r.pool(["bot", ...range(99).map(user)], 20, name => r.must(any, "PUT", `/rooms/club/reads/${esc(name)}`, {position: club.position}));
log("the data is in place");

const by = await bystanders(all), slots = [];
/** A connection to the first node, which is made again after a close. */
async function connection(name, slot) {
  if (!slots[slot]?.open) {
    const c = slots[slot] = r.connect(1, {token: r.token(name)}, m => { c.hasClosed ||= m.type === "close"; });
    c.skipsPosts = true;
    await r.until(() => c.open || c.hasClosed, PATIENCE, 50);
  }
  return slots[slot];
}
let serial = 0;
const isServed = answer => !/refused|unconfirmed|close|error/.test(answer.type);
/** Each caller has so many open, and pauses for as long as the limit on its frames demands. */
const socket = (make, {open = 1, pause = 20, callers = CALLERS, name = user, slot = i => i} = {}) => ({callers, async send(i) {
  const c = await connection(name(i), slot(i)), [answers] = await Promise.all([Promise.all(range(open).map(() => c.ask(make(i, c)))), sleep(pause * open)]);
  return answers.some(isServed);
}});
const ofTheBot = {callers: Math.min(CALLERS, 32), name: () => "bot", slot: i => CALLERS + i};
const api = (method, path, body = () => undefined, callers = CALLERS) => ({callers, async send(i) {
  let answer = await r.api(1, method, path(i), body(i));
  if (answer.status === 428 || answer.status === 412 && answer.tag) answer = await r.api(1, method, path(i), body(i), answer.tag);
  r.count("status " + answer.status);
  return answer.status >= 200 && answer.status < 300;
}});
const admin = path => ({callers: Math.min(CALLERS, 100), send: async () => await r.admin(1, path) === 200});
const fat = () => ({text: TEXT, data: DATA, key: "k" + ++serial});
const requests = {
  "sign_in": {callers: ofTheBot.callers, send: async i => (await connection("bot", CALLERS + i)).open},
  "conversations": socket(() => ({type: "conversations", limit: 100}), {...ofTheBot, open: 2}),
  "read": socket(() => { const i = ++serial % 200; return {type: "read", room: small(i), position: positions[i]}; }, {...ofTheBot, open: 100}),
  "join and leave": socket((i, c) => ({type: (c.isIn = !c.isIn) ? "join" : "leave", room: "extra"}), ofTheBot),
  "close the bot's": {callers: 1, send: async () => (await r.api(2, "DELETE", "/users/bot/connections")).status === 204},
  "history": socket(() => ({type: "history", room: "hall", limit: 200}), {open: 4}),
  "members": socket(() => ({type: "members", room: "hall", limit: 1000, after: user(++serial % 100)}), {open: 64}),
  "first members": socket(() => ({type: "members", room: "hall", limit: 1000}), {open: 16}),
  "everybody's conversations": socket(() => ({type: "conversations", limit: 100}), {open: 2}),
  "pages that nobody reads": {callers: CALLERS, async send(i) {
    const c = await connection(user(i), i);
    c.socket.pause();
    for (const _ of range(4)) { c.send({type: "members", room: "hall", limit: 1000, id: 0}); await sleep(1000); }
    c.close(); c.open = false;
    return true;
  }},
  "reads": socket(() => ({type: "reads", room: "club"}), {open: 2, callers: Math.min(CALLERS, 99)}),
  "post": socket(i => ({type: "post", room: "own" + i, ...fat()}), {open: 4, pause: 500}),
  "post to all": socket(() => ({type: "post", room: "hall", ...fat()}), {pause: 500}),
  "edit": socket(i => ({type: "edit", room: "own" + i, number: mine[i].number, ...fat()}), {open: 4, pause: 500}),
  "watch": socket((i, c) => { range(100).forEach(() => c.send({type: "watch", user: user(++serial)})); return {type: "watch_reads"}; }, {pause: 2100}),
  "listen and signal": socket((i, c) => { c.send({type: "listen", room: "hall", id: 0}); return {type: "signal", room: "hall", data: DATA}; }, {pause: 200}),
  "refresh and ping": socket((i, c) => { c.send({type: "ping", id: 0}); return {type: "refresh", token: r.token(user(i))}; }, {pause: 50}),
  "GET posts": api("GET", () => `/rooms/hall/posts?limit=200&before=${hall.at(-1).position}`),
  "GET members": api("GET", () => `/rooms/hall/members?limit=1000&online=true&after=${esc(user(++serial % 100))}`),
  "GET conversations": api("GET", () => "/users/bot/conversations?limit=100"),
  "GET reads": api("GET", () => "/rooms/club/reads"),
  "GET connections": api("GET", i => `/users/${esc(user(i))}/connections`),
  "PUT read": api("PUT", i => `/rooms/${small(i % 200)}/reads/bot`, i => ({position: positions[i % 200]})),
  "POST post": api("POST", i => `/rooms/own${i}/posts`, i => ({author: user(i), ...fat()})),
  "PUT post": api("PUT", i => `/rooms/own${i}/posts/${mine[i].number}`, fat),
  "POST signal": api("POST", () => "/rooms/hall/signals", i => ({author: user(i), data: DATA})),
  "PUT member": api("PUT", i => `/rooms/${small(i)}/members/bot`),
  "PUT retention": api("PUT", i => `/rooms/own${i}/retention`, () => ({seconds: 100000})),
  "GET retention": api("GET", i => `/rooms/own${i}/retention`),
  "admin status": admin("/api/status"), "admin picture": admin("/api/picture"), "admin top": admin("/api/top-of-all?limit=1000"),
  "admin tree": admin("/api/tree"), "admin get": admin("/api/get?key=members/hall&limit=1000"), "admin list": admin("/api/list?kind=room&limit=1000"),
  "admin saved": admin("/api/saved?name=stays/bot"), "metrics": admin("/metrics"),
  "delete": socket(i => ({type: "delete", room: "own" + i, number: mine[i].number}), {open: 64}),
  "DELETE member": api("DELETE", i => `/rooms/${small(1000 + i)}/members/bot`),
  "DELETE an author's posts": api("DELETE", i => `/rooms/hall/posts?author=${esc(user(i))}`),
  "DELETE room": api("DELETE", i => `/rooms/own${i}`),
  "DELETE user": api("DELETE", i => `/users/${i ? esc(user(i)) : "bot"}`),
};

const outOfMemory = () => all.filter(i => /run out of memory|OutOfMemoryError/.test(r.logOf(i))), unserved = [], shutOut = [];
for (const [name, {callers, send}] of Object.entries(requests)) {
  if (!RegExp(process.env.ONLY ?? "").test(name) || r.exits.length) continue;
  const began = now(), failedBefore = by.failed;
  let served = 0, tried = 0;
  const isShown = () => served && by.lastAcceptedAt > began + SECONDS * 1000, isOver = () => isShown() || now() - began > PATIENCE || r.exits.length;
  await Promise.race([sleep(2 * PATIENCE), Promise.all(range(callers).map(async i => {
    while (!isOver()) { tried++; if (await send(i)) served++; else await sleep(200); await sleep(1); }
  }))]);
  if (!served) unserved.push(name);
  if (by.lastAcceptedAt <= began + SECONDS * 1000) shutOut.push(name);
  const heaps = await Promise.all(all.map(async i => r.runs(i) ? Math.round((await r.metrics(i)).jvm_memory_used_after_last_gc_bytes / 2 ** 20) : "-"));
  log(`${name}: ${served} of ${tried} served in ${now() - began} ms; heaps ${heaps}; bystanders: ${by.failed - failedBefore} failed,`, r.timings()["bystander's post"] ?? "", r.tally());
}
by.stop();
if (!r.exits.length) await by.readBack();
all.forEach(i => log(troubleIn(i, /OutOfMemory|run out of memory|has ended|ERROR/)));
r.verdict(outOfMemory().length || r.exits.length || unserved.length || shutOut.length || Object.keys(r.wrong).length,
  {outOfMemory: outOfMemory(), exits: r.exits, unserved, shutOut, wrong: r.wrong, bystandersFailedPosts: by.failed});
