// A user is erased while its node is cut off. The answer must wait until that connection is closed: with 4007 if the cut heals
// soon, and otherwise by the node itself. The control cuts nothing.
import {allowCuts, cluster, CONTROL, cut, heal, log, must, now, raw, ready, sleep, token, verdict} from "../rig/chat.mjs";

allowCuts(5);
await cluster(5);
const wrong = [];
for (const [user, millis, code] of [["ada", 4000, 4007], ["bob", undefined, CONTROL ? 4007 : 1013]]) {
  await must(1, "PUT", `/rooms/lobby/members/${user}`);
  const connection = await raw(5, {token: token(user)});
  if (!connection.of("signed_in").length) throw Error("no sign-in");
  if (!CONTROL) cut([5], [1, 2, 3, 4]);
  if (millis) setTimeout(heal, millis);
  const began = now();
  await must(1, "DELETE", `/users/${user}`);
  const [closed] = connection.of("close");
  log(`${user}: the erasure took ${now() - began} ms, and its connection had`, closed ?? "not been closed");
  if (closed?.code !== code) wrong.push(user);
  heal();
  await ready(5);
  await sleep(5000);
}
verdict(wrong.length, wrong.length ? `not closed as they should be: ${wrong}` : "each connection was closed before the answer");
