// The Java client behind this one's interface, so that one set of cases holds for both. It runs in a JVM
// that the class Puppet steers, and each step waits for that, so the test's sockets and clock rule it too.
import {execFileSync, spawn} from "node:child_process";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";

const folder = fs.mkdtempSync(path.join(os.tmpdir(), "tidewire-client-"));
const pipes = ["orders", "effects"].map(name => path.join(folder, name));
execFileSync("mkfifo", pipes);
const command = ["dev.troupe.tidewire.sdk.Puppet", ...pipes];
spawn(process.env.TIDEWIRE_JAVA, command, {stdio: ["ignore", "ignore", "inherit"]}).unref();
const [orders, answers] = [fs.openSync(pipes[0], "w"), fs.openSync(pipes[1], "r")];
fs.rmSync(folder, {recursive: true});

function exchange(order) {
  fs.writeFileSync(orders, `${JSON.stringify(order)}\n`);
  const parts = [];
  while (parts.at(-1)?.at(-1) !== "\n".charCodeAt(0)) {
    const part = Buffer.allocUnsafe(1 << 16);
    const length = fs.readSync(answers, part);
    if (length === 0) throw new Error("The JVM has ended");
    parts.push(part.subarray(0, length));
  }
  return JSON.parse(Buffer.concat(parts));
}

let lastId = 0;

export class Tidewire {
  #client = ++lastId;
  #options;
  #listeners = [];
  #timers = new Map();
  #sockets = new Map();
  #requests = new Map();

  constructor(options) {
    this.#options = options;
    const {url, token, resume, patienceMs} = options;
    const fixed = typeof token === "string" ? token : undefined;
    this.#order("new", {urls: [url].flat(), token: fixed, resume: JSON.stringify(resume), patienceMs});
  }

  on(type, listener) {
    this.#listeners.push({type, listener});
    if (type === "read") this.#order("watchReads");
  }

  join = room => this.#request("join", {room});
  leave = room => this.#request("leave", {room});
  post = (room, draft) =>
    this.#request("post", {room, ...(typeof draft === "string" ? {text: draft} : draft)});
  edit = (room, number, draft) =>
    this.#request("edit", {room, number, ...(typeof draft === "string" ? {text: draft} : draft)});
  delete = (room, number) => this.#request("delete", {room, number});
  history = (room, page) => this.#request("history", {room, ...page});
  members = (room, page) => this.#request("members", {room, ...page});
  conversations = page => this.#request("conversations", page);
  read = (room, position) => this.#request("read", {room, position});
  reads = room => this.#request("reads", {room});
  signal = (room, data) => this.#request("signal", {room, data});
  watch = name => this.#name("watch", name);
  unwatch = name => this.#name("unwatch", name);
  listen = name => this.#name("listen", name);
  unlisten = name => this.#name("unlisten", name);
  snapshot = () => JSON.parse(this.#order("snapshot") ?? "null") ?? undefined;
  close = () => this.#order("close");

  /** Java's types rule out a name that is no string, so an empty one stands for that. */
  #name(type, name) {
    this.#order(type, {name: typeof name === "string" ? name : ""});
  }

  #request(type, fields) {
    return new Promise((resolve, reject) => {
      this.#requests.set(++lastId, {resolve, reject});
      this.#order(type, {...fields, id: lastId});
    });
  }

  #order(type, fields) {
    const effects = exchange({...fields, type, client: this.#client, now: Date.now(), random: Math.random()});
    effects.forEach(effect => this.#effects[effect.type](effect));
    return effects.find(effect => effect.type === "return")?.value;
  }

  #effects = {
    busy: () => queueMicrotask(() => this.#order("run")),
    return() {},
    throw({message}) {
      throw new RangeError(message);
    },
    timer: ({id, millis}) =>
      this.#timers.set(
        id,
        setTimeout(() => this.#timers.delete(id) && this.#order("fire", {id}), millis),
      ),
    cancel: ({id}) => {
      if (this.#timers.has(id)) clearTimeout(this.#timers.get(id));
      this.#timers.delete(id);
    },
    token: ({id}) =>
      Promise.resolve(this.#options.token()).then(
        value => this.#order("resolve", {id, value}),
        () => this.#order("reject", {id}),
      ),
    open: ({id, url}) => {
      const socket = new this.#options.WebSocket(url);
      socket.onopen = () => this.#order("opened", {id});
      socket.onmessage = ({data}) => this.#order("text", {id, text: data});
      socket.onclose = ({code, reason}) =>
        this.#order("ended", {id, code, reason: reason || "no_connection"});
      socket.onerror = () => this.#order("ended", {id, reason: "no_connection"});
      this.#sockets.set(id, socket);
    },
    send: ({id, text}) => this.#sockets.get(id).send(text),
    shut: ({id}) => this.#sockets.get(id).close(),
    emit: ({event}) => this.#listeners.forEach(({type, listener}) => type === event.type && listener(event)),
    settle: ({id, value, reason, mayTakeEffect}) => {
      const {resolve, reject} = this.#requests.get(id);
      if (reason) reject({reason, mayTakeEffect});
      else resolve(value);
    },
  };
}
