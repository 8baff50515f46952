// A client's downlink is 4 s behind, and it answers every ping. It tries to leave a room that has two posts a second.
// In the control the webhook has the export in place of push.
import {CONTROL, cluster, log, now, proxy, raw, request, sleep, token, until, verdict} from "../rig/chat.mjs";
import {add, backend, live, need, webhook} from "../rig/webhook.mjs";

backend();
await cluster(3, webhook(CONTROL ? "export" : "missed"));
await add("lobby", "ada");
let lag = 0;
proxy(9, 1, (p, bytes) => setTimeout(() => p.down.write(bytes), lag));
const ada = await live(await raw(9, {token: token("ada")}));
await sleep(3000);
lag = 4000;
setInterval(() => request(2, "POST", "/rooms/lobby/posts", {author: "ci", text: "hello"}), 500);
await sleep(2000);
const answers = [];
while (answers.length < 5 && answers.at(-1) !== "done") {
  const it = await ada.ask({type: "leave", room: "lobby"});
  answers.push(it.reason ?? it.type);
}
need(!ada.of("close").length, "she was closed");
verdict(answers.at(-1) !== "done", `Her leaves got: ${answers.join(", ")}. She has read ${ada.of("post").length} posts.`);
