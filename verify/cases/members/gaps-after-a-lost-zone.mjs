// A zone of three dies. Then tablets that have read all of a room go away, their users leave, and the tablets come back. Other users sign in and join a room.
// That is done once as it is, and once more 20 s after the trigger. TRIGGER=add starts a tenth node, pause stops n1 for 4 s, and leaves makes 205 stays in one room.
import {zones, client, must, sleep, until, log, each, stop, start, ready, troupe, nodes, verdict, CONTROL} from "../rig/chat.mjs";
const trigger = process.env.TRIGGER ?? "add", n = trigger === "leaves" ? 5 : 30;
await zones(); await sleep(15000); await Promise.all([7, 8, 9].map(i => stop(i))); await sleep(12000);
const go = async (c, what, room) => { while (!await c[what](room).then(() => true, () => sleep(200))); };
const shape = c => c.events.filter(e => e.room).map(e => e.text ?? e.type + (e.lost ? "!" : "")).join(" ");
async function round(name, before) { const shapes = {}, count = s => shapes[s] = (shapes[s] ?? 0) + 1; let gaps = 0;
  await each(n, async k => { await sleep(50 * k); const u = name + k, room = "r" + u; await before?.(u); const tablet = client(u, 1), phone = client(u, 2);
    await go(tablet, "join", room); await must(2, "POST", `/rooms/${room}/posts`, {author: "ci", text: "one", key: "one"}); await until(() => tablet.of("post").length);
    const resume = tablet.snapshot(); tablet.close(); await go(phone, "leave", room); phone.close(); await sleep(1000);
    const back = client(u, 1, {resume}); await until(() => back.of("left").length); back.close();
    count("join: " + shape(tablet)); count("return: " + shape(back)); gaps += /!/.test(shape(tablet) + shape(back)); });
  log(name, shapes); return gaps; }
const first = await round("before");
if (!CONTROL && trigger === "add") { await troupe("add", "c", "n10=127.0.0.1:7410/c"); start(10); await ready(10); }
if (!CONTROL && trigger === "pause") { nodes[1].kill("SIGSTOP"); await sleep(4000); nodes[1].kill("SIGCONT"); }
await sleep(20000);
const stays = async u => { const c = client(u, 2); for (let k = 0; k < (CONTROL ? 150 : 205); k++) { await go(c, "join", "lobby" + u); await go(c, "leave", "lobby" + u); } c.close(); await sleep(10000); };
const second = await round("after", trigger === "leaves" ? stays : undefined);
if (process.env.LATER) { await sleep(process.env.LATER * 1000); log((await troupe("status", "-c", "c/n1/troupe.properties")).out); await round("later"); }
verdict(first + second, `of ${n} tablets each time, ${first} got a lost gap before the trigger and ${second} after it`);
