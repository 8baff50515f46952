// While a laptop is away, the backend adds its user to a room and posts, and then the user's phone leaves that room.
// The phone's node is paused for 1.2 s meanwhile. The control's phone waits for the room's `live` before it leaves.
import {cluster, client, raw, must, post, token, sleep, until, log, each, range, nodes, verdict, CONTROL} from "../rig/chat.mjs";
await cluster(5);
const N = 30; let lost = 0, all = 0;
for (const round of range(4)) {
  const shapes = {}, user = k => `u${round}-${k}`;
  const pairs = await each(N, async k => {
    const phone = await raw(5, {token: token(user(k))}), laptop = client(user(k), 3);
    await post(`r${round}-${k}`, "before"); await laptop.join("hall"); const resume = laptop.snapshot(); laptop.close();
    return {phone, resume};
  });
  await sleep(1000); nodes[5].kill("SIGSTOP"); setTimeout(() => nodes[5].kill("SIGCONT"), 1200);
  await each(N, async k => {
    const {phone, resume} = pairs[k], room = `r${round}-${k}`;
    await must(1, "PUT", `/rooms/${room}/members/${user(k)}`); await post(room, "welcome");
    if (CONTROL) await until(() => phone.of("live").some(e => e.room === room));
    while ((await phone.ask({type: "leave", room})).type !== "done");
    await sleep(1000);
    const back = client(user(k), 3, {resume}); await until(() => back.of("left").length, 5000);
    const shape = c => c.events.filter(e => e.room === room).map(e => e.type).join(" "), s = `laptop: ${shape(back)}; phone: ${shape(phone)}`;
    shapes[s] = (shapes[s] ?? 0) + 1; all++; lost += !back.of("post").some(e => e.room === room); back.close(); phone.ws.close();
  });
  log(shapes);
}
verdict(lost, `${lost} of ${all} returning clients did not get a post that was made before their user's own leave`);
