// Posts of the built checkout OLD, which gave them no time, must show when they were written, and count as unread.
// That checkout's JavaScript client must work on the new nodes, beside a device that marks what it reads.
import {cluster, client, history, log, must, post, range, ready, sleep, start, stop, token, until, url, verdict} from "../rig/chat.mjs";

const {Tidewire: OldClient} = await import(`${process.env.OLD}/clients/javascript/src/index.js`);
const all = await cluster(3, [], "", process.env.OLD);
await must(1, "PUT", "/rooms/hall/members/ada");
const spans = [];
for (const k of range(3)) {
  const before = Date.now();
  await post("hall", `old ${k}`);
  spans.push([before - 100, Date.now() + 100]);
  await sleep(1000);
}
await Promise.all(all.map(i => stop(i)));
all.forEach(start);
await Promise.all(all.map(ready));

const [asleep] = (await must(1, "GET", "/users/ada/conversations")).conversations;
const older = new OldClient({url: url(2), token: token("ada")}), heard = [];
for (const type of ["post", "read", "live"]) older.on(type, event => heard.push(event.text ?? type));
await until(() => heard.length > 0);
await older.post("hall", "new");
const posts = await history("hall"), newer = client("ada", 3);
await newer.read("hall", posts[1].position);
const [awake] = (await newer.conversations()).conversations;
await older.post("hall", "last");
await until(() => heard.includes("last"));
log(asleep, awake, heard);

const areDated = spans.every(([from, to], k) => from <= posts[k].time && posts[k].time <= to) && posts[3].time > posts[2].time;
const areCounted = asleep.unread === 3 && asleep.last.time === posts[2].time && awake.unread === 2;
const isOldServed = heard.join() === "live,new,last";
verdict(!(areDated && areCounted && isOldServed), JSON.stringify({areDated, areCounted, isOldServed}));
