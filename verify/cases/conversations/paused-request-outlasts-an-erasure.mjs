// The backend sends a post without a key and an addition to a node that is paused, with no proxy. It then erases their user (WHAT=room: their room) through
// another node, and the first goes on. With GIVES_UP=1 the backend has closed those connections before the erasure.
// In the control the node goes on just before the erasure.
import {CONTROL, api, cluster, history, log, must, nodes, ready, request, sleep, verdict} from "../rig/chat.mjs";
import {need} from "../rig/webhook.mjs";

const WHAT = process.env.WHAT ?? "user", patience = process.env.GIVES_UP ? 2000 : 200000;
await cluster(5);
await must(2, "POST", "/rooms/lobby/posts", {author: "ada", text: "earlier"});
await must(1, "GET", "/rooms/lobby/posts");
await sleep(WHAT === "user" ? 3000 : 0);
nodes[1].kill("SIGSTOP");
const held = Promise.all([request(1, "POST", "/rooms/lobby/posts", {author: "ada", text: "her secret"}, patience), request(1, "PUT", "/rooms/lobby/members/ada", undefined, patience)]);
await sleep(2500);
if (CONTROL) { nodes[1].kill("SIGCONT"); await sleep(3000); }
let erased;
do erased = await api(2, "DELETE", WHAT === "user" ? "/users/ada" : "/rooms/lobby"); while ([503, 504].includes(erased.status));
need(erased.status === 204, `the erasure got ${erased.status}`);
need(!(await history("lobby", 2)).length, "the room has posts at the 204");
log("erased");
nodes[1].kill("SIGCONT");
log(await held);
await sleep(12000);
const posts = (await history("lobby", 2)).map(it => `${it.author}: ${it.text}`), {users} = await must(2, "GET", "/rooms/lobby/members");
verdict(posts.length + users.length > 0, `After the ${WHAT}'s erasure, the room has the posts ${JSON.stringify(posts)} and the members ${JSON.stringify(users)}.`);
