// T2300 on idle nodes. n1 is cut off from the rooms' node for a second, and clients sign in there after posts were accepted.
// The control has no cut.
import {CONTROL, allowCuts, cluster, cut, each, heal, must, post, raw, sleep, token, until, verdict} from "../rig/chat.mjs";

const ROOMS = 30, room = k => "r" + k, signIn = (k, positions) => raw(1, {token: token("u" + k), positions});
async function liveAt(client) {
  if (!await until(() => client.of("live").length)) throw Error("a client never turned live");
  return client.of("live")[0].position;
}
allowCuts(5);
await cluster(5);
const starts = await each(ROOMS, async k => {
  await post(room(k), "first", 2); // A room starts near its first caller.
  await must(2, "PUT", `/rooms/${room(k)}/members/u${k}`);
  return liveAt(await signIn(k));
});
await sleep(2000);
if (!CONTROL) cut([1], [2]);
setTimeout(heal, 1000);
const early = (await each(ROOMS, async k => {
  const {position} = await post(room(k), "hello", 3);
  return await liveAt(await signIn(k, {[room(k)]: starts[k]})) !== position;
})).filter(Boolean).length;
verdict(early, `${early} of ${ROOMS} clients were told live without a post that was accepted before they connected`);
