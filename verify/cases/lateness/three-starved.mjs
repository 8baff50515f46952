// Three of five nodes get busy neighbours for a minute. No client may move more than twice, and all must be live 10 s afterwards.
// The clients back off and go through the nodes as the libraries do. The control has no neighbours.
import * as r from "../rig/light.mjs";
const {log, now, range, sleep, pick} = r, ROOMS = 100, EACH = 5, CLIENTS = r.knob("CLIENTS", 2500);
r.needCores(8);
const starved = r.cores.slice(0, 3);
r.pin(process.pid, [r.cores[3]]);
await r.cluster(5, {cores: i => i <= 3 ? [starved[i - 1]] : r.cores.slice(2 * i - 4, 2 * i - 2), processors: i => i <= 3 ? 1 : 2, heap: 1024});
const all = [];
await r.pool(range(CLIENTS), 100, async u => {
  let attempt = u, failures = 0, node;
  const me = all[u] = r.client("u" + u, () => attempt++ % 5 + 1, (m, me) => {
    if (m.type !== "signed_in" || me.c.node === node) return;
    me.moves = node === undefined ? 0 : me.moves + 1;
    node = me.c.node;
  });
  me.pause = () => {
    if (me.signedInAt > me.dialledAt && now() - me.signedInAt > 30000) failures = 0;
    return Math.min(200 * 2 ** failures++, 5000) * (0.5 + Math.random());
  };
  await r.until(() => me.c.open, 60000, 20);
  await Promise.all(range(EACH).map(k => me.insist({type: "join", room: "r" + (u * EACH + k) % ROOMS})));
});
let keys = 0;
r.flow(r.knob("RATE", 200), async () => {
  const me = pick(all), [room, {position}] = pick([...me.rooms]), began = now();
  const a = await me.ask({type: "post", room, text: "x".repeat(100), key: "k" + ++keys, after: position});
  if (a.number) r.time("post", now() - began);
});
const live = () => all.filter(me => me.live === EACH).length, mostMoves = () => Math.max(...all.map(me => me.moves));
async function watch(seconds) {
  for (let left = seconds; left > 0; left -= 5) {
    await sleep(5000);
    log({live: live(), onNodes: range(5).map(i => all.filter(me => me.c.open && me.c.node === i + 1).length), mostMoves: mostMoves()}, r.timings(), r.tally());
  }
}
await watch(10);
if (live() < CLIENTS) r.cannot("the nodes do not carry the calm load on this machine");
all.forEach(me => { me.moves = 0; });
const end = r.CONTROL ? () => {} : r.neighbours(starved, r.knob("NEIGHBOURS", 12));
await watch(r.knob("FOR", 60));
end();
const endedAt = now(), isBack = await r.until(() => live() === CLIENTS, 10000);
const moved = [1, 2].map(times => all.filter(me => me.moves === times).length);
r.verdict(!isBack || mostMoves() > 2 || Object.keys(r.wrong).length,
  `${live()} of ${CLIENTS} clients are live ${now() - endedAt} ms afterwards. ${moved[0]} moved once, ${moved[1]} twice, and none more than ${mostMoves()} times ${JSON.stringify(r.wrong)}`);
