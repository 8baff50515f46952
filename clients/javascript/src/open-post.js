/** @import {Positions} from "./positions.js" */
/** @import {Message} from "./protocol.js" */

/** No room has this position, so a try that brings it publishes nothing. */
const NOWHERE = "0000000000000000-0";

/**
 * A post or an edit that has no answer yet. Each try brings a position up to which the client has read the room
 * without meeting it, so the room need only remember the keys after that.
 */
export class OpenPost {
  /**
   * Its answer, once the client has read the post itself.
   * @type {object | undefined}
   */
  accepted;

  #room;
  #key;
  #isOwnKey;
  #positions;
  /**
   * Where the client stood before a hole in which an earlier try may lie.
   * @type {string | undefined}
   */
  #beforeHole;
  #isCatchingUp = false;

  /**
   * @param {string} room
   * @param {string} key
   * @param {boolean} isOwnKey Whether the application chose it, and so may have sent it long ago.
   * @param {Positions} positions
   */
  constructor(room, key, isOwnKey, positions) {
    this.#room = room;
    this.#key = key;
    this.#isOwnKey = isOwnKey;
    this.#positions = positions;
  }

  /**
   * The next try's `after`. Without one, a durable room looks among all the posts that it keeps.
   * @param {boolean} mayTakeEffect Whether an earlier try may.
   * @param {boolean} isDurable
   */
  after(mayTakeEffect, isDurable) {
    if (!mayTakeEffect) this.#beforeHole = undefined;
    if (this.#beforeHole !== undefined) return this.#beforeHole;
    if (this.#isOwnKey && isDurable) return mayTakeEffect && this.#isCatchingUp ? NOWHERE : undefined;
    return this.#positions.of(this.#room) ?? NOWHERE;
  }

  /**
   * Whether a later position may yet get it past a `too_late`.
   * @param {boolean} mayTakeEffect
   */
  mayCatchUp(mayTakeEffect) {
    return !mayTakeEffect || this.#beforeHole === undefined;
  }

  /**
   * Comes before the positions advance.
   * @param {Message} notice
   */
  onNotice({type, room, author, key, number, position, lost, posts}) {
    if (type === "signed_in") this.#isCatchingUp = true;
    if (room !== this.#room) return;
    if (type === "live") this.#isCatchingUp = false;
    // An empty place may have been that of an earlier try.
    if (lost || type === "left" || posts?.length === 0)
      this.#beforeHole ??= this.#positions.of(room) ?? NOWHERE;
    const isOwn = type === "post" ? author === this.#positions.user : type === "edited" && !this.#isOwnKey;
    if (isOwn && key === this.#key) this.accepted = {number, position, repeat: true};
  }
}
