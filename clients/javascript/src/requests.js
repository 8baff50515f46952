/** @import {Connection} from "./connection.js" */
/** @import {OpenPost} from "./open-post.js" */
/** @import {Message} from "./protocol.js" */

const RETRY_MILLIS = 300;
const LONGEST_TIMER_MILLIS = 2 ** 31 - 1;
const WAITING_IN_A_ROOM = 100;
const WORTH_RETRYING = ["no_connection", "unavailable", "overloaded", "too_fast", "too_early", "too_late"];

/** A request has been given up. */
export class RequestError extends Error {
  /**
   * @param {string} reason
   * @param {boolean} mayTakeEffect
   * @param {string} [message]
   */
  constructor(reason, mayTakeEffect, message) {
    super(message ?? `The request ${mayTakeEffect ? "is unconfirmed" : "was refused"}: ${reason}`);
    this.name = "RequestError";
    /** That of the last try, such as `forbidden`, `not_in_room`, `invalid` or `no_connection`. */
    this.reason = reason;
    /** If false, it has had no effect and will have none. */
    this.mayTakeEffect = mayTakeEffect;
  }
}

/**
 * How long to wait before the next try, or undefined if none can help.
 * @param {Message} answer
 */
export function retryDelay({type, reason = "", retry_after_ms = 0}) {
  if (type !== "unconfirmed" && !WORTH_RETRYING.includes(reason)) return undefined;
  return Math.max(RETRY_MILLIS, retry_after_ms) * (1 + Math.random() / 2);
}

/** Tries requests again, over any number of connections, until they succeed or their time is up. */
export class Requests {
  #patienceMs;
  /** @type {Connection | undefined} */
  #connection;
  #isDurable = false;
  #isClosed = false;
  /** @type {Map<string, {last: Promise<unknown>, length: number}>} */
  #queues = new Map();
  /**
   * Ends each wait, and says whether a new connection should.
   * @type {Map<() => void, boolean>}
   */
  #waits = new Map();

  /** @param {number} patienceMs */
  constructor(patienceMs) {
    this.#patienceMs = patienceMs;
  }

  /** @param {Connection | undefined} signedIn */
  use(signedIn, isDurable = false) {
    this.#isDurable = isDurable;
    this.#connection = signedIn;
    if (signedIn) this.#waits.forEach((needsConnection, wake) => needsConnection && wake());
  }

  close() {
    this.#isClosed = true;
    this.#waits.forEach((_, wake) => wake());
  }

  /**
   * A room's requests go one after another, or their retries would shuffle them.
   * @param {{room: string} & Record<string, unknown>} request
   * @param {OpenPost} [post]
   */
  async inTurn(request, post) {
    const deadline = Date.now() + this.#patienceMs;
    const copy = JSON.parse(JSON.stringify(request)); // The caller may change its data meanwhile.
    const queue = this.#queues.get(request.room) ?? {last: Promise.resolve(), length: 0};
    if (queue.length >= WAITING_IN_A_ROOM) throw new RequestError("too_fast", false);
    const answer = queue.last.then(() => this.retrying(copy, deadline, post));
    queue.last = answer.catch(() => {});
    queue.length++;
    this.#queues.set(request.room, queue);
    try {
      return await answer;
    } finally {
      if (--queue.length === 0) this.#queues.delete(request.room);
    }
  }

  /**
   * @param {Record<string, unknown>} request
   * @param {number} [deadline]
   * @param {OpenPost} [post]
   * @returns {Promise<unknown>} The answer's fields.
   */
  async retrying(request, deadline = Date.now() + this.#patienceMs, post = undefined) {
    let mayTakeEffect = false;
    while (!this.#isClosed) {
      if (post?.accepted) return post.accepted;
      if (!this.#connection && Date.now() < deadline) {
        await this.#wait(Math.min(deadline - Date.now(), LONGEST_TIMER_MILLIS), true);
        continue;
      }
      const answer = await this.once(
        post ? {...request, after: post.after(mayTakeEffect, this.#isDurable)} : request,
      );
      const {type, id, ...fields} = answer;
      if (answer.reason === undefined) return fields;
      if (post?.accepted) return post.accepted;
      mayTakeEffect ||= type === "unconfirmed";
      const isHopeless = answer.reason === "too_late" && !post?.mayCatchUp(mayTakeEffect);
      const delay = isHopeless ? undefined : retryDelay(answer);
      if (delay === undefined || Date.now() + (answer.retry_after_ms ?? 0) >= deadline) {
        throw new RequestError(answer.reason, mayTakeEffect, answer.message);
      }
      await this.#wait(Math.min(delay, deadline - Date.now()), false);
    }
    throw new RequestError("closed", mayTakeEffect);
  }

  /**
   * @param {object} request
   * @returns {Promise<Message>}
   */
  async once(request) {
    return this.#connection?.ask(request) ?? {type: "refused", reason: "no_connection"};
  }

  /**
   * @param {number} millis
   * @param {boolean} needsConnection
   * @returns {Promise<void>}
   */
  #wait(millis, needsConnection) {
    return new Promise(resolve => {
      const wake = () => {
        clearTimeout(timer);
        this.#waits.delete(wake);
        resolve();
      };
      const timer = setTimeout(wake, millis);
      this.#waits.set(wake, needsConnection);
      if (this.#isClosed) wake();
    });
  }
}
