// USERS clients, each in 4 rooms of 8 members, post RATE times a second. First nobody marks anything, then every client
// marks every post that it gets. It prints each phase's CPU and latencies, and then checks that nothing is unread.
import fs from "node:fs";
import {Worker} from "node:worker_threads";
import {client, cluster, each, log, must, nodes, range, sleep, until, verdict} from "../rig/chat.mjs";

const USERS = Number(process.env.USERS ?? 4000), RATE = Number(process.env.RATE ?? 400), SECONDS = Number(process.env.SECONDS_EACH ?? 15);
const ROOMS_OF_A_USER = 4, MEMBERS = 8, GROUPS = USERS / MEMBERS;
const all = await cluster(3);
const roomsOf = user => range(ROOMS_OF_A_USER).map(k => `room-${k}-${(Math.floor(user / MEMBERS) + k * (user % MEMBERS)) % GROUPS}`);
await each(100, async lane => {
  for (let user = lane; user < USERS; user += 100) for (const room of roomsOf(user)) await must(1 + user % 3, "PUT", `/rooms/${room}/members/u${user}`);
});

let isMarking = false, phase, openMarks = 0;
const clients = [];
for (const user of range(USERS)) {
  const chat = client(`u${user}`, 1 + user % 3);
  chat.on("post", async ({room, position, text}) => {
    const now = performance.now(), its = phase;
    chat.events.length = 0;
    its.deliveries.push(now - Number(text));
    if (!isMarking) return;
    openMarks++;
    await chat.read(room, position).then(() => its.marks.push(performance.now() - now), () => its.failed++);
    openMarks--;
  });
  clients.push(chat);
  if (user % 50 === 49) await until(() => chat.of("live").length >= ROOMS_OF_A_USER);
}

// The crowd's one thread may be the slowest part, so a bystander on another times the nodes alone.
const bystander = new Worker(`
  import(${JSON.stringify(new URL("../rig/chat.mjs", import.meta.url))}).then(async ({client, sleep}) => {
    const chat = client("bystander", 1);
    chat.on("post", ({text}) => require("node:worker_threads").parentPort.postMessage(performance.now() - Number(text)));
    await chat.join("aside");
    for (;; await sleep(25)) await chat.post("aside", String(performance.now()));
  });`, {eval: true});
bystander.on("message", millis => phase?.aside.push(millis));

const cpuMillis = () => all.reduce((sum, i) => sum + fs.readFileSync(`/proc/${nodes[i].pid}/stat`, "utf8").split(" ").slice(13, 15).reduce((a, b) => a + 10 * b, 0), 0);
const quantiles = values => [0.5, 0.99].map(q => Math.round(values.sort((a, b) => a - b)[Math.floor(q * values.length)] ?? 0)).join(" / ");
let failed = 0;
async function run(name, marks) {
  isMarking = marks;
  phase = {deliveries: [], marks: [], aside: [], failed: 0};
  const began = performance.now(), cpu = cpuMillis(), loop = performance.eventLoopUtilization();
  for (let sent = 0; sent < RATE * SECONDS; await sleep(2)) {
    for (; sent < RATE * Math.min(SECONDS, (performance.now() - began) / 1000); sent++) {
      const user = Math.floor(USERS * Math.random() ** 2); // A few are far busier than the rest.
      clients[user].post(roomsOf(user)[sent % ROOMS_OF_A_USER], String(performance.now())).catch(() => phase.failed++);
    }
  }
  await sleep(1000);
  await until(() => openMarks === 0, 60000);
  const used = cpuMillis() - cpu;
  failed += phase.failed;
  log(`${name}: ${Math.round(1000 * used / (RATE * SECONDS))} µs of CPU a post; ${phase.deliveries.length} deliveries, p50 / p99 ${quantiles(phase.deliveries)} ms; ${phase.marks.length} marks, ${quantiles(phase.marks)} ms; ${phase.failed} failed; the bystander ${quantiles(phase.aside)} ms; the crowd's thread was ${Math.round(100 * performance.eventLoopUtilization(loop).utilization)}% busy`);
}
await run("warm-up", true);
await run("warm-up", true);
for (const _ of range(2)) {
  await run("no marks", false);
  await run("all mark", true);
}

const lastPhase = await Promise.all(range(100).map(async k => (await clients[k].conversations()).conversations));
const unread = lastPhase.flat().filter(it => it.unread > 0 && it.time > Date.now() - SECONDS * 1000).length;
verdict(failed + unread > 0, `${failed} requests failed, and ${unread} rooms that were read have unread posts`);
