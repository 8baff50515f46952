/** @import {Requests} from "./requests.js" */

/**
 * Sends read marks. A room has one request open at a time, and of those that come meanwhile only the
 * furthest is sent, so an application may mark every post that it shows.
 */
export class Reads {
  #requests;
  /** @type {Map<string, {open: Promise<unknown>, position: string, next?: Promise<unknown>}>} */
  #rooms = new Map();

  /** @param {Requests} requests */
  constructor(requests) {
    this.#requests = requests;
  }

  /**
   * @param {string} room
   * @param {string} position
   * @returns {Promise<unknown>}
   */
  mark(room, position) {
    const line = this.#rooms.get(room);
    if (!line) return this.#send(room, position);
    if (numberOf(position) <= numberOf(line.position)) return line.next ?? line.open;
    line.position = position;
    const sendNext = () => this.#send(room, line.position);
    return (line.next ??= line.open.then(sendNext, sendNext));
  }

  /**
   * @param {string} room
   * @param {string} position
   */
  #send(room, position) {
    const open = this.#requests.retrying({type: "read", room, position}).finally(() => {
      if (!this.#rooms.get(room)?.next) this.#rooms.delete(room);
    });
    this.#rooms.set(room, {open, position});
    return open;
  }
}

/**
 * Numbers rise within a room, also from one epoch to the next.
 * @param {string} position
 */
function numberOf(position) {
  return BigInt(position.slice(position.indexOf("-") + 1));
}
