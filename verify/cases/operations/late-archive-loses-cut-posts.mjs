// An archive is added to a cluster that has push, and its backend answers 503 at first. The posts that were kept then must wait for it,
// also in rooms that are used meanwhile. In the control the rooms get only new posts.
import {CONTROL, api, cluster, history, log, must, range, ready, setUp, sleep, start, stop, until, verdict, lines} from "../rig/chat.mjs";
import {backend, need, webhook} from "../rig/webhook.mjs";

const KEEP = +(process.env.KEEP_POSTS ?? 3600), archived = new Set(), gaps = [];
let isDown = true, refusals = 0;
backend(({events}) => {
  if (events && isDown) return refusals++, {status: 503};
  events?.forEach(it => it.type === "gap" ? gaps.push(it) : it.text && archived.add(it.text.split(" ")[0]));
});
const args = ["--keep-posts", String(KEEP), ...webhook("missed")], all = await cluster(3, args);
const say = (room, text) => must(1, "POST", `/rooms/${room}/posts`, {author: "ci", text: text + " " + "x".repeat(1000)});
const uses = {
  "size-plain": async () => {},
  "size-edited-before": async () => {},
  "size-read": room => history(room),
  "size-edit": (room, last) => must(1, "PUT", `/rooms/${room}/posts/${last}`, {text: "edited", key: "e"}),
  "size-delete": (room, last) => must(1, "DELETE", `/rooms/${room}/posts/${last}`),
  "size-raise": room => must(1, "PUT", `/rooms/${room}/retention`, {bytes: 1e6}),
  "age-plain": async () => {},
  "age-read": room => history(room),
  "age-edit": (room, last) => must(1, "PUT", `/rooms/${room}/posts/${last}`, {text: "edited", key: "e"}),
  "age-delete-old": (room, last, first) => api(1, "DELETE", `/rooms/${room}/posts/${first}`),
  "age-raise": room => must(1, "PUT", `/rooms/${room}/retention`, {seconds: 3600}),
}, rooms = Object.keys(uses).filter(it => process.env.AGE || it.startsWith("size")), AGE = +(process.env.AGE ?? 0), first = {}, forAll = f => Promise.all(rooms.map(f));
await sleep(2000);
await forAll(room => must(1, "PUT", `/rooms/${room}/retention`, room.startsWith("size") ? {bytes: 10000} : {seconds: AGE}));
await forAll(async room => { for (const k of range(5)) { const {number} = await say(room, `${room}/${k}`); first[room] ??= number; } });
await must(1, "PUT", `/rooms/size-edited-before/posts/${first["size-edited-before"]}`, {text: "size-edited-before/0 edited", key: "e"});
const postedAt = Date.now();
await sleep(3000);
await Promise.all(all.map(i => stop(i, "SIGTERM")));
args.splice(2, 4, ...webhook("export,missed"));
all.forEach(start);
await Promise.all(all.map(ready));
need(await until(() => refusals, 30000), "the archive was not tried");
await forAll(async room => need((await history(room)).length === 5, "the posts had expired before every node had the archive"));
log("every node has the archive, and all posts are kept");
await sleep(Math.max(0, postedAt + 1000 * (AGE + 10) - Date.now()));
await forAll(async room => {
  let last;
  for (const k of range(14)) last = (await say(room, "new" + k)).number;
  await sleep(2000);
  if (!CONTROL) await uses[room](room, last, first[room]);
});
await sleep(1000 * (process.env.DOWN ?? 8));
isDown = false;
log("the backend is back");
await until(() => lines("n1.log").some(it => it.includes("has all posts")), 150000);
lines("n1.log").filter(it => it.includes("LateArchive")).slice(-1).forEach(it => log(it.slice(0, 170)));
const lacking = Object.fromEntries(rooms.map(room => [room, range(5).filter(k => !archived.has(`${room}/${k}`)).length]));
verdict(Object.values(lacking).some(it => it), `Of five kept posts each, the archive lacks ${JSON.stringify(lacking)}. It has ${gaps.length} gaps.`);
