// Ada's mark is done while the node of its room's signals pauses for a moment, and her node is then cut off. She is erased, and the cut heals.
// Bob, who listens, must hear no more of her. In the control the notice has got through before the cut.
import {CONTROL, allowCuts, api, cluster, cut, heal, log, must, nodes, now, post, range, sleep, until, verdict} from "../rig/chat.mjs";
import {add, member, need} from "../rig/webhook.mjs";

allowCuts(5);
await cluster(5);
const rooms = range(16).map(k => `r${k}`), heads = {};
for (const room of rooms) {
  for (const user of ["ada", "bob"]) await add(room, user, 3);
  heads[room] = (await post(room, "hello", 3)).position;
}
const bob = await member("bob", 2, 16), ada = await member("ada", 1, 16);
for (const it of [{type: "watch_reads"}, ...rooms.map(room => ({type: "listen", room}))]) need((await bob.ask(it)).type === "done", "bob cannot listen");
await sleep(3000);
if (!CONTROL) nodes[2].kill("SIGSTOP");
const began = now(), answers = await Promise.all(rooms.map(room => ada.ask({type: "read", room, position: heads[room]})));
need(answers.every(it => it.type === "done"), "a mark is not done");
log("the marks took", now() - began);
await sleep(300);
cut([1], [2, 3, 4, 5]);
nodes[2].kill("SIGCONT");
let erased;
do erased = await api(3, "DELETE", "/users/ada"); while ([503, 504].includes(erased.status));
need(erased.status === 204, `the erasure got ${erased.status}`);
log(bob.of("read").length, "notices so far; erased; the room's marks are", (await must(3, "GET", "/rooms/r0/reads")).reads);
await sleep(2000);
const before = bob.events.length, later = () => bob.events.slice(before).filter(it => it.type === "read" && it.user === "ada");
heal();
await until(() => later().length, 20000);
need(!bob.of("close").length, "bob was closed");
verdict(later().length > 0, `After her erasure's 204, bob got ${later().length} of her marks.`);
