import {cluster, client, must, sleep, until, log, brief, nodes, verdict, CONTROL, each, post, lines, setUp} from "../rig/chat.mjs";
setUp.main = "Importer.java";
const cases = {
  // While the laptop is away, its user is imported into a room, is written to, and leaves. Control: added by the server API.
  async "imported-and-left-while-away"() {
    await cluster(3);
    const told = await each(5, async k => {
      const u = "u" + k, r = "r" + k, phone = client(u, 1), laptop = client(u, 2);
      await laptop.join("lobby"); const resume = laptop.snapshot(); laptop.close();
      if (CONTROL) await must(1, "PUT", `/rooms/${r}/members/${u}`);
      else { nodes[1].stdin.write(`${u} ${r}\n`); if (!await until(() => lines(`imported ${u} ${r}`).length)) throw Error("no import"); }
      if (!await until(() => phone.of("live").some(e => e.room === r))) throw Error("not live");
      await post(r, "for " + u); if (!await until(() => phone.of("post").length)) throw Error("no post");
      await phone.leave(r);
      const back = client(u, 2, {resume}); await sleep(8000); log(brief(back));
      return back.events.some(e => e.room === r && (e.type === "post" || e.lost));
    });
    const n = told.filter(x => !x).length; verdict(n, `${n} of 5 clients got no post and no gap`);
  },
};
await cases[process.argv[2]]();
