// Times edits, deletions and the erasure of a user, in a cluster with ROOMS small rooms and one of POSTS posts.
import {api, client, cluster, each, log, must, range, verdict} from "../rig/chat.mjs";

const ROOMS = Number(process.env.ROOMS ?? 10_000), POSTS = Number(process.env.POSTS ?? 50_000), EDITS = 300, LANES = 64;
const all = await cluster(3), faults = [];
const post = (k, room, author) => must(all[k % 3], "POST", `/rooms/${room}/posts`, {author, text: `post ${k} `.repeat(10)});
const inLanes = (count, work) => each(LANES, async lane => { for (let k = lane; k < count; k += LANES) await work(k); });
async function time(what, count, work) {
  const took = [];
  for (const k of range(count)) {
    const began = performance.now();
    await work(k);
    took.push(performance.now() - began);
  }
  const first = took[0], at = share => took.sort((a, b) => a - b)[Math.floor(share * count)].toFixed(1);
  log(`${what}: the first took ${first.toFixed(1)} ms, the median ${at(0.5)}, the slowest 1% ${at(0.99)}`);
}
async function erase(path) {
  const answer = await api(1, "DELETE", path);
  if (answer.status !== 204) faults.push(`${path}: ${answer.status}`);
}

await must(1, "PUT", "/rooms/large/members/ada?history=all");
const numbers = [];
await inLanes(POSTS, async k => k % 10 ? post(k, "large", "bob") : numbers.push((await post(k, "large", k % 20 ? "mal" : "eve")).number));
await inLanes(ROOMS, k => post(k, `room-${k}`, k % 100 ? "bob" : "mal"));
const ada = client("ada", 2, {framesPerSecond: 45}), spread = k => numbers[(k * 7919) % numbers.length];

await time("a post", EDITS, k => post(k, "large", "bob"));
await time("a page of history", 50, () => must(1, "GET", "/rooms/large/posts"));
await time("an edit of an old post", EDITS, k => must(1, "PUT", `/rooms/large/posts/${spread(k)}`, {text: `edit ${k}`, key: `edit ${k}`}));
await time("a deletion", EDITS, k => must(1, "DELETE", `/rooms/large/posts/${spread(k + EDITS)}`));
await time("a page of history behind those", 50, () => must(1, "GET", "/rooms/large/posts"));
await time("a list of conversations", 20, () => ada.conversations());
await time("erasing a user", 1, () => erase("/users/mal"));
await time("the next page of history", 20, () => must(1, "GET", "/rooms/large/posts"));
await time("erasing the large room", 1, () => erase("/rooms/large"));
await time("its first page of history", 1, () => must(1, "GET", "/rooms/large/posts"));
const left = await Promise.all(range(ROOMS / 100).map(k => must(1, "GET", `/rooms/room-${100 * k}/posts`)));
if (left.some(page => page.posts.length)) faults.push("the user has posts left");
verdict(faults.length > 0, faults.join("; ") || "all was done");
