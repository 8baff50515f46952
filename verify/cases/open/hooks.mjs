// The chat beside a backend's webhooks.
import {randomUUID} from "node:crypto";
import {CONTROL, api, cluster, each, history, post, range, ready, sleep, start, stop, troupe, until, verdict} from "../rig/chat.mjs";
import {add, backend, member, need, webhook} from "../rig/webhook.mjs";

await ({
  // The cluster has push, and the export is added in a rolling restart. The control had no push.
  async "late-archive"() {
    const got = backend(), options = CONTROL ? [] : webhook("missed"), all = await cluster(3, options);
    const exported = () => got.flatMap(it => it.events ?? []);
    await add("lobby", "ada");
    for (const k of range(10)) await post("lobby", `early ${k}`);
    await sleep(3000);
    options.splice(0, Infinity, ...webhook("export,missed"));
    for (const i of all) {
      await stop(i, "SIGTERM");
      start(i);
      await ready(i);
      need((await troupe("status", "--wait", "120", "-c", "c/n1/troupe.properties")).code === 0, "the cluster is not well after a restart");
    }
    await post("lobby", "late");
    need(await until(() => exported().some(it => it.text === "late"), 60000), "the export has not begun");
    const early = new Set(exported().filter(it => it.text?.startsWith("early")).map(it => it.text)).size, gaps = exported().filter(it => it.type === "gap").length;
    verdict(early < 10 && !gaps, `The room keeps ${(await history("lobby")).length} posts. The new archive got ${early} of the 10 earlier ones, and ${gaps} gaps.`);
  },

  // The backend refuses a text that it has seen. An edit is retried on another node, and in the control a post is.
  async "edit-is-checked-again"() {
    const seen = new Set(), got = backend(({text}) => seen.has(text) ? {allow: false, reason: "You have said that already"} : void seen.add(text));
    await cluster(3, webhook("post"));
    const {number} = await post("lobby", "helo");
    const send = i => CONTROL ? api(i, "POST", "/rooms/lobby/posts", {author: "ada", text: "hello", key: "k"}) : api(i, "PUT", `/rooms/lobby/posts/${number}`, {text: "hello", key: "k"});
    const first = await send(1), retry = await send(2), checks = got.filter(it => it.text === "hello").length;
    need(first.status === 200, "the first try was refused");
    verdict(checks > 1 || retry.status !== 200, `It was checked ${checks} times, and its retry on another node got ${retry.status}.`);
  },

  // Each link takes 9 s to check. Six connections of one author each send 190, which is within their burst. The control sends 20.
  async "one-author-takes-all-checks"() {
    backend(async ({text}) => void (text.includes("://") && await sleep(9000)));
    await cluster(3, webhook("post"));
    for (const user of ["ada", "bot"]) await add("news", user);
    const ada = await member("ada", 2), bots = await each(6, k => member("bot", 1 + k % 3)), count = CONTROL ? 20 : 190;
    await post("news", "before");
    for (const bot of bots) for (const k of range(count)) bot.send({type: "post", id: k, room: "news", text: `https://example.com/${k}`, key: randomUUID()});
    await sleep(3000);
    const [own, direct] = await Promise.all([ada.ask({type: "post", room: "news", text: "hello"}), api(3, "POST", "/rooms/news/posts", {author: "cy", text: "hello"})]);
    verdict(own.type !== "accepted" || direct.status !== 200, `Beside ${6 * count} slow posts of one author, a member's post got ${own.reason ?? own.type}, and one through the API ${direct.status}.`);
  },
})[process.argv[2]]();
