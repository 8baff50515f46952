// L2616. Four requests are timed in a room with SIZE posts or members, and in one with ten times as many. Their medians may at most double.
// Each follows a fresh change, where one could make it dearer. In the control both rooms have the same size.
import * as r from "../rig/light.mjs";
const {knob, log, range, pick} = r;
const SIZE = knob("SIZE", 8000), all = await r.cluster(3, {heap: 1024, args: ["--frames-per-second", "100000"]}), any = () => pick(all);
const sizes = {small: SIZE, large: r.CONTROL ? SIZE : 10 * SIZE}, bot = r.client("bot", () => 1), numbers = {};
await r.until(() => bot.c.open);
let serial = 0;
async function fill(room, count, text) {
  await bot.insist({type: "join", room});
  numbers[room] = [];
  await r.pool(range(count), 400, async () => numbers[room].push((await bot.insist({type: "post", room, text})).number));
}
const edit = room => bot.insist({type: "edit", room, number: pick(numbers[room]), text: "new", key: "e" + ++serial, after: bot.rooms.get(room).position});
for (const [name, size] of Object.entries(sizes)) {
  await r.must(any, "PUT", `/rooms/unread-${name}/members/reader-${name}`);
  await fill("unread-" + name, size / 8, "x".repeat(2000));
  await fill("long-" + name, size, "short");
  await r.must(any, "POST", `/rooms/erased-${name}/posts`, {author: "ada", text: "It stays"});
  await fill("erased-" + name, size, "spam");
  await r.must(any, "DELETE", `/rooms/erased-${name}/posts?author=bot`);
  await r.pool(range(size), 300, i => r.must(any, "PUT", `/rooms/crowd-${name}/members/u${i}`));
  log("the", name, "rooms are filled");
}
const get = async (path, isRight) => { const answer = await r.must(2, "GET", path); if (!isRight(answer)) r.blame("wrong answer", path, answer.total); };
const added = {small: 0, large: 0};
const requests = {
  "an unread count beside an edit": [name => edit("unread-" + name), name => get(`/users/reader-${name}/conversations`, it => it.conversations[0].unread > 900)],
  "a page of members": [name => r.must(any, "PUT", `/rooms/crowd-${name}/members/v${added[name]++}`),
    name => get(`/rooms/crowd-${name}/members?limit=10&after=u5000`, it => it.users.length === 10 && (!it.complete || it.total === sizes[name] + added[name]))],
  "a page of history after an erasure": [() => {}, name => get(`/rooms/erased-${name}/posts`, it => it.posts.length === 1)],
  "an edit in a long run": [() => {}, name => edit("long-" + name)],
};
const dearer = [];
for (const [what, [change, request]] of Object.entries(requests)) {
  const times = {small: [], large: []};
  for (const _ of range(61)) for (const name in sizes) {
    await change(name);
    const began = performance.now();
    await request(name);
    times[name].push(performance.now() - began);
  }
  const [small, large] = Object.values(times).map(it => it.toSorted((a, b) => a - b)[30]);
  log(`${what}: ${small.toFixed(1)} and ${large.toFixed(1)} ms; the first took ${times.small[0].toFixed(0)} and ${times.large[0].toFixed(0)}`);
  if (large > 2 * small) dearer.push(what);
}
r.verdict(dearer.length || Object.keys(r.wrong).length, {dearer, wrong: r.wrong});
