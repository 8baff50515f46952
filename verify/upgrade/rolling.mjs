// Five nodes go from the checkout OLD to this one under load, one at a time, and one goes back halfway.
// No post may fail, and every client must get every post of its room once, in order, and with no lost gap.
import fs from "node:fs";
import {CONTROL, DIR, ROOT, client, cluster, history, log, nodes, range, ready, sleep, startFrom, stop, troupe, until, verdict} from "../cases/rig/chat.mjs";

const OLD = process.env.OLD, ROOMS = 20, USERS = 60;
const check = (holds, fault) => holds || verdict(true, fault);
const admin = (...words) => troupe(...words, "-c", "c/n1/troupe.properties");
const formats = () => [...new Set(all.map(i => /\d+$/.exec(fs.readFileSync(`${DIR}/c/n${i}/data/format`, "latin1"))[0]))].join();
const logOf = i => fs.readFileSync(`${DIR}/n${i}.log`, "utf8");
const version = async () => JSON.parse((await admin("status", "--json")).out).version;
if (CONTROL) process.env.NODE_JAVA_OPTS = "-Xmx600m -XX:TieredStopAtLevel=1 -Dungated=true";

const all = await cluster(5, [], undefined, OLD);
const users = range(USERS).map(k => Object.assign(client(`user${k}`, all), {room: `room${k % ROOMS}`}));
await Promise.all(users.map(it => it.join(it.room)));
let isPosting = true, accepted = 0, slowest = 0;
const posting = Promise.all(users.map(async (user, k) => {
  for (let count = 0; isPosting; count++, await sleep(200)) {
    const began = Date.now();
    await user.post(user.room, `${k} ${count}`).catch(error => check(false, `A post has failed: ${error.message}`));
    accepted++;
    slowest = Math.max(slowest, Date.now() - began);
  }
}));

async function restart(i, checkout) {
  await stop(i, "SIGTERM");
  startFrom(checkout, i);
  await ready(i).catch(error => check(false, error.message));
  const {code, out} = await admin("status", "--wait", "120");
  check(code === 0, `The cluster is not well: ${out}`);
  log(`n${i} runs the ${checkout === OLD ? "old" : "new"} release. ${accepted} posts so far, the slowest in ${slowest} ms`);
}

const before = {version: await version(), formats: formats()};
for (const i of [1, 2, 3]) await restart(i, ROOT);
const early = await admin("finalize"), changes = early.code !== 0;
log(early.out.trim());
await restart(2, OLD);
for (const i of [4, 5, 2]) await restart(i, ROOT);
check(await version() === before.version && formats() === before.formats, "The version or a format has risen by itself");

const finalized = await admin("finalize");
check(finalized.code === 0, finalized.out);
await sleep(3000);
const after = {version: await version(), formats: formats()};
log(before, "has become", after);
check(after.version === before.version + changes && !after.formats.includes(","), "Not all of it was finalized");

if (changes) {
  await stop(3, "SIGTERM");
  startFrom(OLD, 3);
  check(await until(() => /is in format|turned away .* speaks versions/.test(logOf(3)), 60000), "The old release is not refused on its folder");
  if (nodes[3].exitCode === null) await stop(3);
  fs.rmSync(`${DIR}/c/n3/data`, {recursive: true});
  fs.writeFileSync(`${DIR}/n3.log`, "");
  startFrom(OLD, 3);
  check(await until(() => /turned away .* speaks versions/.test(logOf(3)), 60000), "The old release is not turned away on an empty folder");
  await restart(3, ROOT);
}
isPosting = false;
await posting;

let stored = 0;
for (const room of range(ROOMS).map(k => `room${k}`)) {
  const texts = (await history(room)).map(it => it.text);
  stored += texts.length;
  for (const user of users.filter(it => it.room === room)) {
    check(!user.of("gap").some(it => it.lost), `A client of ${room} has had a lost gap`);
    check(await until(() => user.of("post").map(it => it.text).join() === texts.join()), `A client of ${room} has not had just its posts`);
  }
}
verdict(stored !== accepted, `${accepted} posts were accepted, the slowest in ${slowest} ms, and ${stored} are stored. Every client has had its room's.`);
