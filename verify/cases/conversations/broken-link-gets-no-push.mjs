// A member's link stalls, and then her room gets a post. In the control she closes her connection.
import {CONTROL, client, cluster, link, post, sleep, until, verdict} from "../rig/chat.mjs";
import {add, backend, live, need, webhook} from "../rig/webhook.mjs";

const got = backend();
await cluster(3, webhook("missed"));
await add("lobby", "ada");
const hers = link(9), ada = await live(client("ada", 9));
await sleep(3000);
CONTROL ? ada.close() : hers.state = "stalled";
await sleep(5000);
await post("lobby", "hello");
const isPushed = await until(() => got.flatMap(it => it.missed ?? []).some(it => it.users.includes("ada")), 80000);
need(!ada.of("post").length, "she got the post");
verdict(!isPushed, `She never got the post, and the backend was ${isPushed ? "" : "not "}told so within 80 s.`);
