// Each link takes 9 s to check. Six connections of one author each send 190, which is within their burst. The control sends 20.
import {randomUUID} from "node:crypto";
import {CONTROL, api, cluster, each, post, range, sleep, verdict} from "../rig/chat.mjs";
import {add, backend, member, webhook} from "../rig/webhook.mjs";

backend(async ({text}) => void (text.includes("://") && await sleep(9000)));
await cluster(3, webhook("post"));
for (const user of ["ada", "bot"]) await add("news", user);
const ada = await member("ada", 2), bots = await each(6, k => member("bot", 1 + k % 3)), count = CONTROL ? 20 : 190;
await post("news", "before");
for (const bot of bots) for (const k of range(count)) bot.send({type: "post", id: k, room: "news", text: `https://example.com/${k}`, key: randomUUID()});
await sleep(3000);
const [own, direct] = await Promise.all([ada.ask({type: "post", room: "news", text: "hello"}), api(3, "POST", "/rooms/news/posts", {author: "cy", text: "hello"})]);
verdict(own.type !== "accepted" || direct.status !== 200, `Beside ${6 * count} slow posts of one author, a member's post got ${own.reason ?? own.type}, and one through the API ${direct.status}.`);
