// The chat beside a backend's webhooks, and beside one greedy user.
import {randomUUID} from "node:crypto";
import fs from "node:fs";
import http from "node:http";
import {CONTROL, DIR, api, client, cluster, each, history, must, now, post, range, raw, ready, setUp, sleep, start, stop, token, troupe, until, verdict} from "../rig/chat.mjs";

const webhook = types => ["--webhook", "http://127.0.0.1:9000/chat", "--webhook-types", types];
/** Serves the webhook, and gives the requests that it has had. The handler may give a check's answer, or a status. */
function backend(handle = () => {}) {
  const got = [];
  fs.writeFileSync(`${DIR}/tidewire.webhook-secret`, "a-webhook-secret-for-this-test-0123456789abcdef", {mode: 0o600});
  http.createServer((request, response) => {
    const parts = [];
    request.on("data", part => parts.push(part)).on("end", async () => {
      const body = Buffer.concat(parts), message = {...JSON.parse(body), bytes: body.length};
      got.push(message);
      const {status = 200, ...answer} = await handle(message) ?? {allow: true};
      response.writeHead(status).end(JSON.stringify(answer));
    });
  }).listen({port: 9000, host: "127.0.0.1", backlog: 4096});
  return got;
}
const add = (room, user, i = 1) => must(i, "PUT", `/rooms/${room}/members/${user}`);
function need(isSo, what) { if (!isSo) throw Error(what); }
async function live(c, rooms = 1) {
  need(await until(() => c.of("live").length >= rooms, 60000), "a client is not live");
  return c;
}
const member = async (user, i, rooms) => live(await raw(i, {token: token(user)}), rooms);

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

  // The backend takes bodies of up to 100 KiB, as Express does by default. A room has 2,800 offline members, and 2,000 in the control.
  async "large-missed"() {
    const isTaken = it => it.bytes <= 100 << 10, got = backend(it => ({status: isTaken(it) ? 200 : 413}));
    await cluster(3, webhook("export,missed"));
    await each(40, async k => { for (const _ of range(CONTROL ? 50 : 70)) await add("news", randomUUID(), 1 + k % 3); });
    for (const text of ["first", "second"]) { await post("news", text); await sleep(3000); }
    const isPushed = await until(() => got.filter(isTaken).flatMap(it => it.missed ?? []).flatMap(it => it.posts).some(it => it.text === "second"), 25000);
    const refused = got.filter(it => !isTaken(it)).length;
    verdict(!isPushed && refused > 0, `The second post was ${isPushed ? "" : "not "}pushed, and ${refused} requests were too large.`);
  },

  // A user in 520 rooms asks for its conversations on eight connections. In the control it asks for history.
  async "one-user-starves-others-lists"() {
    setUp.javaOptions += " -XX:ActiveProcessorCount=2";
    await cluster(3);
    await each(10, async k => { for (const j of range(52)) await add(`e${k}.${j}`, "eve"), j < 10 && await post(`e${k}.${j}`, "x"); });
    for (const k of range(20)) await add("b" + k, "bob"), await post("b" + k, "x");
    const eves = await each(8, () => live(client("eve", 1), 520)), bob = await member("bob", 1, 20);
    eves.flatMap(c => [c, c]).forEach(async c => { for (;;) await (CONTROL ? c.history("e0.0") : c.conversations({limit: 100})).catch(() => {}); });
    let answered = 0, refused = 0;
    for (const end = now() + 25000; now() < end; await sleep(200)) (await bob.ask({type: "conversations"})).reason === "overloaded" ? refused++ : answered++;
    verdict(refused > answered / 4, `${refused} of bob's lists were refused as overloaded, and ${answered} answered`);
  },
})[process.argv[2]]();
