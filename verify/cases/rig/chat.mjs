// Starts `bin/tidewire serve` nodes on loopback, and offers the real JavaScript client, raw sockets and the server API.
import {spawn, execFileSync} from "node:child_process";
import fs from "node:fs";
import net from "node:net";
import {dirname} from "node:path";
import {createHmac} from "node:crypto";
export const ROOT = process.env.CHECKOUT, DIR = process.env.WORK, CONTROL = process.argv.includes("--control");
export const {Tidewire} = await import(`${ROOT}/clients/javascript/src/index.js`);
const SECRET = "a-secret-for-this-test-only-0123456789abcdef", KEY = "an-api-key-for-this-test-only-0123456789abcd";
export const sleep = ms => new Promise(r => setTimeout(r, ms));
const t0 = Date.now();
export const now = () => Date.now() - t0;
export const log = (...a) => console.log((now() / 1000).toFixed(1), ...a.map(x => typeof x === "string" ? x : JSON.stringify(x)));
export const nodes = {};
let extra = [], canCut = false;
/** A case may change these before it starts nodes. `main` is a Java source file that runs in place of `bin/tidewire serve`. */
export const setUp = {javaOptions: "-Xmx600m -XX:TieredStopAtLevel=1", readyMillis: 90000, main: undefined, undoesRemovals: false, isBalanced: false, zoneOf: undefined};
const jdk = name => process.env.JAVA_HOME ? `${process.env.JAVA_HOME}/bin/${name}` : name, besideTheCase = name => `${dirname(process.argv[1])}/${name}`;
process.on("exit", () => Object.values(nodes).forEach(p => p.kill("SIGKILL")));
process.on("uncaughtException", e => { console.log(e); console.log("COULD NOT RUN"); process.exit(2); });
export function verdict(bug, text) { console.log(bug ? "BUG:" : "OK:", text); process.exit(bug ? 1 : 0); }
export const url = i => `ws://127.0.0.1:${8080 + i}/chat`;
export const b64 = o => Buffer.from(JSON.stringify(o)).toString("base64url");
export function token(sub, secs = 3600) {
  const s = b64({alg: "HS256"}) + "." + b64({sub, exp: Math.floor(Date.now() / 1000 + secs)});
  return s + "." + createHmac("sha256", SECRET).update(s).digest("base64url");
}
export const start = i => startFrom(ROOT, i);
export function startFrom(checkout, i) {
  const out = fs.openSync(`${DIR}/n${i}.log`, "a");
  const javaOptions = process.env.NODE_JAVA_OPTS ?? setUp.javaOptions, [command, ...args] = setUp.main
    ? [jdk("java"), ...javaOptions.split(" "), "--enable-native-access=ALL-UNNAMED", "-cp", `${checkout}/tidewire/target/classes:${checkout}/tidewire/target/lib/*`, besideTheCase(setUp.main), String(i)]
    : [`${checkout}/bin/tidewire`, "serve", `c/n${i}/troupe.properties`, "--listen", `127.0.0.1:${8080 + i}`, "--api", `127.0.0.1:${8180 + i}`, ...extra];
  nodes[i] = spawn(command, args,
    {cwd: DIR, gid: canCut ? 5000 + i : undefined, stdio: [setUp.main ? "pipe" : "ignore", out, out], env: {...process.env, JAVA_OPTS: javaOptions, TROUPE_PREBUILT: "1", NODE_NUMBER: String(i)}});
}
export const stop = (i, sig = "SIGKILL") => new Promise(r => { nodes[i].once("exit", r); if (!nodes[i].kill(sig)) r(); });
export async function until(f, ms = 20000) {
  for (const end = Date.now() + ms; Date.now() < end; await sleep(25)) if (await f()) return true;
  return false;
}
export async function ready(i) {
  if (!await until(() => fetch(`http://127.0.0.1:${8080 + i}/ready`).then(async r => (await r.text(), r.ok || (await sleep(200), false)), () => sleep(200)), setUp.readyMillis)) throw Error(`n${i} is not ready`);
}
export async function cluster(n, args = [], settings = process.env.SETTINGS ?? "", checkout = ROOT, prepare = () => {}) {
  extra = args;
  const all = Array.from({length: n}, (_, i) => i + 1);
  execFileSync(`${checkout}/bin/troupe`, ["init", "c", ...all.map(i => `n${i}=127.0.0.1:${7400 + i}${setUp.zoneOf ? "/" + setUp.zoneOf(i) : ""}`)], {cwd: DIR});
  fs.writeFileSync(`${DIR}/tidewire.secret`, SECRET, {mode: 0o600});
  fs.writeFileSync(`${DIR}/tidewire.api-key`, KEY, {mode: 0o600});
  all.forEach(i => fs.appendFileSync(`${DIR}/c/n${i}/troupe.properties`, `\n${settings.replaceAll(" ", "\n")}\n`));
  prepare(all);
  all.forEach(i => startFrom(checkout, i));
  await Promise.all(all.map(ready));
  log("ready");
  return all;
}
function nextRunning(i) {
  const running = Object.keys(nodes).map(Number).filter(k => nodes[k].exitCode === null && nodes[k].signalCode === null);
  return running.find(k => k > i) ?? running[0];
}
/** One request, whose answer has the tag that it was `offered`. */
export async function request(i, method, path, body, ms = 40000, tag) {
  try {
    const r = await fetch(`http://127.0.0.1:${8180 + i}/v1${path}`, {method, headers: {authorization: `Bearer ${KEY}`, ...tag ? {"if-match": tag} : {}},
      body: typeof body === "string" ? body : JSON.stringify(body), signal: AbortSignal.timeout(ms)});
    const text = await r.text();
    return {status: r.status, offered: r.headers.get("etag") ?? undefined, ...(text ? JSON.parse(text) : {})};
  } catch (e) { return {status: 0, message: String(e.cause ?? e)}; }
}
export async function api(i, method, path, body, ms = 40000, tag, isInsisting = false) {
  const {offered, ...r} = await request(i, method, path, body, ms, tag);
  // A request that needs a tag goes on until it has its last answer, but undoes a removal only if the case wants that.
  const asksForTag = r.reason === "needs_tag" || r.reason === "removed" && setUp.undoesRemovals || r.status === 412 && isInsisting;
  if (path.includes("/members/") ? asksForTag : offered || r.status === 202)
    return api(setUp.isBalanced ? nextRunning(i) : i, method, path, body, r.status === 202 ? Math.max(ms, 30000) : ms, offered ?? tag, true);
  return r;
}
export async function must(...a) {
  for (let k = 0; k < 60; k++, await sleep(300)) { const r = await api(...a); if (r.status >= 200 && r.status < 300) return r; }
  throw Error("the API keeps refusing " + a);
}
export function client(user, urls, options = {}) {
  const c = new Tidewire({url: typeof urls === "function" ? urls : [urls].flat().map(url), token: () => token(user), ...options});
  c.events = [];
  for (const type of "signed_in live post gap interrupted left presence watch_refused signal reconnecting closed error".split(" "))
    c.on(type, e => c.events.push({...e, type, at: now()}));
  c.of = type => c.events.filter(e => e.type === type);
  return c;
}
export async function raw(i, signIn) {
  const ws = new WebSocket(url(i)), c = {ws, events: [], id: 0};
  c.of = type => c.events.filter(e => e.type === type);
  ws.onmessage = e => c.events.push(JSON.parse(e.data));
  ws.onclose = e => c.events.push({type: "close", code: e.code, reason: e.reason, at: now()});
  await new Promise(r => { ws.onopen = ws.onerror = r; });
  c.send = m => ws.send(JSON.stringify(m));
  c.ask = async m => { const id = ++c.id; c.send({...m, id}); await until(() => c.events.some(e => e.id === id || e.type === "close")); return c.events.find(e => e.id === id || e.type === "close"); };
  c.send({type: "sign_in", left: {}, ...signIn});
  await until(() => c.events.length);
  return c;
}
export const brief = c => c.events.map(e => e.type + ":" + (e.text ?? e.reason ?? e.room ?? e.node ?? "")).join(" ");
export const range = n => [...Array(n).keys()], each = (n, f) => Promise.all(range(n).map(f));
export const post = (room, text, i = 1) => must(i, "POST", `/rooms/${room}/posts`, {author: "ci", text, key: text});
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

// A client's own link, as "node" number `as`. `up` and `down` are its newest sockets to the server and to the client.
export function proxy(as, to, onDown = (p, bytes) => p.down.write(bytes)) {
  const p = {count: 0};
  net.createServer(down => {
    const up = net.connect(8080 + to, "127.0.0.1"), one = {up, down, count: p.count + 1};
    Object.assign(p, one);
    down.on("data", d => up.write(d)).on("close", () => up.destroy()).on("error", () => {});
    up.on("data", d => onDown(one, d)).on("close", () => down.end()).on("error", () => {});
  }).listen(8080 + as, "127.0.0.1");
  return p;
}

// Builds the case's Rules.java into a jar for --hooks.
export function hooksJar() {
  const services = `${DIR}/hooks/META-INF/services`;
  const classes = fs.readdirSync(ROOT).map(m => `${ROOT}/${m}/target/classes`).filter(fs.existsSync);
  fs.mkdirSync(services, {recursive: true});
  fs.writeFileSync(`${services}/dev.troupe.tidewire.chat.Hooks`, "Rules\n");
  execFileSync(jdk("javac"), ["-proc:none", "-cp", [...classes, `${ROOT}/tidewire/target/lib/*`].join(":"), "-d", `${DIR}/hooks`, besideTheCase("Rules.java")]);
  execFileSync(jdk("jar"), ["cf", `${DIR}/rules.jar`, "-C", `${DIR}/hooks`, "."]);
  return `${DIR}/rules.jar`;
}
export const flag = (name, value) => value === undefined ? fs.rmSync(`${DIR}/${name}`, {force: true}) : fs.writeFileSync(`${DIR}/${name}`, String(value));
export const lines = name => fs.existsSync(`${DIR}/${name}`) ? fs.readFileSync(`${DIR}/${name}`, "utf8").split("\n").filter(Boolean) : [];

export const troupe = (...a) => new Promise(r => { let out = ""; const p = spawn(`${ROOT}/bin/troupe`, a, {cwd: DIR, env: {...process.env, TROUPE_PREBUILT: "1", JAVA_OPTS: "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC"}});
  p.stdout.on("data", d => out += d); p.stderr.on("data", d => out += d); p.on("close", code => r({code, out})); });

export const pick = a => a[Math.floor(Math.random() * a.length)];
// A client whose frames are recorded too, since it hides repeats.
export function tapped(user, urls, options = {}, frames = []) {
  class Tap extends WebSocket {
    constructor(url) {
      super(url);
      let pieces = "";
      this.addEventListener("message", ({data}) => {
        pieces += data.replace(/^[+=]/, "");
        if (data[0] === "+") return;
        if (this.onmessage) frames.push({...JSON.parse(pieces), at: now()});
        pieces = "";
      });
      this.addEventListener("close", e => frames.push({type: "close", code: e.code, at: now()}));
    }
  }
  return Object.assign(client(user, urls, {WebSocket: Tap, ...options}), {frames, name: user});
}

/** A link that can fail, but never changes or reorders bytes. Its state is up, deaf (answers are lost), down (refuses) or stalled (bytes wait, as TCP's do in an outage). */
export function link(as, to = 1) {
  const sockets = [], held = [], l = {state: "up"};
  const pass = f => l.state === "stalled" ? held.push(f) : f();
  l.drop = () => { l.state = "down"; sockets.splice(0).forEach(s => s.destroy()); };
  l.heal = () => { l.state = "up"; held.splice(0).forEach(f => f()); };
  net.createServer(down => {
    if (l.state === "down" || l.state === "stalled") return down.destroy();
    const up = net.connect(8080 + to, "127.0.0.1");
    sockets.push(up, down);
    down.on("data", d => pass(() => up.write(d))).on("error", () => {});
    up.on("data", d => l.state === "deaf" || pass(() => down.write(d))).on("error", () => {});
  }).listen(8080 + as, "127.0.0.1");
  return l;
}

// Nine nodes: n1 to n3 in zone a, n4 to n6 in b, and n7 to n9 in c.
export function zones() {
  setUp.zoneOf = i => "abc"[(i - 1) / 3 | 0];
  return cluster(9);
}
