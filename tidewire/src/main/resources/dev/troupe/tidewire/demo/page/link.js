// The client's side of docs/protocol.md: stays signed in to some node, whichever dies, and misses
// no post that a room still retains.

const RETRY_MILLIS = 300;
const POST_PATIENCE_MILLIS = 20_000;
const POSTS_WAITING = 100;
const BEAT_MILLIS = 3000;
const SILENT_BEATS_UNTIL_LOST = 4;
const POSITIONS_A_MESSAGE = 40;
const LEFT_ROOMS_REMEMBERED = 1000;
const KEYS_REMEMBERED = 1000;
const WORTH_RETRYING = ["unavailable", "overloaded", "too_fast", "too_early"];

const pause = millis => new Promise(resolve => setTimeout(resolve, millis * (1 + Math.random())));

export function call(action, body) {
  return fetch(`/api/${action}`, {method: "POST", body: JSON.stringify(body)});
}

export class Link {
  /** The rooms that the demo suggests. */
  suggested = [];

  #user;
  #onNotice;
  #socket = null;
  #waiting = new Map();
  #requests = 0;
  #silentBeats = 0;
  /** The last position in each room, or null before the first sign-in. */
  #positions = null;
  /** The last position in each room that the user has left, oldest first. */
  #left = new Map();
  /** Who has posted where with which key, oldest first. */
  #keys = new Set();
  /** The last post that has no answer yet, for each room that has one. */
  #lastPosts = new Map();
  #postsWaiting = 0;

  /** Notices are the protocol's, and {type: "closed"}. */
  constructor(user, onNotice) {
    this.#user = user;
    this.#onNotice = onNotice;
    this.#connect();
    setInterval(() => this.#beat(), BEAT_MILLIS);
  }

  hasPositionIn(room) {
    return this.#positions?.has(room) ?? false;
  }

  /** Returns whether there was a connection. */
  send(message) {
    const open = this.#socket?.readyState === WebSocket.OPEN;
    if (open) this.#socket.send(JSON.stringify(message));
    return open;
  }

  /** Always resolves, to the answer. */
  ask(request) {
    const id = ++this.#requests;
    return new Promise(resolve =>
      this.send({...request, id}) ? this.#waiting.set(id, resolve) : resolve({type: "refused", reason: "unavailable"}));
  }

  /** A room's posts go one after another, or their retries would shuffle them. Resolves to the answer. */
  async post(room, text) {
    if (this.#postsWaiting >= POSTS_WAITING) return {type: "refused", reason: "too_fast"};
    const deadline = performance.now() + POST_PATIENCE_MILLIS;
    const deliver = () => this.#deliver(room, text, deadline);
    const answer = this.#lastPosts.get(room)?.then(deliver, deliver) ?? deliver();
    this.#lastPosts.set(room, answer);
    this.#postsWaiting++;
    try {
      return await answer;
    } finally {
      this.#postsWaiting--;
      if (this.#lastPosts.get(room) === answer) this.#lastPosts.delete(room);
    }
  }

  /** Tries again with the same key until the post is accepted, cannot be, or patience runs out. */
  async #deliver(room, text, deadline) {
    const key = crypto.randomUUID();
    let doubt = null;
    for (;;) {
      const answer = await this.ask({type: "post", room, text, key});
      if (answer.type === "accepted") return answer;
      if (answer.type === "unconfirmed") doubt = answer;
      const hopeless = answer !== doubt && !WORTH_RETRYING.includes(answer.reason);
      if (hopeless || performance.now() > deadline) return doubt ?? answer;
      const wait = answer.retry_after_ms ?? 0;
      if (performance.now() + wait > deadline) return doubt ?? answer;
      await pause(Math.max(RETRY_MILLIS, wait));
    }
  }

  async #connect() {
    try {
      const response = await call("ticket", {user: this.#user});
      if (!response.ok) throw new Error(response.statusText);
      const {url, token, rooms} = await response.json();
      this.suggested = rooms;
      this.#socket = new WebSocket(url);
      this.#silentBeats = 0;
      this.#socket.onopen = () => this.#signIn(token);
      this.#socket.onmessage = event => this.#receive(JSON.parse(event.data));
      this.#socket.onclose = () => this.#lost(RETRY_MILLIS);
    } catch {
      this.#lost(3 * RETRY_MILLIS);
    }
  }

  /** A node that is paused or cut off closes nothing. It counts beats, since a hidden tab's timers are slow. */
  #beat() {
    if (!this.#socket) return;
    if (++this.#silentBeats > SILENT_BEATS_UNTIL_LOST) this.#lost(RETRY_MILLIS);
    else if (this.#silentBeats === 2) this.ask({type: "ping"});
  }

  #signIn(token) {
    const unsent = [...this.#positions ?? []];
    const unsentLeft = [...this.#left];
    let more;
    do {
      const some = unsent.splice(0, POSITIONS_A_MESSAGE);
      const left = Object.fromEntries(unsentLeft.splice(0, POSITIONS_A_MESSAGE - some.length));
      more = unsent.length + unsentLeft.length > 0;
      this.send({type: "sign_in", token, positions: this.#positions && Object.fromEntries(some), left, more});
    } while (more);
  }

  #keepPosition({type, room, position}) {
    if (type === "signed_in") this.#positions ??= new Map();
    else if (type === "left") this.#keepAsLeft(room);
    else if (room && position) {
      this.#positions.set(room, position);
      this.#left.delete(room);
    }
  }

  #keepAsLeft(room) {
    if (!this.hasPositionIn(room)) return;
    this.#left.set(room, this.#positions.get(room));
    this.#positions.delete(room);
    if (this.#left.size > LEFT_ROOMS_REMEMBERED) this.#left.delete(this.#left.keys().next().value);
  }

  /** A room that has died forgets its keys, so a post that was tried again may come twice. */
  #isRepeat({type, room, author, key}) {
    if (type !== "post" || !key) return false;
    const id = JSON.stringify([room, author, key]);
    if (this.#keys.has(id)) return true;
    if (this.#keys.add(id).size > KEYS_REMEMBERED) this.#keys.delete(this.#keys.values().next().value);
    return false;
  }

  #receive(message) {
    this.#silentBeats = 0;
    this.#keepPosition(message);
    if (this.#isRepeat(message)) return;
    (this.#waiting.get(message.id) ?? this.#onNotice)(message);
    this.#waiting.delete(message.id);
  }

  #lost(millis) {
    if (this.#socket) Object.assign(this.#socket, {onopen: null, onmessage: null, onclose: null}).close();
    this.#socket = null;
    this.#waiting.forEach(resolve => resolve({type: "unconfirmed", reason: "closed"}));
    this.#waiting.clear();
    this.#onNotice({type: "closed"});
    pause(millis).then(() => this.#connect());
  }
}
