// Rooms keep more or less than the cluster's 30 s, through a kill and a restore. One node has a small disk, which a noisy
// room fills: 40 other rooms must go on, also with a second node dead, and that node's folder must stop growing.
import crypto from "node:crypto";
import fs from "node:fs";
import {DIR, api, cluster, each, history, log, must, range, ready, sleep, start, stop, troupe, until, verdict} from "../rig/chat.mjs";

const SMALL_MB = 8, faults = [];
const all = await cluster(5, ["--keep-posts", "30"]);
const admin = (i, ...args) => troupe(...args, "-c", `c/n${i}/troupe.properties`);
const settingsOf = i => `${DIR}/c/n${i}/troupe.properties`;
const expect = (what, isSo) => { log(what, isSo ? "holds" : "FAILS"); if (!isSo) faults.push(what); };
const post = (room, bytes = 10, i = 1) => api(i, "POST", `/rooms/${room}/posts`, {author: "bot", text: crypto.randomBytes(bytes / 2).toString("hex")});
const count = async room => (await history(room)).length;
const megabytesOf = i => fs.readdirSync(`${DIR}/c/n${i}/data`, {recursive: true}).filter(name => !name.includes("journal"))
  .reduce((sum, name) => sum + (fs.statSync(`${DIR}/c/n${i}/data/${name}`, {throwIfNoEntry: false})?.size ?? 0), 0) / 2 ** 20;

await stop(5);
fs.appendFileSync(settingsOf(5), `log-disk-mb=${SMALL_MB}\n`);
const limits = {long: {seconds: 86400}, short: {seconds: 5}, small: {seconds: 86400, bytes: 10_000}};
const noisy = range(10).map(k => `noisy-${k}`), quiet = range(40).map(k => `quiet-${k}`);
for (const room of [...noisy, ...quiet]) limits[room] = {seconds: 86400};
await Promise.all(Object.entries(limits).map(([room, own]) => must(1, "PUT", `/rooms/${room}/retention`, own)));
for (const room of ["long", "short", "small", "usual"]) for (const _ of range(30)) await must(1, "POST", `/rooms/${room}/posts`, {author: "bot", text: "x".repeat(1000)});
const posted = Date.now();
await sleep(8000);
expect("with a node dead, a short age", await count("short") === 0 && await count("usual") === 30);
start(5);
await ready(5);

async function flood(megabytes) {
  let refused = 0;
  await each(10, async k => { for (const _ of range(megabytes * 26)) if ((await post(noisy[k], 4000)).status !== 200) refused++; });
  return refused;
}
async function quietRoomsThatAccept() {
  const accepts = room => until(async () => (await post(room)).status === 200, 15000);
  return (await Promise.all(quiet.map(accepts))).filter(Boolean).length;
}
await flood(3 * SMALL_MB);
expect("the small disk is full", await until(() => fs.readFileSync(`${DIR}/n5.log`, "utf8").includes("have reached log-disk-mb")));
expect("all quiet rooms accept beside a full node", await quietRoomsThatAccept() === 40);
const refused = await flood(8 * SMALL_MB);
await sleep(75_000); // Until all of that has left the journal.
log("MiB in each folder:", all.map(i => Math.round(megabytesOf(i))), "after", refused, "refusals");
expect("the full node takes no more", refused === 0 && megabytesOf(5) < Math.min(...[1, 2, 3, 4].map(megabytesOf)) / 2);
await stop(4);
expect("all quiet rooms accept with one node full and one dead", await quietRoomsThatAccept() === 40);
start(4);
await ready(4);

for (const room of noisy) await must(1, "DELETE", `/rooms/${room}/posts`);
expect("erasing frees the full node", await until(() => fs.readFileSync(`${DIR}/n5.log`, "utf8").includes("have room again"), 120_000));
await until(async () => /All is well(?![^]*on its way home)/.test((await admin(1, "status")).out), 60000);
await Promise.all(all.map(i => stop(i)));
for (const i of all) {
  fs.writeFileSync(settingsOf(i), fs.readFileSync(settingsOf(i), "utf8").replace(/^cluster\s*=.*$/m, "cluster=restored"));
  await admin(i, "restore");
}
all.forEach(start);
await Promise.all(all.map(ready));
if ((await admin(1, "status")).out.includes("accept-loss")) await admin(1, "accept-loss");
const [long, usual, small] = await Promise.all(["long", "usual", "small"].map(count));
log(`${Math.round((Date.now() - posted) / 1000)} s after their 30 posts, and restored, the rooms keep`, {long, usual, small});
expect("each room's limits after a restore", long === 30 && usual === 0 && small >= 9 && small <= 12);
expect("the quiet rooms' posts", (await Promise.all(quiet.map(count))).every(it => it >= 2));
expect("the limits as they were set", (await must(2, "GET", "/rooms/small/retention")).bytes === 10_000);
verdict(faults.length > 0, faults.join("; ") || "every room kept what it should, and none was stopped by a full node");
