// Rooms, users and posts are erased and used again without rest, through any node and often with no patience, while nodes fail.
// Every try that was ever sent keeps arriving again, as from a proxy that has held it.
// After a 204 nothing earlier may be left, and no old try may take a later post, member, mark or limit.
import {nemesis} from "../rig/nemesis.mjs";
import {allowCuts, api, cluster, each, request, sleep, verdict} from "../rig/chat.mjs";
import {any, arg, some, troupe, violation, wrong} from "../rig/storm.mjs";
const N = +arg("nodes", 5), NAMES = +arg("names", 24), faults = some(arg("faults", "pause,isolate,kill,starve,pair,blink,term,split,all").split(","), Infinity);
const SHAPES = [it => `/rooms/${it}/posts`, it => `/rooms/${it}/posts?author=${it}`, it => `/rooms/${it}`, it => `/users/${it}`];
allowCuts(N);
const all = await cluster(N, ["--keep-posts", "36000"], "shards=64 repair-after-s=10");
const n = {erasures: 0, newTags: 0, lateTries: 0, spared: 0}, ok = r => r.status >= 200 && r.status < 300 && r.status !== 202;
let running = true;
async function untilOk(what, ask) {
  for (const end = Date.now() + 240000; Date.now() < end; await sleep(100)) { const r = await ask(); if (ok(r)) return r; }
  verdict(true, `no answer to ${what}: ${await troupe(1, "status")}`);
}
const insist = (method, path, body) => untilOk(path, () => api(any(all), method, path, body, 5000));

await Promise.all([nemesis(all, faults, n).then(rounds => { n.faults = rounds; running = false; }), each(NAMES, async k => {
  const name = `x${k}`, room = `/rooms/${name}`, held = [];
  async function inTwoSteps(method, path, body) {
    const tags = [];
    await untilOk(path, async () => {
      const r = await request(any(all), method, path, body, Math.random() < 0.3 ? 5 + Math.random() * 100 : 12000, tags.at(-1));
      if (r.offered && !ok(r) && r.offered !== tags.at(-1)) n.newTags += tags.push(r.offered) > 1;
      return r;
    });
    held.push(...[undefined, ...tags].map(tag => [method, path, body, 12000, tag]));
  }
  const proxy = (async () => { for (; running; await sleep(Math.random() * 400)) if (held.length) n.lateTries++, await request(any(all), ...any(held.slice(-12))); })();
  for (let cycle = 0; running; cycle++) {
    const texts = [0, 1, 2].map(it => `${cycle}.${it}`), seconds = 50000 + cycle;
    let position;
    await insist("PUT", `${room}/members/${name}`);
    await inTwoSteps("PUT", `${room}/retention`, {seconds});
    for (const text of texts) ({position} = await insist("POST", `${room}/posts`, {author: name, text, key: text}));
    await insist("PUT", `${room}/reads/${name}`, {position});
    await sleep(Math.random() < 0.2 ? 8000 : Math.random() * 1500);

    const {posts} = await insist("GET", `${room}/posts`), limit = await insist("GET", `${room}/retention`), {conversations} = await insist("GET", `/users/${name}/conversations`);
    if (posts.map(it => it.text).join() !== texts.join()) violation("posts", name, texts, posts.map(it => it.text));
    if (limit.seconds !== seconds) violation("limit", name, seconds, limit);
    if (conversations[0]?.read !== position || conversations[0].unread !== 0) violation("membership or mark", name, position, conversations);
    n.spared++;

    const shape = (k + cycle) % SHAPES.length;
    await inTwoSteps("DELETE", SHAPES[shape](name)); n.erasures++;
    const left = await insist("GET", `${room}/posts`), list = await insist("GET", `/users/${name}/conversations`);
    if (left.posts.length) violation("posts are left", SHAPES[shape](name), left.posts);
    if (shape < 2 ? list.conversations.length !== 1 || list.conversations[0].last : list.conversations.length) violation("the list", SHAPES[shape](name), list);
  }
  await proxy;
})]);
verdict(wrong.length || !n.erasures || !n.lateTries, `${wrong.length} violations in ${JSON.stringify(n)}`);
