// With --keep-posts 0, a client is away for 170 s from rooms in which nothing is posted. There is no fault. In the control posts are kept on disk.
import {cluster, client, sleep, until, log, each, brief, verdict, CONTROL} from "../rig/chat.mjs";
await cluster(3, CONTROL ? [] : ["--keep-posts", "0"]);
const gaps = await each(6, async k => { const first = client("u" + k, 1 + k % 3); await first.join("r" + k);
  const resume = first.snapshot(); first.close(); await sleep(170000);
  const c = client("u" + k, 1 + k % 3, {resume}); await until(() => c.of("live").length); log(brief(c)); return c.events.some(e => e.lost); });
verdict(gaps.includes(true), `${gaps.filter(Boolean).length} of 6 clients got a lost gap in a room that has never had a post`);
