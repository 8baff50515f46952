// A backend for webhooks on loopback, and the members of its chat.
import fs from "node:fs";
import http from "node:http";
import {DIR, must, raw, token, until} from "./chat.mjs";

export const webhook = types => ["--webhook", "http://127.0.0.1:9000/chat", "--webhook-types", types];
/** Serves the webhook, and gives the requests that it has had. The handler may give a check's answer, or a status. */
export function backend(handle = () => {}) {
  const got = [];
  fs.writeFileSync(`${DIR}/tidewire.webhook-secret`, "a-webhook-secret-for-this-test-0123456789abcdef", {mode: 0o600});
  http.createServer((request, response) => {
    const parts = [];
    request.on("data", part => parts.push(part)).on("end", async () => {
      const body = Buffer.concat(parts), message = {...JSON.parse(body), bytes: body.length};
      got.push(message);
      const {status = 200, ...answer} = await handle(message) ?? {allow: true};
      response.writeHead(status).end(JSON.stringify(answer));
    });
  }).listen({port: 9000, host: "127.0.0.1", backlog: 4096});
  return got;
}
export const add = (room, user, i = 1) => must(i, "PUT", `/rooms/${room}/members/${user}`);
export function need(isSo, what) { if (!isSo) throw Error(what); }
export async function live(c, rooms = 1) {
  need(await until(() => c.of("live").length >= rooms, 60000), "a client is not live");
  return c;
}
export const member = async (user, i, rooms) => live(await raw(i, {token: token(user)}), rooms);
