// node write.mjs CHECKOUT COMMIT: has the build in a checkout write COMMIT.zip beside this script.
import { execFileSync, execSync, spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

const [checkout, commit] = [path.resolve(process.argv[2]), process.argv[3]];
const { Tidewire } = await import(`${checkout}/clients/javascript/src/index.js`);
const cwd = fs.mkdtempSync(`${os.tmpdir()}/chat-folders-`);
const key = "k".repeat(40);
const run = (program, ...words) => `${execFileSync(`${checkout}/bin/${program}`, words, { cwd })}`;

run("troupe", "init", "c", ...[0, 1, 2].map((i) => `n${i}=127.0.0.1:740${i}`));
fs.writeFileSync(`${cwd}/tidewire.secret`, "s".repeat(40), { mode: 0o600 });
fs.writeFileSync(`${cwd}/tidewire.api-key`, key, { mode: 0o600 });
const nodes = [0, 1, 2].map((i) => {
  const ports = ["--listen", `127.0.0.1:808${i}`, "--api", `127.0.0.1:818${i}`];
  const words = ["serve", `c/n${i}/troupe.properties`, ...ports];
  return spawn(`${checkout}/bin/tidewire`, words, { cwd, stdio: "ignore" });
});

async function insist(attempt) {
  while (!(await attempt().catch(() => false))) await sleep(300);
}

function api(method, resource, body) {
  const request = { method, body, headers: { authorization: `Bearer ${key}` } };
  return insist(async () => (await fetch(`http://127.0.0.1:8180/v1${resource}`, request)).ok);
}

const post = (room, text) =>
  api("POST", `/rooms/${room}/posts`, JSON.stringify({ author: "host", text, key: text }));

await api("PUT", "/rooms/hall/members/ada");
await api("PUT", "/rooms/hall/members/eve");
await post("hall", "welcome");
await api("DELETE", "/rooms/hall/members/eve");
const token = run("tidewire", "token", "bob").trim();
const bob = new Tidewire({ url: "ws://127.0.0.1:8081/chat", token: () => token });
const change = (kind, room) => insist(() => bob[kind](room).then(() => true));
await change("join", "hall");
await change("join", "attic");
await post("attic", "missed");
await change("leave", "attic");
bob.close();

nodes.forEach((node) => node.kill("SIGTERM"));
await Promise.all(nodes.map((node) => once(node, "exit")));
// RocksDB's own notes name the machine's paths, and it reads neither.
execSync("rm -f c/n?/data/*/LOG* c/n?/data/*/OPTIONS*", { cwd });
const archive = fileURLToPath(new URL(`${commit}.zip`, import.meta.url));
const folders = [0, 1, 2].flatMap((i) => ["-C", "c", `n${i}/data`]);
execFileSync(`${process.env.JAVA_HOME}/bin/jar`, ["cfM", archive, ...folders], { cwd });
fs.rmSync(cwd, { recursive: true });
