// Large posts are edited, deleted and erased beside rooms that expire in seconds, so that volumes are always written, wiped and
// emptied, while nodes are killed and their volumes harmed. No read may lack a confirmed post or show a text that was replaced.
// With wipe=SECONDS, the replaced texts must also have left all files within that time of the last fault.
import crypto from "node:crypto";
import fs from "node:fs";
import {execFileSync as sh} from "node:child_process";
import {DIR, ROOT, allowCuts, api, cluster, cut, each, heal, history, log, must, nodes, range, ready, sleep, start, stop, verdict} from "../rig/chat.mjs";
import {any, arg, pick, random, some, troupe, violation, well, wrong} from "../rig/storm.mjs";
const N = +arg("nodes", 5), OLD = arg("old"), ROOMS = 24, BRIEF = 16, TOLERATED = N > 4 ? 2 : 1;
const faults = arg("faults", "one,harm,all,empty,pause,harm,start,back,isolate,harm").split(","), data = i => `${DIR}/c/n${i}/data`;
allowCuts(N);
const all = await cluster(N, ["--keep-posts", "36000"], "", OLD ?? ROOT, all => all.forEach(i => fs.appendFileSync(`${DIR}/c/n${i}/troupe.properties`, "\nrepair-after-s=10\n")));
// Harm to a volume may lie unnoticed, so only these nodes ever lose anything.
const frail = some(all, TOLERATED), n = {posts: 0, edits: 0, deletions: 0, erasures: 0, racesWon: 0, reads: 0, retries: 0};
let running = true, isRevising = !OLD;
const tagOf = text => text.slice(0, 16), newText = () => crypto.randomBytes(8).toString("hex") +
  Array.from({length: Math.random() < 0.3 ? 5 : 3900}, () => String.fromCharCode(0x4e00 + Math.random() * 20000)).join("");
const sumOf = text => crypto.createHash("md5").update(text).digest("hex");

/** For each room, the posts that stand by number, and when each text was confirmed to be gone. */
const rooms = range(ROOMS).map(() => new Map()), goneAt = new Map();
async function insist(method, path, body) {
  for (let tries = 1; ; tries++, n.retries++, await sleep(300)) {
    const r = await api(any(all), method, path, body, 8000);
    if (r.status >= 200 && r.status < 300) return {...r, tries};
    if (r.status === 404 && method === "DELETE" && tries > 1) return {tries};
    if (r.status >= 400 && r.status < 500 && ![408, 409, 412, 429].includes(r.status) && !(r.status === 404 && path.includes("?"))) return violation("refused", method, path, r), {tries, isRefused: true};
  }
}
async function work(k) {
  const posts = rooms[k], path = `/rooms/r${k}/posts`, roll = isRevising && posts.size > 5 && k % 4 ? Math.random() : 1;
  const [number, post] = any([...posts]) ?? [], forget = it => { goneAt.set(posts.get(it).tag, Date.now()); posts.delete(it); };
  const besideAnEdit = async removal => { // Whichever comes first, the edit's text must go too.
    const text = newText(), edit = sleep(Math.random() * 15).then(() => api(any(all), "PUT", `${path}/${number}`, {text, key: tagOf(text)}, 8000)), r = await sleep(5).then(removal);
    goneAt.set(tagOf(text), Date.now()); n.racesWon += !!(await edit).number; return r;
  };
  if (roll < 0.2 && !post.hasStrayEdit) {
    const text = newText(), r = await insist("PUT", `${path}/${number}`, {text, key: tagOf(text)});
    if (r.isRefused) return;
    forget(number); posts.set(number, {...post, tag: tagOf(text), sum: sumOf(text), hasStrayEdit: r.tries > 1}); n.edits++;
  } else if (roll < 0.3) {
    if (!(await besideAnEdit(() => insist("DELETE", `${path}/${number}`))).isRefused) forget(number), n.deletions++;
  } else if (roll < 0.31 && k % 2) {
    // An abandoned try may still erase later posts, so the author or the room posts no more.
    const {author} = post, r = await besideAnEdit(() => insist("DELETE", k % 4 === 1 ? `${path}?author=${author}` : path));
    [...posts].filter(([, it]) => k % 4 !== 1 || it.author === author).forEach(([it]) => forget(it)); n.erasures++;
    if (r.tries > 1) await sleep(40000);
  } else {
    const text = newText(), author = any(["ada", "bob", "eve"]), r = await insist("POST", path, {author, text, key: crypto.randomUUID()});
    if (posts.has(r.number)) violation("a number is given twice", k, r.number);
    posts.set(r.number, {author, tag: tagOf(text), sum: sumOf(text)}); n.posts++;
  }
}
const keepBriefly = () => each(BRIEF, k => must(1, "PUT", `/rooms/brief${k}/retention`, {seconds: 20 + 5 * k}));
if (!OLD) await keepBriefly();
const load = Promise.all([
  each(ROOMS, async k => { for (; running; await sleep(+arg("rest", 120))) await work(k); }),
  each(6, async () => { for (; running; await sleep(20)) await (isRevising ? api(any(all), "POST", `/rooms/brief${any(range(BRIEF))}/posts`, {author: "ci", text: newText()}, 8000) : sleep(500)); }),
  each(3, async () => { for (; running; await sleep(200)) {
    const k = any(range(ROOMS)), began = Date.now(), i = any(all), first = await api(i, "GET", `/rooms/r${k}/posts?limit=30`, undefined, 8000), read = [...first.posts ?? []];
    if (first.more && read.length) read.push(...(await api(i, "GET", `/rooms/r${k}/posts?limit=100&before=${read[0].position}`, undefined, 8000)).posts ?? []);
    for (const p of read) if (n.reads++, goneAt.get(tagOf(p.text)) < began) violation("a text is back", k, p.number, "through", i, "after ms", began - goneAt.get(tagOf(p.text)));
  } })]);

const progress = async more => { const goal = n.posts + more; for (let k = 0; n.posts < goal; k++) { if (k > 1500) { violation("no progress", n, await troupe(1, "status")); verdict(true, "stuck"); } await sleep(100); } };
const kill = list => Promise.all(list.map(i => stop(i))), up = async list => { list.forEach(i => start(i)); await Promise.all(list.map(ready)); };
const bash = command => sh("bash", ["-c", command]), awaitWell = async when => { if (!await well(all.find(i => !frail.includes(i)))) violation("not well", when); };
const volumesOf = i => fs.readdirSync(`${data(i)}/logs`).filter(f => f.startsWith("volume-")).map(f => `${data(i)}/logs/${f}`);
const HOWS = some("flip zero cut delete swap delete-all".split(" "), 6);
function harm(i, how) {
  const files = volumesOf(i), write = (f, bytes) => { const fd = fs.openSync(f, "r+"); fs.writeSync(fd, bytes, 0, bytes.length, Math.floor(random() * fs.statSync(f).size)); fs.closeSync(fd); };
  log(how, "among", files.length, "volumes of", i);
  if (!files.length) return;
  const [one, other = one] = some(files, 2);
  if (how == "flip") files.forEach(f => range(5).forEach(() => write(f, Buffer.from("??"))));
  if (how == "zero") files.forEach(f => write(f, Buffer.alloc(65536)));
  if (how == "cut") fs.truncateSync(one, Math.floor(random() * fs.statSync(one).size));
  if (how == "delete") fs.rmSync(one);
  if (how == "delete-all") files.forEach(f => fs.rmSync(f));
  if (how == "swap") bash(`cp ${one} ${DIR}/swapped; cat ${other} > ${DIR}/other; cp ${DIR}/other ${one}; cp ${DIR}/swapped ${other}`);
}
async function killedStart() { // Killed once the store of the logs is being opened.
  await Promise.all(all.map(async i => { const stamp = () => fs.statSync(`${data(i)}/logs/LOG`, {throwIfNoEntry: false})?.ino, was = stamp(); start(i);
    for (let k = 0; k < 4000 && stamp() === was; k++) await sleep(10); await sleep(random() ** 2 * 2500); await stop(i); }));
}
const tidy = i => { fs.readdirSync(data(i)).filter(f => /^logs\.(dam|old|sta)/.test(f)).forEach(f => log(i, "has set aside", f)); bash(`rm -rf ${data(i)}/{logs,state}.{damaged,stale,old}*`); };

await progress(+arg("first", 3000));
if (OLD) { await kill(all); log("upgrade", n); for (const _ of range(3)) await killedStart(); await up(all); await keepBriefly(); isRevising = true; await progress(300); }
let round = 0;
for (const end = Date.now() + 1000 * arg("seconds", 200); Date.now() < end; await progress(200 + Math.floor(random() * 400))) {
  const fault = faults[round++ % faults.length], few = some(all, TOLERATED), i = pick(frail);
  log(fault, few, i, n, "volumes", all.map(it => volumesOf(it).length));
  if (fault == "one") { await kill(few); await progress(300); await sleep(random() * 12000); await up(few); }
  if (fault == "all") { await kill(all); await up(all); }
  if (fault == "start") { await kill(all); await killedStart(); await up(all); }
  if (fault == "pause") { nodes[few[0]].kill("SIGSTOP"); await sleep(2000 + random() * 14000); nodes[few[0]].kill("SIGCONT"); }
  if (fault == "isolate") { cut(few, all.filter(it => !few.includes(it))); await sleep(3000 + random() * 14000); heal(); }
  if (fault == "harm") { const how = HOWS.shift(), dead = random() < 0.3 ? all : [i]; HOWS.push(how); await kill(dead); harm(i, how); await up(dead); tidy(i); }
  if (fault == "empty") { await kill([i]); bash(`rm -rf ${data(i)}/logs`); await up([i]); }
  if (fault == "back") { // A snapshot from before some edits is put back in place.
    nodes[i].kill("SIGSTOP"); bash(`rm -rf ${DIR}/copy; cp -a ${data(i)} ${DIR}/copy`); nodes[i].kill("SIGCONT"); await progress(500);
    await kill([i]); bash(`rm -rf ${data(i)}; mv ${DIR}/copy ${data(i)}`); await up([i]); tidy(i);
  }
  for (const it of all) if (nodes[it].exitCode !== null) { log("exited", it, nodes[it].exitCode); await up([it]); }
}
running = false; await load;
async function check(when) {
  for (const k of range(ROOMS)) {
    const read = await history(`r${k}`, any(all)), at = new Map(read.map(p => [p.number, p]));
    if (at.size !== read.length) violation(when, "twice", k);
    for (const p of read) if (!rooms[k].has(p.number)) violation(when, goneAt.has(tagOf(p.text)) ? "is back" : "is unknown", k, p.number);
    for (const [number, was] of rooms[k]) if (!at.has(number)) violation(when, "lost", k, number); else if (sumOf(at.get(number).text) !== was.sum) violation(when, goneAt.has(tagOf(at.get(number).text)) ? "has an old text" : "changed", k, number);
  }
  log("checked", when, n, "volumes", all.map(it => volumesOf(it).length));
}
await check("at the end");
if (arg("wipe")) {
  all.forEach(tidy);
  fs.writeFileSync(`${DIR}/tags`, [...goneAt.keys()].join("\n"));
  const left = () => String(bash(`LC_ALL=C grep -rlaFf ${DIR}/tags ${DIR}/c/n*/data 2>/dev/null; true`)).split("\n").filter(Boolean), end = Date.now() + 1000 * arg("wipe");
  let files; for (; (files = left()).length && Date.now() < end; await sleep(15000)) log(files.length, "files have replaced texts, such as", files.slice(0, 3));
  if (files.length) violation("replaced texts stay in", files);
}
// Each copy must be right. First the frail nodes' logs go, and then as many of the others'.
for (const gone of [frail, some(all.filter(i => !frail.includes(i)), TOLERATED)]) {
  await kill(all); gone.forEach(i => bash(`rm -rf ${data(i)}/logs`)); all.forEach(tidy); await up(all); await check("without the logs of " + gone); await awaitWell("after losing " + gone);
}
verdict(wrong.length, `${wrong.length} violations in ${JSON.stringify(n)} and ${round} faults`);
