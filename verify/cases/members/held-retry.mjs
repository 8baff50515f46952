// A post's answer is lost. 28 s later the client sends it again on a new connection, whose link then stalls for 55 s. The control's link does not stall.
import net from "node:net";
import {cluster, raw, token, sleep, until, log, each, history, post as say, verdict, CONTROL} from "../rig/chat.mjs";
await cluster(3);
const twice = await each(6, async k => { const room = "r" + k, post = {type: "post", id: 99, room, text: "hello", key: "k"}; let link;
  net.createServer(down => { const up = net.connect(8081 + k % 3, "127.0.0.1"); link = {up, down};
    for (const [a, b] of [[up, down], [down, up]]) a.on("data", d => b.write(d)).on("close", () => b.end()).on("error", () => {}); }).listen(8090 + k, "127.0.0.1");
  const first = await raw(10 + k, {token: token("u" + k)});
  while ((await first.ask({type: "join", room})).type !== "done") await sleep(300);
  link.up.pause(); first.send(post); await sleep(1000); link.down.destroy(); await sleep(27000);
  const second = await raw(10 + k, {token: token("u" + k)}); await until(() => second.of("live").length);
  if (!CONTROL) { link.down.pause(); link.up.pause(); }
  second.send(post); await sleep(54000); await say(room, "other"); await sleep(1000); link.down.resume(); link.up.resume(); await sleep(3000);
  const kept = await history(room); log(room, "answers:", [first, second].map(c => c.events.find(e => e.id === 99) ?? null), "history:", kept.map(p => p.key));
  return kept.filter(p => p.key === "k").length > 1; });
verdict(twice.includes(true), `${twice.filter(Boolean).length} of 6 posts were published twice by a retry that was sent after 28 s`);
