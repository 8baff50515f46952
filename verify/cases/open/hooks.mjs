// The chat beside a backend's webhooks.
import {CONTROL, api, client, cluster, history, hooksJar, link, now, post, range, ready, sleep, start, stop, troupe, until, verdict} from "../rig/chat.mjs";
import {add, backend, live, need, webhook} from "../rig/webhook.mjs";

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

  // Ada posts every 2 s, and the hook takes 25 s for each. The room's node gets SIGTERM. Bob's posts pass at once, as all do in the control.
  async "slow-check-stalls-a-moving-room"() {
    await cluster(4, ["--hooks", hooksJar()]);
    const first = client("first", 1);
    await first.join("lobby");
    await first.post("lobby", "A room starts near its first caller");
    first.close();
    const bob = client("bob", 3), took = [];
    await bob.join("lobby");
    await bob.post("lobby", "warm");
    await sleep(8000);
    (async () => { for (let k = 0; ; k++, await sleep(2000)) api(2, "POST", "/rooms/lobby/posts", {author: "ada", text: CONTROL ? "quick" : "slow", key: "k" + k}); })();
    await sleep(500);
    let ended;
    stop(1, "SIGTERM").then(() => ended = now());
    while (!ended || now() - ended < 5000) {
      const at = now();
      await bob.post("lobby", "b" + at).catch(() => {});
      took.push(now() - at);
      await sleep(300);
    }
    verdict(Math.max(...took) > 5000, `The slowest of Bob's ${took.length} posts took ${Math.max(...took)} ms.`);
  },

  // Ada's link goes silent, as a phone's does in a tunnel, and Bob then posts. In the control she closes it first.
  async "broken-link-gets-no-push"() {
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
  },
})[process.argv[2]]();
