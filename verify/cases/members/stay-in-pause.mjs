// A laptop's node is paused for 7 s. Near its end the phone joins a room, a post is made, the phone leaves, and the API adds the user again. The control has no pause.
import {cluster, client, must, api, sleep, log, each, range, nodes, verdict, CONTROL} from "../rig/chat.mjs";
await cluster(5, process.env.KEPT ? [] : ["--keep-posts", "0"]); let lost = 0, all = 0;
for (const round of range(1)) { const shapes = {};
  const cs = await each(40, async k => { const u = `u${round}-${k}`, room = "r" + u, phone = client(u, 1), laptop = client(u, 4); await laptop.join("hall");
    if (k % 2) { await phone.join(room); await sleep(300); await must(1, "DELETE", `/rooms/${room}/members/${u}`); } return {u, room, phone, laptop}; });
  await sleep(500); const t = Date.now(), at = ms => sleep(t + ms - Date.now());
  if (!CONTROL) { nodes[4].kill("SIGSTOP"); setTimeout(() => nodes[4].kill("SIGCONT"), 7000); }
  await each(40, async k => { const {u, room, phone, laptop} = cs[k], say = text => must(2, "POST", `/rooms/${room}/posts`, {author: "ci", text}), go = async w => { while (!await phone[w](room).then(() => true, () => sleep(200))); };
    await at(5500); await go("join"); await say("one"); await at(6200 + k * 30); await go("leave"); await at(8500); await must(2, "PUT", `/rooms/${room}/members/${u}`); await say("two"); await sleep(4000);
    const ev = laptop.events.filter(e => e.room === room), s = ev.map(e => e.text ?? e.type + (e.lost ? "!" : "")).join(" "); shapes[s] = (shapes[s] ?? 0) + 1; all++; lost += /two/.test(s) && !/one|!/.test(s); phone.close(); laptop.close(); });
  log(shapes); }
verdict(lost, `${lost} of ${all} laptops missed a post with no gap`);
