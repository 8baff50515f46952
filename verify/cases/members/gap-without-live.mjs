// A user leaves a room and joins it again at once. Its other devices only read.
import {cluster, raw, api, must, post, token, sleep, until, log, brief, each, range, verdict, CONTROL} from "../rig/chat.mjs";
await cluster(3);
const N = 40; let stuck = 0, all = 0;
for (const how of (process.env.HOW ?? "socket api both socket").split(" ")) {
  const tag = how + all, room = k => `${tag}r${k}`, user = k => `${tag}u${k}`;
  await each(N, k => must(1, "PUT", `/rooms/${room(k)}/members/${user(k)}`));
  const cs = await each(N, k => each(3, i => raw(i + 1, {token: token(user(k))})));
  await until(() => cs.flat().every(c => c.of("live").length));
  await each(N, k => post(room(k), "hello"));
  await until(() => cs.flat().every(c => c.of("post").length));
  await sleep(3000);
  await each(N, async k => {
    const phone = cs[k][0], path = `/rooms/${room(k)}/members/${user(k)}`;
    const leave = how === "api" ? api(1, "DELETE", path) : phone.ask({type: "leave", room: room(k)});
    if (CONTROL) { await leave; await sleep(1000); } else if (how !== "socket") await sleep(k % 10);
    await (how === "api" ? api(1, "PUT", path) : cs[k][how === "both" ? 1 : 0].ask({type: "join", room: room(k)}));
    await leave;
  });
  await sleep(Number(process.env.WAIT ?? 6) * 1000);
  const bad = cs.flat().filter(c => c.events.findLast(e => ["gap", "live", "left"].includes(e.type))?.lost === false);
  await each(N, k => post(room(k), "later")); await sleep(1000);
  const shapes = {}; cs.flat().forEach(c => { const s = brief(c).replace(/(live|left|signed_in):\S*/g, "$1").replace(/ done:/g, ""); shapes[s] = (shapes[s] ?? 0) + 1; });
  log(how, bad.length, shapes);
  stuck += bad.length; all += 3 * N; cs.flat().forEach(c => c.ws.close());
}
verdict(stuck, `${stuck} of ${all} connections were told that a healthy room is late, and got no live`);
