// Nothing happens for 23 minutes, so that rooms and users are passivated. Then everything is used again. Needs LIMIT=1600.
import {cluster, tapped, api, must, post, history, sleep, until, log, each, range, token, verdict, brief} from "../rig/chat.mjs";
const keep = process.env.KEEP_POSTS ?? "0";
await cluster(3, ["--keep-posts", keep]);
const insist = async f => { while (!await f().then(() => true, () => sleep(300))); }, bad = [];
const us = await each(12, async k => { const r = "r" + k, kind = ["here", "away", "left", "unread"][k % 4], c = tapped("u" + k, 1 + k % 3, {token: () => token("u" + k, 120)});
  await insist(() => c.join(r)); await insist(() => c.join("empty" + k)); await post(r, "one"); await until(() => c.of("post").length); c.listen(r); c.watch("late");
  const resume = c.snapshot(); if (kind !== "here") c.close(); if (kind === "unread") await post(r, "unread");
  return {r, k, kind, c, resume}; });
await sleep(1000 * (process.env.IDLE ?? 1380));
const late = tapped("late", 2);
await Promise.all(us.map(async u => { const t = Date.now(), first = await api(1 + u.k % 3, "POST", `/rooms/${u.r}/posts`, {author: "ci", text: "two", key: "two"});
  if (u.kind === "left") { const p = tapped("u" + u.k, 3); await p.leave(u.r); await p.leave("empty" + u.k); }
  if (u.kind !== "here") u.c = tapped("u" + u.k, 1 + (u.k + 1) % 3, {resume: u.resume});
  await sleep(3000); await must(1, "POST", `/rooms/${u.r}/signals`, {author: "ci", data: 1}); await sleep(3000);
  log(u.kind, first.status, brief(u.c), "| history", (await history(u.r)).map(p => p.text), await api(1, "GET", `/rooms/${u.r}/members`));
  if (!u.c.of("post").some(p => p.text === "two") || (keep !== "0" || u.kind !== "unread") && u.c.events.some(e => e.lost) || u.kind === "here" && !(u.c.of("signal").length && u.c.of("presence").at(-1).sessions === 1)) bad.push(u.kind); }));
verdict(bad.length, "wrong: " + bad);
