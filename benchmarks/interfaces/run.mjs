// Times the chat's interfaces as their callers see them, on three nodes on loopback, and checks the answers.
//   node --experimental-websocket benchmarks/interfaces/run.mjs
import assert from "node:assert/strict";
import {execFileSync, spawn} from "node:child_process";
import {generateKeyPairSync, randomUUID, sign} from "node:crypto";
import {once} from "node:events";
import {mkdtempSync, rmSync, writeFileSync} from "node:fs";
import {createServer, request} from "node:http";
import {tmpdir} from "node:os";
import {text} from "node:stream/consumers";
import {Tidewire} from "../../clients/javascript/src/index.js";

const bin = `${import.meta.dirname}/../../bin`;
const folder = mkdtempSync(`${tmpdir()}/interfaces-`);
const apiKey = randomUUID();
const NODES = [1, 2, 3];
const SMALL = {text: "hello"};
const LARGE = {text: "語".repeat(4000), data: Array.from({length: 400}, (_, n) => ({n}))};
const keys = {
  RS256: generateKeyPairSync("rsa", {modulusLength: 2048}),
  ES256: generateKeyPairSync("ec", {namedCurve: "P-256"}),
};

function token(sub, alg = "RS256", claims = {}) {
  const parts = [
    {alg, kid: alg},
    {sub, iss: "mock", aud: "tidewire", exp: 99999999999, ...claims},
  ];
  const signed = parts.map(part => Buffer.from(JSON.stringify(part)).toString("base64url")).join(".");
  return `${signed}.${sign("sha256", signed, {key: keys[alg].privateKey, dsaEncoding: "ieee-p1363"}).toString("base64url")}`;
}

async function api(method, path, body, condition = {}) {
  const headers = {authorization: `Bearer ${apiKey}`, ...condition};
  const call = request(`http://127.0.0.1:8181/v1${path}`, {method, headers});
  const [response] = await once(call.end(JSON.stringify(body)), "response");
  const answer = await text(response);
  if (response.statusCode === 428) return api(method, path, body, {"if-match": response.headers.etag});
  assert.ok(response.statusCode < 300, answer);
  return answer && JSON.parse(answer);
}

const next = (chat, type) =>
  new Promise(resolve => {
    const off = chat.on(type, event => resolve(event, off()));
  });

async function connect(node, jwt) {
  const chat = new Tidewire({url: `ws://127.0.0.1:808${node}/chat`, token: jwt, framesPerSecond: 1e6});
  await next(chat, "signed_in");
  return chat;
}

/** The first half of the calls warms up. */
async function time(what, calls, call, callers = 1) {
  let millis,
    began,
    made = 0;
  for (const end of [calls, 2 * calls]) {
    [millis, began] = [[], performance.now()];
    await Promise.all(
      Array.from({length: callers}, async () => {
        while (made < end) {
          const start = performance.now();
          await call(made++);
          millis.push(performance.now() - start);
        }
      }),
    );
  }
  const rate = Math.round((1000 * calls) / (performance.now() - began));
  const at = share => millis.sort((a, b) => a - b)[Math.floor(share * calls)].toFixed(1);
  console.log(`| ${what} | ${at(0.5)} | ${at(0.99)} | ${rate} |`);
}

async function measure() {
  for (const [what, jwt] of [
    ["RS256", token("ada")],
    ["RS256, a token of 16 KB", token("ada", "RS256", {groups: "x".repeat(12_000)})],
    ["ES256", token("ada", "ES256")],
  ]) {
    await time(`Connect and sign in, ${what}`, 500, async () => (await connect(1, jwt)).close());
  }
  await time("API: add a member", 1000, n => api("PUT", `/rooms/crowd/members/u${n}`));
  await time("API: list 1,000 of 2,000 members", 100, async () =>
    assert.equal((await api("GET", "/rooms/crowd/members")).total, 2000),
  );
  await time("API: remove a member", 1000, n => api("DELETE", `/rooms/crowd/members/u${n}`));
  await time("API: disconnect", 1000, n => api("DELETE", `/users/u${n}/connections`));

  const [ada, bob] = [await connect(2, token("ada")), await connect(3, token("bob"))];
  for (const [size, post] of Object.entries({small: SMALL, large: LARGE})) {
    const body = {author: "bot", ...post};
    const heard = async (type, sent) =>
      assert.deepEqual((await Promise.all([next(bob, type), sent]))[0].data ?? 1, post.data ?? 1);
    await ada.join(size);
    await bob.join(size);
    bob.listen(size);
    await time(`API: a ${size} post, until another node's client has it`, 1000, () =>
      heard("post", api("POST", `/rooms/${size}/posts`, body)),
    );
    await time(`Client: the same`, 1000, () => heard("post", ada.post(size, post)));
    await time(`Client: a ${size} signal, likewise`, 1000, () => heard("signal", ada.signal(size, post.data ?? 1)));
    await time(`API: a page of up to 200 ${size} posts`, 200, async () =>
      assert.equal((await api("GET", `/rooms/${size}/posts?limit=200`)).posts[0].text, post.text),
    );
    await time(
      `API: ${size} posts from 32 callers, to 100 empty rooms`,
      5000,
      n => api("POST", `/rooms/r${n % 100}/posts`, body),
      32,
    );
  }
  [ada, bob].forEach(chat => chat.close());
}

const keySet = {keys: Object.entries(keys).map(([kid, pair]) => ({kid, ...pair.publicKey.export({format: "jwk"})}))};
const provider = createServer((_, response) => response.end(JSON.stringify(keySet))).listen(0, "127.0.0.1");
await once(provider, "listening");
writeFileSync(`${folder}/key`, apiKey, {mode: 0o600});
execFileSync(`${bin}/troupe`, ["init", `${folder}/cluster`, ...NODES.map(n => `n${n}=127.0.0.1:740${n}`)]);
const nodes = NODES.map(n =>
  spawn(
    `${bin}/tidewire`,
    [
      "serve",
      `${folder}/cluster/n${n}/troupe.properties`,
      `--listen=127.0.0.1:808${n}`,
      "--frames-per-second=1000000",
      `--api=127.0.0.1:818${n}`,
      `--api-key=${folder}/key`,
      `--jwks=http://127.0.0.1:${provider.address().port}/`,
      "--issuer=mock",
    ],
    {stdio: ["ignore", "pipe", "inherit"]},
  ),
);
["SIGINT", "SIGTERM"].forEach(signal => process.on(signal, () => process.exit(1)));
process.on("exit", () => {
  nodes.forEach(node => node.kill("SIGKILL"));
  rmSync(folder, {recursive: true, maxRetries: 5});
});
await Promise.all(nodes.map(node => once(node.stdout, "data", {signal: AbortSignal.timeout(600_000)})));
console.log("| | median, ms | p99, ms | a second |\n| --- | --- | --- | --- |");
await measure();
process.exit();
