import {Connection} from "./connection.js";
import {Interests} from "./interests.js";
import {OpenPost} from "./open-post.js";
import {Positions} from "./positions.js";
import {Reads} from "./reads.js";
import {RequestError, Requests} from "./requests.js";
import {keepFresh, serverClock} from "./tokens.js";

/** @import {Accepted, Conversations, Draft, Ending, Events, History, Json, Mark, Members, Message, Options, Source} from "./protocol.js" */

const FIRST_BACKOFF_MILLIS = 200;
const LONGEST_BACKOFF_MILLIS = 5000;
/** Only a connection that has served for so long resets the backoff. */
const LASTING_MILLIS = 30_000;
const SOURCES_MILLIS = 30_000;
const BAD_TOKEN = 4001;
const DISCONNECTED = 4007;
const POSITION = /^[0-9a-f]{16}-[0-9]+$/;

/**
 * One user's place in the chat. It stays signed in to some node, and tells every post of the user's
 * rooms once and in order, or a `gap` that is `lost`. A request that is given up rejects with a `RequestError`.
 * @template [Data=Json] What the application attaches to posts. Nothing checks that.
 */
export class Tidewire {
  #options;
  #WebSocket;
  #positions;
  #requests;
  #reads;
  #interests = new Interests();
  /** @type {Set<OpenPost>} */
  #openPosts = new Set();
  /** @type {Map<string, Set<(event: never) => void>>} */
  #listeners = new Map();
  /** @type {Connection | undefined} */
  #connection;
  /**
   * Ends the backoff, or the wait for a URL and a token.
   * @type {ReturnType<typeof setTimeout> | undefined}
   */
  #timer;
  /** It begins anywhere, so that clients spread over a list of URLs. */
  #attempt = Math.floor(Math.random() * 1e6);
  #failures = 0;
  #isSignedIn = false;
  #isClosed = false;

  /**
   * Begins to connect. Requests may be made at once.
   * @param {Options} options
   */
  constructor(options) {
    this.#options = options;
    this.#WebSocket = options.WebSocket ?? globalThis.WebSocket;
    if (!this.#WebSocket)
      throw new TypeError("This runtime has no WebSocket. Pass one as the option WebSocket");
    if (![options.url].flat()[0] || !options.token)
      throw new TypeError("The options url and token are required");
    this.#positions = new Positions(options.resume);
    this.#requests = new Requests(options.patienceMs ?? 20_000);
    this.#reads = new Reads(this.#requests);
    this.#connect();
  }

  /**
   * Calls the listener with each event of that type, until the returned function is called.
   * @template {keyof Events} Type
   * @param {Type} type
   * @param {(event: Events<Data>[Type]) => void} listener
   * @returns {() => void}
   */
  on(type, listener) {
    const listeners = this.#listeners.get(type) ?? new Set();
    this.#listeners.set(type, listeners.add(listener));
    if (type === "read") this.#interests.watchReads();
    return () => listeners.delete(listener);
  }

  /**
   * Makes the user a member, on all its devices and until it leaves.
   * @param {string} room
   */
  async join(room) {
    await this.#requests.inTurn({type: "join", room});
  }

  /** @param {string} room */
  async leave(room) {
    await this.#requests.inTurn({type: "leave", room});
  }

  /**
   * Posts once, however many tries that takes. A room's posts, joins and leaves keep their order.
   * @param {string} room
   * @param {string | Draft<Data>} draft
   */
  async post(room, draft) {
    const fields = typeof draft === "string" ? {text: draft} : draft;
    const request = {...fields, key: fields.key ?? randomKey(), type: "post", room};
    return this.#publish(request, request.key === fields.key);
  }

  /**
   * Replaces a post's text and data, once. It keeps its order with the room's other requests.
   * @param {string} room
   * @param {number} number The post's.
   * @param {string | Omit<Draft<Data>, "key">} draft
   */
  async edit(room, number, draft) {
    const fields = typeof draft === "string" ? {text: draft} : draft;
    return this.#publish({...fields, key: randomKey(), type: "edit", room, number}, false);
  }

  /**
   * Deletes a post. It also resolves if that was deleted already.
   * @param {string} room
   * @param {number} number The post's.
   */
  async delete(room, number) {
    await this.#requests.inTurn({type: "delete", room, number});
  }

  /**
   * @param {{room: string, key: string} & Record<string, unknown>} request
   * @param {boolean} isOwnKey
   */
  async #publish(request, isOwnKey) {
    const post = new OpenPost(request.room, request.key, isOwnKey, this.#positions);
    this.#openPosts.add(post);
    try {
      return /** @type {Accepted} */ (await this.#requests.inTurn(request, post));
    } finally {
      this.#openPosts.delete(post);
    }
  }

  /**
   * A page of the room's posts: the newest, or those before a position.
   * @param {string} room
   * @param {{before?: string, limit?: number}} [page]
   */
  async history(room, {before, limit} = {}) {
    return /** @type {History<Data>} */ (
      await this.#requests.retrying({type: "history", room, before, limit})
    );
  }

  /**
   * A page of the room's members: the first, or those after a user.
   * @param {string} room
   * @param {{after?: string, limit?: number}} [page]
   */
  async members(room, {after, limit} = {}) {
    return /** @type {Members} */ (await this.#requests.retrying({type: "members", room, after, limit}));
  }

  /**
   * A page of the user's rooms, the one with the latest post first.
   * @param {{after?: string, limit?: number}} [page] `after` is the `next` of the page before.
   */
  async conversations({after, limit} = {}) {
    return /** @type {Conversations<Data>} */ (
      await this.#requests.retrying({type: "conversations", after, limit})
    );
  }

  /**
   * Marks the room as read up to a post's position. A mark never goes back.
   * @param {string} room
   * @param {string} position
   */
  async read(room, position) {
    if (!POSITION.test(position)) throw new RequestError("invalid", false, "Pass the position of a post");
    await this.#reads.mark(room, position);
  }

  /**
   * How far each member has read, in a room of up to 100.
   * @param {string} room
   */
  async reads(room) {
    return /** @type {{reads: Mark[]}} */ (await this.#requests.retrying({type: "reads", room})).reads;
  }

  /**
   * Tells those who listen something passing, such as that the user is typing. It is tried once.
   * @param {string} room
   * @param {NonNullable<Json>} data
   * @returns {Promise<boolean>} Whether the server has taken it.
   */
  async signal(room, data) {
    return (await this.#requests.once({type: "signal", room, data})).type === "done";
  }

  /**
   * Asks for the room's `signal` events, and its other members' `read`, whenever the user is a member. At most 32 rooms.
   * @param {string} room
   */
  listen(room) {
    this.#interests.listen(room);
  }

  /** @param {string} room */
  unlisten(room) {
    this.#interests.unlisten(room);
  }

  /**
   * Asks for the user's `presence` events. At most 1,000 users.
   * @param {string} user
   */
  watch(user) {
    this.#interests.watch(user);
  }

  /** @param {string} user */
  unwatch(user) {
    this.#interests.unwatch(user);
  }

  /** What a later client needs as `resume`, to begin after the last event. Nothing before the first sign-in. */
  snapshot() {
    return this.#positions.snapshot();
  }

  /** Ends the client for good. Open requests are rejected. */
  close() {
    this.#close({reason: "closed"});
  }

  async #connect() {
    const attempt = this.#attempt;
    const {url: urls, token: tokens, framesPerSecond = 50} = this.#options;
    this.#timer = setTimeout(
      () => this.#onEnd({reason: "cannot_connect", cause: "url or token has not answered"}),
      SOURCES_MILLIS,
    );
    try {
      const nextUrl = typeof urls === "object" ? String(urls[attempt % urls.length]) : urls;
      const [url, token] = await Promise.all([valueOf(nextUrl), valueOf(tokens)]);
      if (attempt !== this.#attempt) return;
      const socket = /** @type {WebSocket} */ (new this.#WebSocket(url));
      /** @type {Connection} */
      const connection = new Connection(socket, framesPerSecond, {
        onOpen: () => [...this.#positions.signIn(token)].forEach(part => connection.sendNow(part)),
        onNotice: notice => this.#onNotice(notice, connection, token),
        onEnd: ending => this.#onEnd(ending),
      });
      this.#connection = connection;
      clearTimeout(this.#timer);
    } catch (cause) {
      if (attempt === this.#attempt) this.#onEnd({reason: "cannot_connect", cause});
    }
  }

  /**
   * @param {Message} notice
   * @param {Connection} connection
   * @param {string} token
   */
  #onNotice(notice, connection, token) {
    if (!this.#isSignedIn && notice.reason === "invalid")
      return this.#close({reason: "invalid", cause: notice.message});
    if (!this.#isSignedIn && notice.type === "signed_in") {
      // What one user has written must not be posted as another.
      if ((this.#positions.user ??= notice.user) !== notice.user)
        return this.#close({reason: "another_user"});
      connection.after(LASTING_MILLIS, () => (this.#failures = 0));
      this.#use(connection, notice.durable);
      if (typeof this.#options.token === "function")
        keepFresh(connection, token, this.#options.token, serverClock(notice.time));
    }
    if (this.#positions.skips(notice)) return;
    const gap = this.#positions.gapBefore(notice);
    if (gap) this.#tell(gap);
    if (!this.#isClosed) this.#tell(notice);
  }

  /** @param {Message} notice */
  #tell(notice) {
    this.#openPosts.forEach(post => post.onNotice(notice));
    this.#positions.advance(notice);
    this.#interests.onNotice(notice);
    this.#emit(notice.type, notice);
  }

  /**
   * @param {Connection | undefined} signedIn
   * @param {boolean} [isDurable]
   */
  #use(signedIn, isDurable) {
    this.#isSignedIn = signedIn !== undefined;
    this.#requests.use(signedIn, isDurable);
    this.#interests.use(signedIn);
  }

  /** @param {Ending} ending */
  #onEnd(ending) {
    this.#attempt++;
    this.#use(undefined);
    clearTimeout(this.#timer);
    const isHopeless = ending.code === BAD_TOKEN && typeof this.#options.token === "string";
    if (this.#isClosed || isHopeless || ending.code === DISCONNECTED) return this.#close(ending);
    const backoff = Math.min(FIRST_BACKOFF_MILLIS * 2 ** this.#failures++, LONGEST_BACKOFF_MILLIS);
    this.#timer = setTimeout(() => this.#connect(), backoff * (0.5 + Math.random()));
    this.#emit("reconnecting", ending);
  }

  /** @param {Ending} ending */
  #close(ending) {
    if (this.#isClosed) return;
    this.#isClosed = true;
    this.#attempt++;
    clearTimeout(this.#timer);
    this.#requests.close();
    this.#connection?.end(ending);
    this.#emit("closed", ending);
  }

  /**
   * A listener's error is reported as uncaught, and harms neither the client nor other listeners.
   * @param {string} type
   * @param {object} event
   */
  #emit(type, event) {
    for (const listener of [...(this.#listeners.get(type) ?? [])]) {
      try {
        listener(/** @type {never} */ (event));
      } catch (error) {
        queueMicrotask(() => {
          throw error;
        });
      }
    }
  }
}

/** @param {Source<string>} source */
async function valueOf(source) {
  return typeof source === "function" ? source() : source;
}

/** `randomUUID` is missing on pages that are not served securely. */
function randomKey() {
  return Array.from(crypto.getRandomValues(new Uint32Array(3)), part => part.toString(36)).join("-");
}
