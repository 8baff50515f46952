import {cut, heal, log, nodes, range, ready, sleep, start, stop} from "./chat.mjs";
import {arg, random, some} from "./storm.mjs";
/** It runs for a tenth of the time, and never stands still for long enough to count as silent. */
export async function starve(i, ms) {
  for (const end = Date.now() + ms; Date.now() < end; await sleep(60)) { nodes[i].kill("SIGSTOP"); await sleep(300 + random() * 500); nodes[i].kill("SIGCONT"); }
}
async function drain(i) { const began = Date.now(); await stop(i, "SIGTERM"); log(i, "has drained in ms", Date.now() - began); }
export async function nemesis(all, faults, n) {
await sleep(8000); let round = 0;
for (const end = Date.now() + 1000 * arg("seconds", 200); Date.now() < end; await sleep(2000 + random() * 4000)) {
  const fault = faults[round++ % faults.length], [a, b, c] = some(all, 3), but = (...x) => all.filter(i => !x.includes(i)), time = 1000 + random() * 7000;
  log(fault, a, b, c, Math.round(time), n);
  if (fault == "pause" || fault == "blink") { for (const _ of range(fault == "blink" ? 4 : 1)) { nodes[a].kill("SIGSTOP"); await sleep(fault == "blink" ? 2000 + random() * 1500 : time); nodes[a].kill("SIGCONT"); await sleep(500); } }
  if (fault == "starve") await starve(a, 15000 + 2 * time);
  if (fault == "starve-kill") await Promise.all([starve(a, 15000 + time), sleep(8000 + time).then(() => stop(b)).then(() => start(b))]), await ready(b);
  if (fault == "isolate") { cut([a], but(a)); await sleep(time); heal(); }
  if (fault == "pair") { cut([a], [b, c]); await sleep(time + 4000); heal(); }
  if (fault == "split") { cut([a, b], but(a, b)); await sleep(14000 + time); heal(); }
  if (fault.startsWith("long")) { // Its seats are replaced after 45 s. Another node dies in the middle of that, and both come back.
    if (fault == "long-kill") await stop(a); else if (fault == "long-pause") nodes[a].kill("SIGSTOP"); else cut([a], but(a));
    await sleep(44500 + time / 2); await stop(b); await sleep(4000); start(b);
    if (fault == "long-kill") start(a); else if (fault == "long-pause") nodes[a].kill("SIGCONT"); else heal(); await ready(a); await ready(b); }
  if (fault == "half") { cut([a, b, c], but(a, b, c)); await sleep(8000 + time); heal(); }
  if (fault == "all") { await Promise.all(all.map(i => stop(i))); all.forEach(i => start(i)); await Promise.all(all.map(ready)); }
  if (fault == "term") { await stop(a, "SIGTERM"); start(a); await ready(a); }
  if (fault == "hasty") { for (const i of [a, b, c]) { await drain(i); start(i); await sleep(random() * 3000); } await Promise.all(all.map(ready)); }
  if (fault == "term-all") { await Promise.all(all.map(drain)); all.forEach(i => start(i)); await Promise.all(all.map(ready)); }
  if (fault == "kill") { await Promise.all([stop(a), stop(b)]); start(a); start(b); await ready(a); await ready(b); }
  if (fault == "gone") { await stop(a); await sleep(12000 + time); await stop(b); await sleep(3000); start(a); start(b); await ready(a); await ready(b); }
  for (const i of all) if (nodes[i].exitCode !== null) { log("exited", i, nodes[i].exitCode); start(i); }
}
return round; }
