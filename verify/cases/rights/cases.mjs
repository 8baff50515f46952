import net from "node:net";
import {cluster, client, raw, api, must, token, sleep, until, log, brief, nodes, stop, start, ready, url, verdict, CONTROL, range, each, post, proxy, hooksJar, flag, now} from "../rig/chat.mjs";
const count = list => list.reduce((m, x) => ({...m, [x]: (m[x] ?? 0) + 1}), {}), texts = c => c.of("post").map(p => p.text), lost = c => c.events.some(e => e.lost);
// Forty members start a new client, which saves its snapshot and ends once it has signed in.
async function shortVisits() {
  await cluster(3);
  await each(40, async k => { await must(1, "PUT", `/rooms/r${k}/members/u${k}`); await post("r" + k, "old"); });
  return each(40, k => new Promise(done => { const c = client("u" + k, 1); c.on(CONTROL ? "live" : "signed_in", () => { done(c.snapshot()); c.close(); }); }));
}
const cases = {
  async "resume-drops-posts"() {
    const resumes = await shortVisits();
    await each(40, k => post("r" + k, "new"));
    const back = resumes.map((resume, k) => client("u" + k, 1, {resume}));
    if (!await until(() => back.every(c => c.of("live").length))) throw Error("not live");
    await sleep(2000); const bad = back.filter(c => !texts(c).includes("new") && !lost(c)); log(count(back.map(c => brief(c).replace(/r\d+/g, "r"))));
    verdict(bad.length, `${bad.length} of 40 resumed clients got neither the post made since their snapshot nor a gap`);
  },
  async "old-posts-after-left"() {
    const resumes = await shortVisits();
    const third = await each(40, async k => { const phone = client("u" + k, 2); await phone.leave("r" + k); phone.close();
      const c = client("u" + k, 1, {resume: resumes[k]}); if (!await until(() => c.of("left").length)) throw Error("no left");
      const resume = c.snapshot(); c.close(); return client("u" + k, 1, {resume}); });
    await sleep(5000); log(count(third.map(c => brief(c).replace(/r\d+/g, "r")))); const n = third.filter(c => texts(c).length).length;
    verdict(n, `${n} of 40 clients were told, after left, a post from before they began`);
  },
  // The user joins, leaves and joins again while its laptop is away. The laptop comes back just as a node falls silent.
  async "earlier-stay-is-lost"() {
    await cluster(5);
    const resumes = await each(40, async k => { const c = client("u" + k, 1), phone = client("u" + k, 2), r = "r" + k;
      await c.join(r); await c.leave(r); const s = c.snapshot(); c.close();
      await phone.join(r); await post(r, "first"); await phone.leave(r); await phone.join(r); await post(r, "second"); phone.close(); return s; });
    await sleep(8000); if (!CONTROL) nodes[3].kill("SIGSTOP");
    const back = resumes.map((resume, k) => client("u" + k, 1, {resume})); await sleep(2300); nodes[3].kill("SIGCONT");
    if (!await until(() => back.every(c => texts(c).includes("second")))) throw Error("not live");
    await sleep(5000); log(count(back.map(c => brief(c).replace(/r\d+/g, "r")))); const n = back.filter(c => !texts(c).includes("first") && !lost(c)).length;
    verdict(n, `${n} of 40 clients got neither the post of the earlier stay nor a gap`);
  },
  // The first connection of a new client ends after signed_in, and the client is offline for 3 s.
  async "reconnect-drops-posts"() {
    await cluster(3);
    await must(1, "PUT", "/rooms/r/members/ada");
    let isOffline = true;
    proxy(9, 2, (p, bytes) => {
      const at = p.count === 1 ? bytes.indexOf(CONTROL ? '"live"' : '"signed_in"') : -1;
      if (p.count > 1 && isOffline) p.down.end();
      else if (at >= 0) p.down.end(bytes.subarray(0, bytes.indexOf("}", at) + 1)); else if (p.down.writable) p.down.write(bytes);
    });
    let tries = 0;
    const c = client("ada", async () => { if (tries++) await until(() => !isOffline); return url(9); });
    await until(() => c.of("reconnecting").length); await sleep(2000);
    for (const k of range(5)) await post("r", "new" + k);
    await sleep(1000); isOffline = false; await sleep(4000); await post("r", "last"); await until(() => texts(c).includes("last"));
    verdict(texts(c).length < 6 && !lost(c), brief(c));
  },
  // While a laptop is away, its user joins a room and leaves it. The laptop comes back as the phone joins that room again.
  async "join-hides-earlier-stay"() {
    await cluster(3); const seen = [];
    for (const end = now() + 45000; now() < end;) { const base = seen.length; seen.push(...await each(40, async k => {
      const u = "u" + (base + k), r = "r" + k, c = client(u, 1), phone = client(u, 1 + k % 2);
      await c.join(r); await c.leave(r); const resume = c.snapshot(); c.close();
      await phone.join(r); await post(r, "first" + u); await phone.leave(r);
      const joined = sleep(CONTROL ? 3000 : 0).then(() => phone.join(r)); await sleep(Math.random() ** 2 * 200);
      const back = client(u, 1, {resume}); await joined; await post(r, "second" + u);
      if (!await until(() => texts(back).includes("second" + u))) throw Error("not live");
      await sleep(1000); back.close(); phone.close(); return {u, r, back};
    })); }
    const bad = seen.filter(({u, back}) => !texts(back).includes("first" + u) && !lost(back)); bad.slice(0, 5).forEach(b => log(b.back.events[0].rooms, brief(b.back)));
    verdict(bad.length, `${bad.length} of ${seen.length} clients got neither the post of the earlier stay nor a gap`);
  },
  async "invited-and-removed-while-away"() {
    await cluster(3);
    const c = client("ada", 1), phone = client("ada", 2); await c.join("other"); const resume = c.snapshot(); c.close();
    await must(1, "PUT", "/rooms/r/members/ada"); await post("r", "hello");
    CONTROL ? await phone.leave("r") : await must(1, "DELETE", "/rooms/r/members/ada");
    const back = client("ada", 1, {resume}); await sleep(6000);
    verdict(!back.of("left").length, brief(back));
  },
  // mayPost takes 100 ms. One member posts 40 times a second, which is within the limit on frames.
  async "busy-room-blocks-removal"() {
    await cluster(3, ["--hooks", hooksJar()]);
    for (const u of ["eve", "bob"]) await must(1, "PUT", `/rooms/r/members/${u}`);
    const eve = await raw(2, {token: token("eve")}), bob = client("bob", 1); await until(() => eve.of("live").length && bob.of("live").length);
    flag("may-post-millis", 100); let id = 0;
    setInterval(() => eve.send({type: "post", id: ++id, room: "r", text: "spam"}), CONTROL ? 500 : 25); await sleep(8000);
    const leave = bob.leave("r").then(() => "done", e => e.reason), bans = [];
    for (const i of [1, 2, 3]) { const t = now(); bans.push((await api(i, "DELETE", "/rooms/r/members/eve")).status); log(bans, now() - t); if (bans.includes(204)) break; }
    log("bob's leave:", await leave, "eve:", count(eve.events.map(e => e.reason ?? e.type)));
    verdict(!bans.includes(204), `the removals got ${bans}`);
  },
  // The client's link takes 600 ms. It has sent a join, as the README's does at each start, when its user is banned.
  async "join-outlives-ban"() {
    await cluster(3, ["--hooks", hooksJar()]);
    await must(1, "PUT", "/rooms/r/members/eve"); await must(1, "PUT", "/rooms/r/members/x"); await must(1, "DELETE", "/rooms/r/members/x");
    proxy(9, 2, (p, bytes) => setTimeout(() => p.down.write(bytes), CONTROL ? 0 : 600));
    const eve = client("eve", 9); await until(() => eve.of("live").length);
    const join = eve.join("r").then(() => "done", e => e.reason); await sleep(300);
    flag("banned-eve", 1); const ban = await api(1, "DELETE", "/rooms/r/members/eve"); log(ban); log(await join); await sleep(4000);
    await post("r", "secret"); await sleep(2000); log(await api(1, "GET", "/rooms/r/members"), "a new join:", await eve.join("r").then(() => "done", e => e.reason));
    verdict(ban.status === 204 && texts(eve).includes("secret"), brief(eve));
  },
  // A PUT waits in the node behind a slow request on its connection.
  async "queued-put-undoes-removal"() {
    await cluster(3, ["--hooks", hooksJar()]);
    await must(1, "PUT", "/rooms/r/members/eve"); await post("slow", "warm"); flag("may-post-millis", CONTROL ? 0 : 3500);
    const s = net.connect(8181, "127.0.0.1"), body = '{"author":"ci","text":"x"}', h = "HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer an-api-key-for-this-test-only-0123456789abcd\r\n";
    s.on("data", d => log(String(d).match(/HTTP\/1.1 \d+/g)));
    s.write(`POST /v1/rooms/slow/posts ${h}Content-Length: ${body.length}\r\n\r\n${body}PUT /v1/rooms/r/members/eve ${h}\r\n`);
    await sleep(1500); const ban = await api(2, "DELETE", "/rooms/r/members/eve"); log(ban); await sleep(5000);
    const {users} = await must(1, "GET", "/rooms/r/members");
    verdict(ban.status === 204 && users.includes("eve"), `members: ${users}`);
  },
};
await cases[process.argv[2]]();
