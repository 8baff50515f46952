import net from "node:net";
import http from "node:http";
import {generateKeyPairSync, createSign, randomBytes} from "node:crypto";
import {cluster, client, raw, api, must, token, sleep, until, log, brief, nodes, stop, start, ready, url, verdict, CONTROL, range, each, post, history, proxy, hooksJar, flag, lines, troupe, now, b64} from "../rig/chat.mjs";
const count = list => list.reduce((m, x) => ({...m, [x]: (m[x] ?? 0) + 1}), {});

// A WebSocket client that reads everything, and answers pings only if asked to.
async function bare(i, user, pongs) {
  const s = net.connect(8080 + i, "127.0.0.1"), c = {events: []};
  const frame = (op, b) => s.write(Buffer.concat([Buffer.from(b.length < 126 ? [128 | op, 128 | b.length] : [128 | op, 254, b.length >> 8, b.length & 255]), Buffer.alloc(4), b]));
  c.send = m => frame(1, Buffer.from(JSON.stringify(m)));
  s.on("error", () => {}).on("close", () => c.closed = true);
  s.write("GET /chat HTTP/1.1\r\nHost: x\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n");
  await new Promise(r => s.once("data", r));
  let b = Buffer.alloc(0);
  s.on("data", d => { for (b = Buffer.concat([b, d]); b.length >= 2;) {
    const h = b[1] === 126 ? 4 : 2; if (b.length < h) break;
    const n = h === 4 ? b.readUInt16BE(2) : b[1], op = b[0] & 15, body = b.subarray(h, h + n); if (b.length < h + n) break;
    b = b.subarray(h + n);
    if (op === 1) c.events.push(JSON.parse(body)); else if (op === 9 && pongs) frame(10, body);
  } });
  c.send({type: "sign_in", token: token(user), left: {}}); await until(() => c.events.length);
  return c;
}

const cases = {
  // The client's link carries 100 KB/s. It is catching up on a room, and reads all the time.
  async "disconnected-client-comes-back"() {
    await cluster(3);
    const first = client("eve", 2); await first.join("r"); const resume = first.snapshot(); first.close();
    await each(8, async j => { for (const k of range(60)) await must(1, "POST", "/rooms/r/posts", {author: "ci", text: "x".repeat(3900), key: j + "-" + k}); });
    proxy(9, 2, CONTROL ? undefined : (p, bytes) => { p.down.write(bytes); p.up.pause(); setTimeout(() => p.up.resume(), bytes.length / +(process.env.KBS ?? 30)); });
    const eve = client("eve", 9, {resume, token: token("eve")});
    await until(() => eve.of("post").length > 20);
    const answer = await api(1, "DELETE", "/users/eve/connections"), at = now(); log(answer);
    await until(() => eve.of("closed").length || eve.of("signed_in").length > 1, 60000);
    log(eve.events.filter(e => e.type !== "post"));
    verdict(answer.status === 204 && eve.of("signed_in").some(e => e.at > at), `after the ${answer.status} the client ${eve.of("closed").length ? "ended with " + eve.of("closed")[0].code : "got no 4007, and signed in again by itself"}`);
  },
  // One user, within the limits on connections and frames, leaves rooms that it is not in, and answers no ping.
  async "one-user-blocks-joins-and-bans"() {
    const all = await cluster(3);
    await each(12, k => must(1, "PUT", `/rooms/r${k}/members/eve`));
    const others = await each(12, async k => { const c = client("u" + k, 1 + k % 3); await c.join("warm"); return c; });
    const eves = await each(96, k => bare(1 + k % 3, "eve", false));
    let id = 0;
    setInterval(() => eves.forEach(c => range(4).forEach(() => c.send({type: CONTROL ? "ping" : "leave", id: ++id, room: "none" + id}))), 100);
    await sleep(6000);
    const [bans, joins] = await Promise.all([each(12, async k => (await sleep(k * 250), await api(1 + k % 3, "DELETE", `/rooms/r${k}/members/eve`)).status), each(12, k => others[k].join("lobby").then(() => "done", e => e.reason))]);
    log("her connections that were closed:", eves.filter(c => c.closed).length, "her answers:", count(eves[0].events.map(e => e.reason ?? e.type)));
    verdict(bans.some(s => s !== 204) || joins.some(j => j !== "done"), `removals of eve: ${JSON.stringify(count(bans))}; other users' joins, each tried for 20 s: ${JSON.stringify(count(joins))}`);
  },
  // One node of five is down. A user leaves 2,000 rooms that it is not in, and then sends nothing more.
  async "user-cannot-be-removed"() {
    await cluster(5, [], process.env.SETTINGS ?? "repair-after-s=300"); // For busy cores. SETTINGS= runs it with the default.
    const eves = await each(10, async k => { await must(1, "PUT", `/rooms/private/members/eve${k}`); return raw(1, {token: token("eve" + k)}); });
    await sleep(8000); await stop(5); await sleep(5000);
    const k = (await each(10, k => eves[k].ask({type: "history", room: "none"}))).findIndex(a => a.reason === "unavailable"), name = "eve" + k; // So node 5 is one of its homes.
    const answers = []; let n = 0;
    for (const end = now() + 110000; !CONTROL && now() < end && !answers.includes("overloaded");)
      await each(12, async () => { const c = await raw(2, {token: token(name)}); await each(5, async () => { for (const _ of range(12)) { const a = await c.ask({type: "leave", room: "none" + n++}); answers.push(a?.reason ?? a?.type); } }); c.ws.close(); });
    log(name, count(answers)); await sleep(2000);
    if (!CONTROL && answers.length < 2000) throw Error("the cores were too busy for 2,000 leaves");
    const bans = []; for (const i of [1, 3]) bans.push((await api(i, "DELETE", `/rooms/private/members/${name}`)).status);
    await post("private", "secret"); await sleep(1000);
    log("another user's removal:", await api(1, "DELETE", `/rooms/private/members/eve${(k + 1) % 10}`), "she read:", eves[k].of("post").map(p => p.text));
    verdict(!bans.includes(204), `two tries to remove the user, of 10 s each, got ${bans}`);
  },
  // One node of five is down, for less than repair-after-s. The user is removed while its laptop is away.
  async "no-left-while-a-node-is-down"() {
    await cluster(5);
    const resumes = await each(12, async k => { const c = client("u" + k, 2); await c.join("r"); const resume = c.snapshot(); c.close(); await must(1, "DELETE", `/rooms/r/members/u${k}`); return resume; });
    await sleep(7000); if (!CONTROL) await stop(5, "SIGTERM"); await sleep(3000);
    const back = resumes.map((resume, k) => client("u" + k, 2, {resume})); await sleep(30000);
    const untold = back.filter(c => !c.of("left").length).length;
    verdict(untold, `${untold} of 12 clients were not told left in 30 s`);
  },
  // The laptop joins its room at each start, as the client's README does. One node of five is down.
  async "rejoin-loses-owed-posts"() {
    await cluster(5);
    const resumes = await each(12, async k => {
      const phone = client("u" + k, 1), laptop = client("u" + k, 2); await laptop.join("r" + k);
      const resume = laptop.snapshot(); laptop.close();
      await post("r" + k, "owed"); await phone.leave("r" + k); phone.close(); return resume; });
    await sleep(7000); if (!CONTROL) await stop(5, "SIGTERM"); await sleep(5000);
    const back = await each(12, async k => { const c = client("u" + k, 2, {resume: resumes[k]}); await sleep(10000); c.early = brief(c); await c.join("r" + k); return c; });
    if (!CONTROL) { start(5); await ready(5); } await sleep(15000);
    const lost = back.filter(c => !c.of("post").length); log((lost[0] ?? back[0]).early, "...", brief(lost[0] ?? back[0]));
    verdict(lost.length, `${lost.length} of 12 clients never got the post from before their user's leave`);
  },
  // No node fails. The laptop's connection ends right after a `left` with `rejoined`.
  async "client-forgets-rejoined"() {
    await cluster(3);
    const phone = client("ada", 1), first = client("ada", 2); await first.join("r"); const resume = first.snapshot(); first.close();
    await post("r", "one"); await phone.leave("r"); await post("r", "between"); await phone.join("r"); await post("r", "two"); await phone.leave("r");
    proxy(9, 2, (p, bytes) => {
      const at = CONTROL || p.count > 1 ? -1 : bytes.indexOf('"rejoined"');
      if (at < 0) return p.down.writableEnded || p.down.write(bytes);
      p.down.write(bytes.subarray(0, bytes.indexOf("}", at) + 1)); p.up.pause(); setTimeout(() => p.down.destroy(), 300);
    });
    const laptop = client("ada", 9, {resume}); await sleep(10000); log(laptop.events);
    verdict(laptop.of("left").at(-1)?.rejoined || !laptop.of("post").some(p => p.text === "two"), brief(laptop));
  },
  async "exporter-added-later"() {
    const all = await cluster(3, ["--hooks", hooksJar()]), posts = [];
    await each(10, async j => { for (const k of range(60)) posts.push(`r${j}-${k} ${(await post(`r${j}-${k}`, "old")).position} old`); });
    flag("export", 1);
    for (const i of all) { await stop(i, i === 2 ? "SIGKILL" : "SIGTERM"); start(i); await ready(i); await sleep(4000); for (const k of range(60)) posts.push(`r${i}-${k} ${(await post(`r${i}-${k}`, "new")).position} new`); }
    const missing = () => { const has = new Set(all.flatMap(i => lines("archive" + i))); return posts.filter(p => !has.has(p)).length; };
    await until(async () => (await sleep(1000), !missing()), 100000);
    verdict(missing(), `${missing()} of ${posts.length} posts were not exported`);
  },
  // One node of three is stopped. Users on the other two close their connections, or open their first.
  async "presence-with-one-of-three-down"() {
    await cluster(3);
    const w = client("w", 1), goers = await each(6, async k => { const c = client("go" + k, 2); await c.join("r"); w.watch("go" + k); w.watch("come" + k); return c; });
    await sleep(10000); if (!CONTROL) await stop(3, "SIGTERM"); await sleep(10000);
    const shown = name => range(6).map(k => w.of("presence").findLast(p => p.user === name + k)?.sessions);
    log("before", shown("go"));
    goers.forEach(c => c.close()); const comers = range(6).map(k => client("come" + k, 2)); await sleep(+(process.env.WAIT_MS ?? 30000));
    verdict(shown("go").some(n => n !== 0) || shown("come").some(n => n !== 1), `closed users have ${shown("go")} sessions; ${comers.filter(c => c.of("signed_in").length).length} signed-in users have ${shown("come")}`);
  },
  async "new-key-while-provider-is-down"() {
    const pairs = range(2).map(() => generateKeyPairSync("rsa", {modulusLength: 2048})); let published = 1, isDown = false;
    http.createServer((_, r) => isDown ? r.writeHead(503).end() : r.end(JSON.stringify({keys: range(published).map(k => ({...pairs[k].publicKey.export({format: "jwk"}), kid: "k" + k}))}))).listen(9000, "127.0.0.1");
    const sign = k => { const s = b64({alg: "RS256", kid: "k" + k}) + "." + b64({sub: "ada", iss: "idp", aud: "tidewire", exp: Math.floor(Date.now() / 1000) + 3600}); return s + "." + createSign("sha256").update(s).sign(pairs[k].privateKey, "base64url"); };
    await cluster(3, ["--jwks", "http://127.0.0.1:9000/keys", "--issuer", "idp"]);
    await client("ada", 1, {token: sign(0)}).join("r");
    published = 2; isDown = !CONTROL; setTimeout(() => isDown = false, 2000);
    const c = client("ada", 1, {token: sign(1)}); await until(() => c.of("signed_in").length || c.of("closed").length); log(c.events);
    verdict(c.of("closed").length, "a valid token: " + brief(c));
  },
  async "full-log-disk"() {
    await cluster(3, [], "log-disk-mb=4");
    const eve = client("eve", 2); await eve.join("r"); await eve.join("s");
    let refused = 0, n = 0;
    await each(8, async () => { while (refused < 40 && n < 30000) { n++; if ((await api(1, "POST", "/rooms/big/posts", {author: "ci", text: randomBytes(2900).toString("base64")})).status === 429) { refused++; await sleep(500); } else refused = 0; } });
    log(n, refused);
    const got = [await api(1, "DELETE", "/rooms/r/members/eve"), await api(1, "PUT", "/rooms/new/members/bob"), {status: (await api(1, "GET", "/rooms/big/posts")).status}, await eve.leave("s").then(() => ({status: 200}), e => ({status: 999, e: e.reason}))];
    verdict(got.some(g => g.status > 299), JSON.stringify(got));
  },
  async "on-published-in-a-rolling-restart"() {
    flag("notifier-slow", 1);
    const all = await cluster(3, ["--hooks", hooksJar(), "--keep-posts", process.env.KEEP_POSTS ?? "3600"]), accepted = []; let on = true, seq = 0;
    const jobs = each(30, async k => { const c = client("u" + k, all), r = "r" + k % 3; await c.join(r); while (on) { const text = "p" + seq++; await c.post(r, text).then(a => accepted.push(`${r} ${a.position} ${text}`), () => {}); await sleep(100); } });
    await sleep(12000);
    for (const i of CONTROL ? [] : all) { await stop(i, "SIGTERM"); log("stopped", i); start(i); await ready(i); await sleep(6000); }
    on = false; await jobs; await sleep(5000);
    const seen = all.flatMap(i => lines("published" + i)), set = new Set(seen), missed = accepted.filter(a => !set.has(a)), last = {}; let disorder = 0;
    for (const i of all) for (const l of lines("published" + i)) { const [r, p] = l.split(" "); if (p < last[r + i]) disorder++; last[r + i] = p; }
    verdict(missed.length || disorder || seen.length > set.size, `${accepted.length} accepted; onPublished missed ${missed.length}, repeated ${seen.length - set.size}, reordered ${disorder}`);
  },
};
await cases[process.argv[2]]();
