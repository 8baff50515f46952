/** @import {Message, Snapshot} from "./protocol.js" */

/** With the longest names, so many leave half of a message for the token. */
const POSITIONS_A_MESSAGE = 100;
const LEFT_ROOMS_REMEMBERED = 1000;

/** What a client has read, so that a new connection goes on from there. */
export class Positions {
  /**
   * Unknown until the first sign-in.
   * @type {string | undefined}
   */
  user;

  /** @type {Map<string, string>} */
  #rooms;
  /**
   * The last position in each room that the user has left, oldest first. A cursor replaces it.
   * @type {Map<string, string>}
   */
  #left;
  /**
   * The server's note of the leaves that this client has been told of.
   * @type {string | undefined}
   */
  #cursor;
  /**
   * Rooms of a new client's first sign-in that have no position yet. They begin at their `live`.
   * @type {Set<string>}
   */
  #pending;
  /**
   * Those of them that are owed a gap, each with the last position that was skipped.
   * @type {Map<string, string>}
   */
  #skipped = new Map();
  #hasResumed = false;

  /** @param {Snapshot} [snapshot] */
  constructor(snapshot) {
    this.user = snapshot?.user;
    this.#rooms = new Map(snapshot?.positions);
    this.#left = new Map(snapshot?.left);
    this.#cursor = snapshot?.cursor;
    this.#pending = new Set(snapshot?.pending);
  }

  /** @param {string} room */
  of(room) {
    return this.#rooms.get(room);
  }

  /** @returns {Snapshot | undefined} */
  snapshot() {
    if (this.user === undefined) return undefined;
    const snapshot = {user: this.user, positions: [...this.#rooms], left: [...this.#left]};
    return {
      ...snapshot,
      ...(this.#cursor === undefined ? {} : {cursor: this.#cursor}),
      ...(this.#pending.size > 0 ? {pending: [...this.#pending]} : {}),
    };
  }

  /**
   * The parts of a sign-in.
   * @param {string} token
   */
  *signIn(token) {
    this.#hasResumed = this.user !== undefined;
    const rooms = [...this.#rooms];
    const left = [...this.#left];
    do {
      const some = rooms.splice(0, POSITIONS_A_MESSAGE);
      const someLeft = left.splice(0, POSITIONS_A_MESSAGE - some.length);
      yield {
        type: "sign_in",
        token,
        pieces: true,
        positions: this.user === undefined ? undefined : Object.fromEntries(some),
        left: this.#cursor === undefined ? Object.fromEntries(someLeft) : undefined,
        cursor: this.#cursor,
        more: rooms.length + left.length > 0,
      };
    } while (rooms.length + left.length > 0);
  }

  /**
   * The server begins a room without a position at the user's join, which may be long before this client.
   * @param {Message} notice
   */
  skips({type, room = "", position, rejoined, cursor}) {
    if (!this.#hasResumed || !this.#pending.has(room) || type === "live") return false;
    if (position !== undefined) this.#skipped.set(room, position);
    if (rejoined !== undefined) this.#keep(cursor);
    return (position ?? rejoined) !== undefined;
  }

  /**
   * Nothing tells which of the skipped posts were made after this client began.
   * @param {Message} notice
   * @returns {Message | undefined}
   */
  gapBefore({type, room = ""}) {
    const position = this.#skipped.get(room);
    if ((type !== "live" && type !== "left") || !this.#skipped.delete(room)) return undefined;
    return {type: "gap", room, reason: "invalid_position", lost: true, position};
  }

  /** @param {Message} notice */
  advance({type, room, rooms, rejoined, position = rejoined, cursor}) {
    this.#keep(cursor);
    if (type === "signed_in" && !this.#hasResumed)
      rooms?.filter(each => !this.#rooms.has(each)).forEach(each => this.#pending.add(each));
    if (room === undefined) return;
    if (position !== undefined || type === "left") this.#pending.delete(room);
    const last = this.#rooms.get(room);
    if (position !== undefined) {
      this.#rooms.set(room, position);
      this.#left.delete(room);
    } else if (type === "left" && last !== undefined) {
      this.#rooms.delete(room);
      if (this.#cursor !== undefined) return;
      const [oldest = room] = this.#left.set(room, last).keys();
      if (this.#left.size > LEFT_ROOMS_REMEMBERED) this.#left.delete(oldest);
    }
  }

  /** @param {string | undefined} cursor */
  #keep(cursor) {
    if (cursor === undefined) return;
    this.#cursor = cursor;
    this.#left.clear();
  }
}
