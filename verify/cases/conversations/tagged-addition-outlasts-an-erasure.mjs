// A user has been removed from a room. The backend adds it again, with the tag, through a node that is paused. No proxy is involved.
// It then erases the user (WHAT=room: the room) through another node, and the first goes on. In the control that goes on before the erasure.
import {CONTROL, api, cluster, log, must, nodes, request, sleep, verdict} from "../rig/chat.mjs";
import {need} from "../rig/webhook.mjs";

const WHAT = process.env.WHAT ?? "user", path = "/rooms/lobby/members/ada";
await cluster(5);
await must(2, "PUT", path);
await must(2, "DELETE", path);
const {status, offered} = await request(1, "PUT", path);
need(status === 428, `the first step got ${status}`);
nodes[1].kill("SIGSTOP");
const held = request(1, "PUT", path, undefined, 200000, offered);
await sleep(2500);
if (CONTROL) { nodes[1].kill("SIGCONT"); await held; }
let erased;
do erased = await api(2, "DELETE", WHAT === "user" ? "/users/ada" : "/rooms/lobby"); while ([503, 504].includes(erased.status));
need(erased.status === 204, `the erasure got ${erased.status}`);
log("erased, and the members are", (await must(2, "GET", "/rooms/lobby/members")).users);
nodes[1].kill("SIGCONT");
log(await held);
await sleep(5000);
const {users} = await must(2, "GET", "/rooms/lobby/members");
verdict(users.length > 0, `After the ${WHAT}'s erasure, the room has the members ${JSON.stringify(users)}.`);
