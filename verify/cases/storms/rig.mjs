// Starts `bin/tidewire serve` nodes on loopback, and offers the server API and cuts.
import {spawn, execFileSync} from "node:child_process";
import fs from "node:fs";
import {createHmac} from "node:crypto";
export const ROOT = process.env.CHECKOUT, DIR = process.env.WORK;
const SECRET = "a-secret-for-this-test-only-0123456789abcdef", KEY = "an-api-key-for-this-test-only-0123456789abcd";
export const sleep = ms => new Promise(r => setTimeout(r, ms));
const t0 = Date.now();
export const now = () => Date.now() - t0;
export const log = (...a) => console.log((now() / 1000).toFixed(1), ...a.map(x => typeof x === "string" ? x : JSON.stringify(x)));
export const nodes = {};
let extra = [], canCut = false;
process.on("exit", () => Object.values(nodes).forEach(p => p.kill("SIGKILL")));
process.on("uncaughtException", e => { console.log(e); console.log("COULD NOT RUN"); process.exit(2); });
export function verdict(bug, text) { console.log(bug ? "BUG:" : "OK:", text); process.exit(bug ? 1 : 0); }
export const url = i => `ws://127.0.0.1:${8080 + i}/chat`;
export const b64 = o => Buffer.from(JSON.stringify(o)).toString("base64url");
export function token(sub, secs = 3600) {
  const s = b64({alg: "HS256"}) + "." + b64({sub, exp: Math.floor(Date.now() / 1000 + secs)});
  return s + "." + createHmac("sha256", SECRET).update(s).digest("base64url");
}
export function start(i, root = ROOT) {
  const out = fs.openSync(`${DIR}/n${i}.log`, "a");
  nodes[i] = spawn(`${root}/bin/tidewire`, ["serve", `c/n${i}/troupe.properties`, "--listen", `127.0.0.1:${8080 + i}`, "--api", `127.0.0.1:${8180 + i}`, ...extra],
    {cwd: DIR, gid: canCut ? 5000 + i : undefined, stdio: ["ignore", out, out], env: {...process.env, JAVA_OPTS: "-Xmx400m -XX:TieredStopAtLevel=1", TROUPE_PREBUILT: "1", NODE_NUMBER: String(i)}});
}
export const stop = (i, sig = "SIGKILL") => new Promise(r => { nodes[i].once("exit", r); if (!nodes[i].kill(sig)) r(); });
export async function until(f, ms = 20000) {
  for (const end = Date.now() + ms; Date.now() < end; await sleep(25)) if (await f()) return true;
  return false;
}
export async function ready(i) {
  if (!await until(() => fetch(`http://127.0.0.1:${8080 + i}/ready`).then(async r => (await r.text(), r.ok || (await sleep(200), false)), () => sleep(200)), 150000)) throw Error(`n${i} is not ready`);
}
export async function cluster(n, args = [], root = ROOT, prepare = () => {}) {
  extra = args;
  const all = Array.from({length: n}, (_, i) => i + 1);
  execFileSync(`${root}/bin/troupe`, ["init", "c", ...all.map(i => `n${i}=127.0.0.1:${7400 + i}`)], {cwd: DIR});
  fs.writeFileSync(`${DIR}/tidewire.secret`, SECRET, {mode: 0o600});
  fs.writeFileSync(`${DIR}/tidewire.api-key`, KEY, {mode: 0o600});
  prepare(all); all.forEach(i => start(i, root));
  await Promise.all(all.map(ready));
  log("ready");
  return all;
}
export async function api(i, method, path, body, ms = 40000, tag) {
  try {
    const r = await fetch(`http://127.0.0.1:${8180 + i}/v1${path}`, {method, headers: {authorization: `Bearer ${KEY}`, ...tag ? {"if-match": tag} : {}},
      body: typeof body === "string" ? body : JSON.stringify(body), signal: AbortSignal.timeout(ms)});
    const text = await r.text();
    const offered = r.headers.get("etag"), needsNew = r.status === 412 && offered && !path.includes("/members/");
    if (r.status === 428 || needsNew) return await api(i, method, path, body, ms, offered);
    if (r.status === 202) return await api(i, method, path, body, Math.max(ms, 30000), tag);
    return {status: r.status, ...(text ? JSON.parse(text) : {})};
  } catch (e) { return {status: 0, message: String(e.cause ?? e)}; }
}
export async function must(...a) {
  for (let k = 0; k < 60; k++, await sleep(300)) { const r = await api(...a); if (r.status >= 200 && r.status < 300) return r; }
  throw Error("the API keeps refusing " + a);
}
export const range = n => [...Array(n).keys()], each = (n, f) => Promise.all(range(n).map(f));
export async function history(room, i = 1) {
  const all = [];
  for (let p = {more: true}; p.more;) all.unshift(...(p = await must(i, "GET", `/rooms/${room}/posts?limit=200${all[0] ? "&before=" + all[0].position : ""}`)).posts);
  return all;
}

// Cuts need root and nft. Each node gets a group id of its own, by which its connections are marked. Call this before cluster().
const nft = input => execFileSync("nft", ["-f", "-"], {input});
export function allowCuts(n) {
  canCut = true;
  const marks = range(n * n).map(k => [1 + Math.floor(k / n), 1 + k % n]).map(([a, b]) => `meta skgid ${5000 + a} tcp dport ${7400 + b} ct mark set ${10 * a + b};`);
  nft(`table ip t { set cut { type mark; }; chain o { type filter hook output priority 0; ${marks.join(" ")} }; chain i { type filter hook input priority 0; ct mark @cut drop; }; }`);
}
export const cut = (some, others) => nft(`add element ip t cut { ${some.flatMap(a => others.flatMap(b => [10 * a + b, 10 * b + a]))} }`);
export const heal = () => nft("flush set ip t cut");
