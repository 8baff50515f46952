// Retries come at the very end of W1014's longer time, after faults, and with a short retention. Then memory-only nodes are changed to keep posts.
import {cluster, client, api, must, post, history, sleep, until, log, now, each, stop, start, ready, brief, verdict} from "../rig/chat.mjs";
const durable = process.env.KEEP_POSTS !== "0", args = ["--keep-posts", durable ? "2" : "0"], all = await cluster(3, args, "retention-s=5"), bad = [];
const t = now(), at = s => sleep(t + 1000 * s - now()), firsts = await each(30, k => post("r" + k, "first", 1 + k % 3)), up = some => Promise.all(some.map(i => (start(i), ready(i))));
await at(durable ? 30 : 10); await stop(1, "SIGTERM"); await up([1]); await each(15, k => post("r" + k, "other"));
if (durable) { await at(90); await Promise.all(all.map(i => stop(i))); await up(all); } else { await at(28); await stop(2, "SIGTERM"); await up([2]); }
await at(durable ? 126 : 48); await each(15, k => post("r" + 2 * k, "more"));
await each(30, async k => { const again = await post("r" + k, "first", 1 + (k + 1) % 3); if (again.position !== firsts[k].position) bad.push([k, now() - t, again]); }); log("retried after", now() - t, bad);
if (!durable) { const c = client("u", all); await c.join("r0"); await c.join("r1"); await post("r0", "memory"); await sleep(500); const resume = c.snapshot();
  await Promise.all(all.map(i => stop(i, "SIGTERM"))); args[1] = "3600"; await up(all); await post("r0", "disk"); await post("r1", "disk1"); await sleep(8000); await c.leave("r1");
  const d = client("u", all, {resume}); await sleep(4000); log(brief(c)); log(brief(d), (await d.history("r0")).posts.map(p => p.text));
  for (const x of [c, d]) if (x.of("post").filter(p => /disk/.test(p.text)).length !== 2) bad.push("after the change"); }
verdict(bad.length, `${bad.length} went wrong`);
