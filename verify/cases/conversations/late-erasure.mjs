// A user's erasure is under way on a node that is then paused, cut off or killed. The backend repeats it elsewhere, gets its 204,
// and uses the name again. When that node goes on, it must take none of the later posts and memberships.
import {allowCuts, api, cluster, cut, each, heal, history, log, must, nodes, range, ready, sleep, start, stop, until, verdict} from "../rig/chat.mjs";

const ROOMS = 150, wrong = [];
const faults = {
  pause: [() => nodes[1].kill("SIGSTOP"), () => nodes[1].kill("SIGCONT")],
  cut: [() => cut([1], [2, 3, 4]), heal],
  kill: [() => stop(1), () => start(1)],
};
allowCuts(4);
await cluster(4);
for (const [user, [harm, mend]] of Object.entries(faults)) {
  const room = k => `${user}-${k}`, inLanes = task => each(15, async lane => { for (let k = lane; k < ROOMS; k += 15) await task(k); });
  const post = (k, text) => must(2, "POST", `/rooms/${room(k)}/posts`, {author: user, text, key: text});
  const textsOf = async k => (await history(room(k), 2)).map(it => it.text).join();
  await inLanes(async k => { await must(2, "PUT", `/rooms/${room(k)}/members/${user}`); await post(k, "earlier"); });

  const first = api(1, "DELETE", `/users/${user}`, undefined, 5000); // Its caller gives it up.
  if (!await until(async () => !(await must(2, "GET", `/users/${user}/conversations?limit=1`)).conversations.length, 60000)) throw Error("it has not begun");
  await harm();
  await must(2, "DELETE", `/users/${user}`);
  await inLanes(k => post(k, "later"));
  await must(2, "PUT", `/rooms/${room(ROOMS)}/members/${user}`);
  await mend();
  await ready(1);
  const {status} = await first;
  if (status === 204) log(`${user}: the first request has ended before the fault`);
  await sleep(8000);

  const spared = (await Promise.all(range(ROOMS).map(textsOf))).filter(it => it === "later").length;
  const {conversations} = await must(2, "GET", `/users/${user}/conversations`);
  log(`${user}: the first request got ${status}; ${spared} of ${ROOMS} rooms have just the later post, and the user is in ${conversations.length}`);
  if (spared < ROOMS || conversations.length !== 1) wrong.push(user);
}
verdict(wrong.length, wrong.length ? `later posts or members were taken after: ${wrong}` : "nothing later was taken");
