import {retryDelay} from "./requests.js";

/** @import {Connection} from "./connection.js" */
/** @import {Message} from "./protocol.js" */

const MAX_WATCHED = 1000;
const MAX_LISTENED = 32;
const WATCH_AGAIN_MILLIS = 10_000;
const LISTEN_AGAIN_MILLIS = 2000;
const NAME = /^[^\p{Cc}\p{Cs}]{1,64}$/u;

/** Watches and listens. The server forgets them with a connection, so this makes them again. */
export class Interests {
  /** @type {Set<string>} */
  #users = new Set();
  /** @type {Set<string>} */
  #rooms = new Set();
  /** @type {Connection | undefined} */
  #connection;
  #watchesReads = false;

  /** @param {Connection | undefined} signedIn */
  use(signedIn) {
    this.#connection = signedIn;
    this.#users.forEach(user => this.#sendWatch(user));
    if (this.#watchesReads) this.#sendWatchReads();
  }

  /** @param {Message} notice */
  onNotice({type, room = "", user = "", reason}) {
    if (type === "live") this.#sendListen(room);
    if (type === "watch_refused" && reason !== "forbidden") {
      this.#connection?.after(WATCH_AGAIN_MILLIS, () => this.#sendWatch(user));
    }
  }

  watchReads() {
    if (!this.#watchesReads) this.#sendWatchReads();
    this.#watchesReads = true;
  }

  /** @param {string} user */
  watch(user) {
    if (add(this.#users, user, MAX_WATCHED)) this.#sendWatch(user);
  }

  /** @param {string} user */
  unwatch(user) {
    if (this.#users.delete(user)) this.#connection?.tell({type: "unwatch", user});
  }

  /** @param {string} room */
  listen(room) {
    if (add(this.#rooms, room, MAX_LISTENED)) this.#sendListen(room);
  }

  /** @param {string} room */
  unlisten(room) {
    if (this.#rooms.delete(room)) this.#connection?.tellInTurn({type: "unlisten", room});
  }

  /** @param {string} user */
  #sendWatch(user) {
    if (this.#users.has(user)) this.#connection?.tell({type: "watch", user});
  }

  async #sendWatchReads() {
    const connection = this.#connection;
    if (!connection) return;
    const delay = retryDelay(await connection.ask({type: "watch_reads"}));
    if (delay !== undefined) connection.after(delay, () => this.#sendWatchReads());
  }

  /** @param {string} room */
  async #sendListen(room) {
    const connection = this.#connection;
    if (!connection || !this.#rooms.has(room)) return;
    const delay = retryDelay(await connection.ask({type: "listen", room}));
    if (delay !== undefined) connection.after(LISTEN_AGAIN_MILLIS + delay, () => this.#sendListen(room));
  }
}

/**
 * Returns whether the name is new.
 * @param {Set<string>} names
 * @param {string} name
 * @param {number} most
 */
function add(names, name, most) {
  if (names.has(name)) return false;
  if (typeof name !== "string" || !NAME.test(name))
    throw new RangeError("A name is a string of 1 to 64 characters, with no control characters");
  if (names.size >= most) throw new RangeError(`A client may have ${most} of these. End another first`);
  names.add(name);
  return true;
}
