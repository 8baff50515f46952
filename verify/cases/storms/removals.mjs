// Users are added and removed without rest, while their devices sign in on any node and nodes are paused, cut off and killed.
// Nothing that is posted after a removal's 204 or a leave's done may reach the user, and the user may post nothing.
import {nemesis} from "../rig/nemesis.mjs";
import fs from "node:fs";
import {DIR, allowCuts, api, cluster, cut, each, heal, log, nodes, range, ready, sleep, start, stop, token, url, verdict} from "../rig/chat.mjs";
import {any, arg, pick, random, some, troupe, violation, wrong} from "../rig/storm.mjs";
const N = +arg("nodes", 7), USERS = +arg("users", 24), faults = arg("faults", "pause,isolate,pair,kill,split,gone,blink").split(",");
allowCuts(N);
const all = await cluster(N, [], "", undefined, all => all.forEach(i => fs.appendFileSync(`${DIR}/c/n${i}/troupe.properties`, "\nrepair-after-s=10\n")));
let running = true; const n = {cycles: 0, leaves: 0, secrets: 0, tries: 0, heard: 0, signIns: 0, lists: 0}, ok = r => r.status >= 200 && r.status < 300;
async function insist(...a) { while (running) { const r = await api(any(all), a[0], a[1], a[2], Math.random() < 0.2 ? 150 : 5000); if (ok(r)) return r; await sleep(100); } }
const load = each(USERS, async u => {
  const user = `u${u}`, room = `r${u % (USERS / 2)}`, devices = new Set(), forbidden = new Set(), seen = new Map(); let id = 0, position, cursor;
  function connect() {
    const node = any(all), ws = new WebSocket(url(node)), d = {ws, node, open: new Map()};
    d.ask = m => new Promise(r => { d.open.set(++id, r); setTimeout(r, 4000, {}); try { ws.send(JSON.stringify({...m, id})); } catch { r({}); } });
    ws.onopen = () => ws.send(JSON.stringify({type: "sign_in", token: token(user), ...position && Math.random() < 0.7 ? {positions: {[room]: position}, cursor} : {}}));
    ws.onclose = ws.onerror = () => devices.delete(d);
    ws.onmessage = e => { const m = JSON.parse(e.data); d.open.get(m.id)?.(m);
      if (m.type == "signed_in") { d.isIn = true; n.signIns++; } if (m.cursor) cursor = m.cursor; if (m.type == "post") n.heard++; if (m.type == "live" || m.type == "post") position = m.position;
      for (const [s] of e.data.matchAll(new RegExp(`secret-${user}-\\d+-\\d+`, "g"))) { seen.set(s, [node, m.type]); if (forbidden.has(s)) violation("read after the removal", s, node, e.data.slice(0, 400)); } };
    devices.add(d); if (devices.size > 3) { const old = any([...devices]); devices.delete(old); try { old.ws.close(); } catch {} }
  }
  const signedIn = () => [...devices].filter(d => d.isIn);
  for (let c = 0; running; c++) {
    if (!await insist("PUT", `/rooms/${room}/members/${user}`)) return;
    if (Math.random() < 0.5) connect();
    await api(any(all), "POST", `/rooms/${room}/posts`, {author: "ci", text: "plain"}, 1000); await sleep(Math.random() * 400);
    if (Math.random() < 0.7) setTimeout(connect, Math.random() * 60);
    if (Math.random() < 0.3 && (await any(signedIn())?.ask({type: "leave", room}))?.type == "done") n.leaves++;
    else if (!await insist("DELETE", `/rooms/${room}/members/${user}`)) return;
    n.cycles++; let isOut = true;
    for (let k = 0; k < 2; k++) {
      const secret = `secret-${user}-${c}-${k}`;
      for (const d of signedIn()) { n.tries++; d.ask({type: "post", room, text: `intruder-${user}-${c}`}).then(r => { if (isOut && r.type == "accepted") violation("posted after the removal", user, c, d.node); }); }
      if (ok(await api(any(all), "POST", `/rooms/${room}/posts`, {author: "ci", text: secret}, 2000))) { n.secrets++; forbidden.add(secret); if (seen.has(secret)) violation("read after the removal", secret, seen.get(secret)); }
      for (const d of signedIn()) { n.lists++; d.ask(any([{type: "history", room}, {type: "conversations"}])); }
      await sleep(Math.random() * 400);
    }
    isOut = false;
  }
});
const round = await nemesis(all, faults, n);
const before = n.cycles; await sleep(15000); if (n.cycles - before < USERS) violation("no progress after the faults", await troupe(1, "status"));
running = false; await load; await sleep(1000);
verdict(wrong.length || !n.heard || !n.secrets, `${wrong.length} violations in ${round} faults ${JSON.stringify(n)}`);
