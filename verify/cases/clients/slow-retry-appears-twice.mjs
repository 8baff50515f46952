// A link fails after a post was published, and returns within the key's minute. It stalls again just as the retry leaves. The control's does not.
import {cluster, client, tapped, link, history, sleep, until, now, log, verdict, CONTROL} from "../rig/chat.mjs";
await cluster(3);
const bob = tapped("bob", 2);
const counts = await Promise.all([[45, 20], [45, 35], [50, 30], [25, 55]].map(async ([away, stall, patienceMs = 300_000], i) => {
  const room = "r" + i, l = link(10 + i), ada = client("ada" + i, 10 + i, {patienceMs}), seen = () => bob.frames.filter(e => e.type === "post" && e.room === room);
  await bob.join(room); await ada.join(room);
  l.state = "deaf";
  const began = now(), posted = ada.post(room, "I owe you 10").then(() => "accepted", e => e.message);
  if (!await until(() => seen().length)) throw Error("the first try was not published");
  l.drop();
  await sleep(1000 * away);
  let leftAt;
  ada.on("signed_in", () => { if (leftAt) return; leftAt = now() - began; if (!CONTROL) l.state = "stalled"; });
  l.heal();
  await until(() => leftAt, 40_000);
  if (!CONTROL) await sleep(1000 * stall);
  l.heal();
  const outcome = await posted; await sleep(3000);
  const kept = (await history(room)).length;
  log({patienceMs, away, stall, leftAt, outcome, publishedAt: seen().map(e => e.at - began), kept, bobsEvents: bob.of("post").filter(e => e.room === room).length});
  return kept;
}));
verdict(counts.some(n => n !== 1), `each post() is in its room's history so often: ${counts}`);
