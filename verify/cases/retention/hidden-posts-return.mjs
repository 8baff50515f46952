// No fault. A room is over its size, so its oldest posts have left its history. One edit of its newest post must not bring them back.
// The control edits nothing.
import {cluster, CONTROL, history, log, must, range, sleep, verdict} from "../rig/chat.mjs";

await cluster(3, [], "shards=16");
await must(1, "PUT", "/rooms/r/retention", {seconds: 86400, bytes: 400_000});
let count = 0;
const add = async n => { for (const _ of range(n)) await must(1, "POST", "/rooms/r/posts", {author: "ada", text: `${count++} `.padEnd(1000, "x")}); };
const oldest = async () => parseInt((await history("r"))[0].text);
await add(420);
await oldest();
await sleep(12000);
await oldest();
await sleep(3000);
await add(15);
const before = await oldest();
if (!CONTROL) await must(1, "PUT", `/rooms/r/posts/${(await history("r")).at(-1).number}`, {text: "a typo mended", key: "e"});
await sleep(5000);
const after = await oldest();
verdict(after < before, `the oldest post was number ${before}, and is now number ${after}`);
