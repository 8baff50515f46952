// Five nodes on eight cores, of which n1 has two to itself. All readers are on n1, and the authors of their rooms are on the others.
// Every twentieth reader is timed against the authors' receipts. The rest read their posts without decoding them.
import * as r from "./light.mjs";
const {log, now, range, sleep, pick} = r;
export async function audience({readers, rooms, each, bytes = 100, nice = true}) {
  r.needCores(8);
  const own = r.cores.slice(0, 2), others = [2, 3, 4, 5], names = range(rooms).map(i => "r" + i), text = "x".repeat(bytes), all = [];
  r.pin(process.pid, r.cores.slice(2, 4));
  await r.cluster(5, {cores: i => i === 1 ? own : r.cores.slice(4, 8), heap: i => i === 1 ? 2400 : 512, nice});
  const authors = names.map((room, i) => Object.assign(r.client("author" + i, () => others[i % 4]), {room}));
  await r.pool(authors, 40, me => me.insist({type: "join", room: me.room}));
  await r.pool(range(readers), 200, async u => {
    // One that is sent away goes to another node, as it would behind a proxy.
    const me = all[u] = r.client("u" + u, me => me.signIns ? pick(others) : 1, (m, me) => {
      if (!me.isTimed) return me.c.skipsPosts && me.rooms.clear();
      if (m.id !== undefined) return;
      if (me.lacksSince) me.mute = Math.max(me.mute, now() - Math.max(me.heardAt, me.lacksSince));
      me.heardAt = now();
      me.lacksSince = Math.min(...[...me.rooms].map(([name, room]) => room.liveAt !== undefined && r.accepted.get(name)?.get(room.number + 1) || Infinity));
    });
    await r.until(() => me.c.open, 60000, 20);
    await Promise.all(range(each).map(k => me.insist({type: "join", room: names[(u * each + k) % rooms]})));
    Object.assign(me, {isTimed: u % 21 === 0, mute: 0});
    if (!me.isTimed) { me.c.skipsPosts = true; me.rooms.clear(); }
  });
  log("joined", r.tally()); r.own.stall = 0;
  const timed = all.filter(me => me.isTimed);
  let keys = 0;
  const posting = r.flow(0, async () => {
    const me = pick(authors), began = now(), a = await me.ask({type: "post", room: me.room, text, key: "k" + ++keys, after: me.rooms.get(me.room).position});
    if (a.number) { r.noteAccepted(me.room, a.number); r.time("post", now() - began); }
  });
  r.flow(10, async () => { const began = now(); if ((await pick(timed).ask({type: "ping"})).type === "done") r.time("ping", now() - began); });
  const behind = me => Math.max(...[...me.rooms].map(([name, room]) => now() - (r.accepted.get(name)?.get(room.number + 1) ?? now())));
  const figures = () => {
    timed.forEach(me => me.look());
    return {late: timed.filter(me => me.silence > 5000).length, longestMs: Math.max(...timed.map(me => me.silence)), withNoFrameMs: Math.max(...timed.map(me => me.mute)),
      behindMs: timed.map(behind).sort((a, b) => a - b)[timed.length >> 1], onN1: timed.filter(me => me.c.open && me.c.node === 1).length, live: timed.filter(me => me.live === each).length};
  };
  async function watch(seconds) {
    for (let left = seconds; left > 0; left -= 5) {
      const cpu = r.usage(1).cpuS, ownCpu = process.cpuUsage();
      await sleep(5000);
      const spent = process.cpuUsage(ownCpu);
      log(figures(), "cores of n1:", ((r.usage(1).cpuS - cpu) / 5).toFixed(2), "of this script:", ((spent.user + spent.system) / 5e6).toFixed(2), r.timings(), r.tally());
    }
  }
  function judge() {
    const found = figures();
    if (r.own.stall > 1500) r.cannot(`this script stood still for ${r.own.stall} ms`);
    log(r.logOf(1).split("\n").filter(line => /NodeDeparture|ERROR|has ended/.test(line)).slice(0, 6).map(line => line.slice(0, 220)).join("\n"));
    r.verdict(found.late > 0 || Object.keys(r.wrong).length,
      `${found.late} of ${timed.length} timed clients lacked an accepted post for over 5 s with no signal. The longest wait was ${found.longestMs} ms, and ${found.withNoFrameMs} ms with no frame at all ${JSON.stringify(r.wrong)}`);
  }
  const isUpToDate = () => timed.every(me => behind(me) < 2000);
  return {own, all, timed, authors, posting, watch, judge, figures, isUpToDate};
}
/** L763: n1 gets busy neighbours on its two cores. The control has none. */
export async function starve(nice) {
  const it = await audience({readers: 2000, rooms: 100, each: 5, nice});
  it.posting.rate = r.knob("RATE", 600);
  await it.watch(5);
  if (!r.CONTROL) r.neighbours(it.own, r.knob("NEIGHBOURS", 24));
  await it.watch(r.knob("FOR", 25));
  it.judge();
}
