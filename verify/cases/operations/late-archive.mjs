// The cluster has push, and the export is added in a rolling restart. The control had no push.
import {CONTROL, cluster, history, post, range, ready, sleep, start, stop, troupe, until, verdict} from "../rig/chat.mjs";
import {add, backend, need, webhook} from "../rig/webhook.mjs";

const got = backend(), options = CONTROL ? [] : webhook("missed"), all = await cluster(3, options);
const exported = () => got.flatMap(it => it.events ?? []);
await add("lobby", "ada");
for (const k of range(10)) await post("lobby", `early ${k}`);
await sleep(3000);
options.splice(0, Infinity, ...webhook("export,missed"));
for (const i of all) {
  await stop(i, "SIGTERM");
  start(i);
  await ready(i);
  need((await troupe("status", "--wait", "120", "-c", "c/n1/troupe.properties")).code === 0, "the cluster is not well after a restart");
}
await post("lobby", "late");
need(await until(() => exported().some(it => it.text === "late"), 60000), "the export has not begun");
const earlier = () => new Set(exported().filter(it => it.text?.startsWith("early")).map(it => it.text)).size;
await until(() => earlier() === 10, 30000);
const early = earlier(), gaps = exported().filter(it => it.type === "gap").length;
verdict(early < 10, `The room keeps ${(await history("lobby")).length} posts. The new archive got ${early} of the 10 earlier ones, and ${gaps} gaps.`);
