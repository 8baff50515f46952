// The backend takes bodies of up to 100 KiB, as Express does by default. A room has 2,800 offline members, and 2,000 in the control.
import {randomUUID} from "node:crypto";
import {CONTROL, cluster, each, post, range, sleep, until, verdict} from "../rig/chat.mjs";
import {add, backend, webhook} from "../rig/webhook.mjs";

const isTaken = it => it.bytes <= 100 << 10, got = backend(it => ({status: isTaken(it) ? 200 : 413}));
await cluster(3, webhook("export,missed"));
await each(40, async k => { for (const _ of range(CONTROL ? 50 : 70)) await add("news", randomUUID(), 1 + k % 3); });
for (const text of ["first", "second"]) { await post("news", text); await sleep(3000); }
const isPushed = await until(() => got.filter(isTaken).flatMap(it => it.missed ?? []).flatMap(it => it.posts).some(it => it.text === "second"), 25000);
const refused = got.filter(it => !isTaken(it)).length;
verdict(!isPushed && refused > 0, `The second post was ${isPushed ? "" : "not "}pushed, and ${refused} requests were too large.`);
