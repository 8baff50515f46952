// A PUT's first bytes arrive together with the end of the request before it. Its last two come after a removal.
import net from "node:net";
import fs from "node:fs";
import {cluster, must, sleep, log, verdict, CONTROL, DIR} from "../rig/chat.mjs";
await cluster(3);
const head = line => `${line} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer ${fs.readFileSync(`${DIR}/tidewire.api-key`)}\r\nContent-Length: 0\r\n`;
let undone = 0;
for (const room of ["a", "b", "c"]) {
  const path = `/rooms/${room}/members/eve`, first = head(`GET /v1/rooms/${room}/posts`) + "\r\n", put = head(`PUT /v1${path}`);
  await must(2, "PUT", path);
  const s = net.connect(8181, "127.0.0.1").setNoDelay(); let got = ""; s.on("data", d => got += d);
  if (CONTROL) { s.write(first); await sleep(1000); s.write(put); } else s.write(first + put);
  await sleep(2000); await must(2, "DELETE", path); await sleep(1000);
  s.write("\r\n"); await sleep(3000);
  const {users} = await must(3, "GET", `/rooms/${room}/members`);
  log(got.match(/HTTP\/1.1 \d+/g), users); undone += users.includes("eve"); s.destroy();
}
verdict(undone, `${undone} of 3 removals were undone by a PUT whose first bytes had come 2 s before them`);
