// Posts whose answer is lost, by clients of this checkout and of OTHER, a second one. KEEP_POSTS goes to --keep-posts.
import {cluster, tapped, link, history, sleep, until, now, log, verdict, url, token, Tidewire} from "../rig/chat.mjs";
const kinds = {own: Tidewire, ...process.env.OTHER && {other: (await import(`${process.env.OTHER}/clients/javascript/src/index.js`)).Tidewire}};
await cluster(3, process.env.KEEP_POSTS ? ["--keep-posts", process.env.KEEP_POSTS] : []);
const bob = tapped("bob", 2), plans = [[0, 20], [5, 20], ["silent", 20], ["silent", 20], ["silent", 20], ["silent", 300], [16, 300], [30, 300], [45, 300], [85, 300]];
await bob.join("x"); log(bob.frames[0]);
const bad = await Promise.all(Object.keys(kinds).flatMap(k => plans.map(p => [k, ...p])).map(async ([kind, away, patience], i) => {
  const room = "r" + i, l = link(10 + i);
  let tries = 0;
  const ada = new kinds[kind]({url: () => url(away === "silent" && tries++ ? 3 : 10 + i), token: () => token("ada" + i), patienceMs: 1000 * patience});
  await bob.join(room); await ada.join(room); await sleep(i % 10 * 1100);
  l.state = "deaf";
  const began = now(), posted = ada.post(room, "x").then(() => "accepted", e => e.reason + (e.mayTakeEffect ? "?" : "!")).then(o => [o, now() - began]);
  if (!await until(() => bob.frames.some(e => e.type === "post" && e.room === room))) throw Error("not published");
  if (away !== "silent") { l.drop(); await sleep(1000 * away); l.heal(); }
  const [outcome, ms] = await posted; await sleep(15_000);
  const kept = (await history(room)).length;
  log({kind, away, patience, outcome, ms, kept});
  return kind === "own" && (kept !== 1 || outcome.endsWith("!"));
}));
verdict(bad.includes(true), "of this checkout's client, " + bad.filter(Boolean).length + " posts were wrong");
