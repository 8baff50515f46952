// A few ordinary users, who post, join and sign in at a gentle rate. They show what others' traffic or a fault costs them.
import * as r from "./light.mjs";
const {now, range, pick, time} = r;
export async function bystanders(all, rate = 20) {
  const any = () => pick(all.filter(r.runs)), stored = new Map(), it = {failed: 0, signals: 0, lastAcceptedAt: 0, slowest: {}};
  const users = range(24).map(i => Object.assign(r.client("by" + i, me => me.signIns || !r.runs(all[i % all.length]) ? any() : all[i % all.length],
    m => { if (/gap|interrupted|close/.test(m.type)) { it.signals++; r.count("bystander's " + m.type); } }), {room: "calm" + (i >> 1)}));
  await Promise.all(users.map(me => me.insist({type: "join", room: me.room})));
  let serial = 0;
  const note = (what, began) => { time("bystander's " + what, now() - began); it.slowest[what] = Math.max(it.slowest[what] ?? 0, now() - began); };
  const flows = [r.flow(rate, async () => {
    const me = pick(users), began = now(), key = "b" + ++serial, a = await me.ask({type: "post", room: me.room, text: key, key, after: me.rooms.get(me.room).position});
    if (!a.number) { it.failed++; return r.count(`bystander's post ${a.type} ${a.reason}`); }
    r.noteAccepted(me.room, a.number); stored.set(key, [me.room, a.number]); it.lastAcceptedAt = now(); note("post", began);
  }), r.flow(1, async () => {
    const began = now(), me = r.client("guest" + ++serial, any);
    await r.until(() => me.c.open, 120000, 10); note("sign-in", began);
    const asked = now(); await me.insist({type: "join", room: "guests" + serial % 7}); note("join", asked);
    me.end();
  })];
  it.silence = () => Math.max(...users.map(me => (me.look(), me.silence)));
  it.areLive = () => users.every(me => me.live === 1);
  it.stop = () => flows.forEach(flow => flow.rate = 0);
  it.readBack = async () => {
    const found = new Map();
    for (const room of new Set(users.map(me => me.room))) for (const m of await r.history(any, room)) { if (found.has(m.key)) r.blame("stored twice", m); found.set(m.key, m.number); }
    for (const [key, [room, number]] of stored) if (found.get(key) !== number) r.blame("lost", key, room, number);
    return stored.size;
  };
  return it;
}
/** Prints the counts, the times and the nodes' heaps so often. */
export function report(all, ms = 5000, more = () => "") {
  setInterval(async () => {
    const line = [r.tally(), r.timings(), more()], heaps = await Promise.all(all.map(async i => r.runs(i) ? Math.round((await r.metrics(i)).jvm_memory_used_after_last_gc_bytes / 2 ** 20) : "-"));
    r.log(...line, "heaps", heaps.join());
  }, ms);
}
export const troubleIn = (i, pattern = /ERROR|OutOfMemory|failed:/) => r.logOf(i).split("\n").filter(line => pattern.test(line)).slice(0, 3).map(line => `n${i}: ${line.slice(0, 260)}`).join("\n");
