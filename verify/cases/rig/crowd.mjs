// Crowds sign in to n1 in waves. Amid each wave some users sign in on a laptop, and each of them has had a phone on n2 for long.
import * as r from "./light.mjs";
const {knob, log, now, range, sleep} = r;
export async function probesInACrowd(onSignedIn, {waves, isBusy}) {
  r.needCores(4);
  r.pin(process.pid, r.cores.slice(0, 1));
  await r.cluster(3, {cores: i => i === 1 ? r.cores.slice(1, 2) : r.cores.slice(2, 4), processors: i => i === 1 ? 1 : 2, heap: 1024, args: ["--frames-per-second", "10000"]});
  const probes = range(40).map(i => ({user: "p" + i, room: "own" + i}));
  for (const p of probes) p.phone = r.client(p.user, () => 2, m => { if (m.type === "presence" && m.sessions === 2) p.presentAt ??= now(); });
  await Promise.all(probes.map(async p => {
    await p.phone.insist({type: "join", room: p.room});
    p.position = (await p.phone.insist({type: "post", room: p.room, text: "hello"})).position;
    p.phone.c.send({type: "watch", user: p.user});
  }));
  const bots = range(isBusy ? 200 : 0).map(i => Object.assign(r.client("bot" + i, () => 1), {room: "busy" + i}));
  await Promise.all(bots.map(me => me.insist({type: "join", room: me.room})));
  bots.forEach(me => { me.c.skipsPosts = true; me.rooms.clear(); });
  const posting = r.flow(isBusy ? knob("RATE", 20000) : 0, () => { const me = r.pick(bots); me.c.send({type: "post", id: 1, room: me.room, text: "a post of a busy hour"}); });
  setInterval(() => log(r.tally()), 5000);
  await sleep(3000);
  const jobs = [], began = now();
  function openLaptop(p) {
    p.laptop = r.client(p.user, () => 1, m => { if (m.type === "read") p.toldAt ??= now(); if (/close|gap|interrupted/.test(m.type)) p.wasWarned = true; });
    jobs.push(r.until(() => p.laptop.live, 90000, 5).then(() => onSignedIn(p)));
  }
  for (const wave of range(waves)) {
    r.gate.waiting = [];
    const crowd = range(1800).map(u => r.client(`u${wave}-${u}`, () => 1));
    probes.filter((_, i) => i % waves === wave).forEach(openLaptop);
    await r.until(() => r.gate.waiting.length >= 1800, 5000, 10);
    const greetings = r.gate.waiting;
    r.gate.waiting = undefined;
    greetings.forEach(greet => greet());
    await r.until(() => crowd.every(me => me.c.open), 60000, 20);
  }
  if (!waves) for (const p of probes) { openLaptop(p); await sleep(130); }
  await Promise.all(jobs);
  log(`${1800 * waves} others have signed in within ${now() - began} ms`);
  await r.until(() => probes.every(p => p.presentAt), 90000);
  posting.rate = 0;
  return probes;
}
/** CNV-5: each laptop must be told of the mark that its phone makes so long after the laptop's `watch_reads` was done. */
export async function readNotices(waitMs, crowd) {
  const probes = await probesInACrowd(async p => {
    await p.laptop.insist({type: "watch_reads"});
    p.wasWarned = false;
    await sleep(waitMs);
    p.mark = (await p.phone.insist({type: "read", room: p.room, position: p.position})).type;
  }, crowd);
  await r.until(() => probes.every(p => p.toldAt), 15000);
  const owed = probes.filter(p => p.mark === "done" && !p.wasWarned), untold = owed.filter(p => !p.toldAt);
  if (!owed.length) r.cannot("no laptop was owed a notice");
  r.verdict(untold.length, `${untold.length} of ${owed.length} laptops were never told of a mark that was done, and had no close and no gap`);
}
