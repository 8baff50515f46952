// An archive is added to a cluster that has push, and its backend answers 503 at first. The posts that were kept then must wait for it.
// In the control the cluster had no webhook before.
import fs from "node:fs";
import {CONTROL, DIR, cluster, history, log, must, range, ready, sleep, start, stop, troupe, until, verdict} from "../rig/chat.mjs";
import {backend, need, webhook} from "../rig/webhook.mjs";

const KEEP = 40, archived = new Set(), gaps = [];
let isDown = true, refusals = 0;
backend(({events}) => {
  if (events && isDown) return refusals++, {status: 503};
  events?.forEach(it => it.type === "gap" ? gaps.push(it) : archived.add(it.text));
});
const args = ["--keep-posts", String(KEEP), ...CONTROL ? [] : webhook("missed")];
const all = await cluster(3, args);
await sleep(2000);
for (const k of range(20)) await must(1, "POST", `/rooms/r${k % 4}/posts`, {author: "ci", text: `p${k}`});
await sleep(3000);
await Promise.all(all.map(i => stop(i, "SIGTERM")));
args.splice(2, 4, ...webhook("export,missed"));
all.forEach(start);
await Promise.all(all.map(ready));
need(await until(() => refusals, 20000), "the archive was not tried");
need((await history("r0")).length === 5, "the posts had expired before every node had the archive");
log("every node has the archive, and all posts are kept");
await sleep(1000 * (process.env.DOWN ?? 90));
log((await troupe("status", "-c", "c/n1/troupe.properties")).out.split("\n").slice(5).join("\n"));
isDown = false;
const said = () => fs.readFileSync(`${DIR}/n1.log`, "utf8").split("\n").filter(it => it.includes("LateArchive"));
await until(() => archived.size === 20 || said().some(it => it.includes("has all posts")), 200000);
said().forEach(it => log(it.slice(0, 170)));
verdict(archived.size < 20, `The archive has ${archived.size} of 20 posts, and ${gaps.length} gaps.`);
