// The backend's checks beside a retry and a move.
import {CONTROL, api, client, cluster, hooksJar, now, post, sleep, stop, verdict} from "../rig/chat.mjs";
import {backend, need, webhook} from "../rig/webhook.mjs";

await ({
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
})[process.argv[2]]();
