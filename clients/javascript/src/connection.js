/** @import {Ending, Message} from "./protocol.js" */

const OPEN = 1;
const MAX_MESSAGE_BYTES = 64 << 10;
const ANSWER_MILLIS = 15_000;
const CLEAR_LINK_MILLIS = 2000;
const BEAT_MILLIS = 3000;
const SILENT_BEATS_UNTIL_PING = 2;
const SILENT_BEATS_UNTIL_LOST = 5;
/** The server allows more of both, since the network can deliver frames in a bunch. */
const SHARE_OF_THE_RATE = 0.9;
const SECONDS_SAVED_UP = 2;
const UTF_8 = new TextEncoder();

/** @typedef {{text: string, cost: number, onTurn?: () => void}} Frame */

/** One WebSocket. It matches answers to requests, keeps to the server's rate, and notices silence. */
export class Connection {
  #socket;
  #handlers;
  #rate;
  #credit;
  #countedAt = Date.now();
  /** @type {Frame[]} */
  #requests = [];
  /**
   * Watches. A new connection has up to 1,000 of them, so they give way.
   * @type {Frame[]}
   */
  #others = [];
  /** @type {Map<number, (answer: Message | null) => void>} */
  #unanswered = new Map();
  /** @type {Set<ReturnType<typeof setTimeout>>} */
  #timers = new Set();
  #pieces = "";
  /** Counts the signs of a long message on its way, in either direction. */
  #transfers = 0;
  #lastId = 0;
  #lastPing = 0;
  #silentBeats = 0;
  #isWaitingForCredit = false;
  #hasEnded = false;

  /**
   * @param {WebSocket} socket
   * @param {number} framesPerSecond
   * @param {{onOpen(): void, onNotice(notice: Message): void, onEnd(ending: Ending): void}} handlers
   */
  constructor(socket, framesPerSecond, handlers) {
    this.#socket = socket;
    this.#handlers = handlers;
    this.#rate = SHARE_OF_THE_RATE * framesPerSecond;
    this.#credit = SECONDS_SAVED_UP * this.#rate;
    socket.onopen = handlers.onOpen;
    socket.onmessage = event => this.#receive(event.data);
    socket.onclose = ({code, reason}) => this.end({code, reason: reason || "no_connection"});
    socket.onerror = () => this.end({reason: "no_connection"});
    this.after(BEAT_MILLIS, () => this.#beat());
  }

  /**
   * Sends at once, whatever the rate.
   * @param {object} message
   */
  sendNow(message) {
    this.#socket.send(JSON.stringify(message));
  }

  /**
   * Sends it once no request waits.
   * @param {object} message
   */
  tell(message) {
    this.#enqueue(this.#others, message);
  }

  /**
   * Sends it in order with the requests.
   * @param {object} message
   */
  tellInTurn(message) {
    this.#enqueue(this.#requests, message);
  }

  /**
   * Always resolves, if need be to an answer of its own making.
   * @param {object} request
   * @returns {Promise<Message>}
   */
  ask(request) {
    const id = ++this.#lastId;
    return new Promise(resolve => {
      /** @type {(() => void) | undefined} */
      let cancelTimeout;
      /** @param {Message | null} answer Null if the connection has ended. */
      const settle = answer => {
        this.#unanswered.delete(id);
        cancelTimeout?.();
        resolve(answer ?? {type: cancelTimeout ? "unconfirmed" : "refused", reason: "no_connection"});
      };
      const onTurn = () => {
        cancelTimeout = this.#afterTimeToAnswer(() => settle({type: "unconfirmed", reason: "timeout"}));
      };
      if (this.#hasEnded) settle(null);
      else if (this.#enqueue(this.#requests, {...request, id}, onTurn)) this.#unanswered.set(id, settle);
      else settle({type: "error", reason: "invalid", message: "A message may have 64 KiB"});
    });
  }

  /**
   * Runs an action later, unless the connection has ended or the returned function was called.
   * @param {number} millis
   * @param {() => void} action
   */
  after(millis, action) {
    if (this.#hasEnded) return () => {};
    const cancel = () => {
      clearTimeout(timer);
      this.#timers.delete(timer);
    };
    const timer = setTimeout(() => {
      cancel();
      action();
    }, millis);
    this.#timers.add(timer);
    return cancel;
  }

  /** @param {Ending} ending */
  end(ending) {
    if (this.#hasEnded) return;
    this.#hasEnded = true;
    Object.assign(this.#socket, {onopen: null, onmessage: null}).close();
    this.#timers.forEach(timer => clearTimeout(timer));
    this.#unanswered.forEach(settle => settle(null));
    this.#handlers.onEnd(ending);
  }

  /**
   * Returns false if the message is so large that the server would close the connection.
   * @param {Frame[]} queue
   * @param {object} message
   * @param {() => void} [onTurn] Runs as it is sent.
   */
  #enqueue(queue, message, onTurn) {
    const text = JSON.stringify(message);
    const bytes = UTF_8.encode(text).length;
    if (bytes > MAX_MESSAGE_BYTES) return false;
    queue.push({text, cost: 1 + Math.floor(bytes / 1024), onTurn});
    if (!this.#isWaitingForCredit) this.#flush();
    return true;
  }

  /**
   * A request or its answer may still be on a slow link. So the time is up only if a ping has got
   * through quickly at its end, and no long message has been on its way. Otherwise it begins anew.
   * @param {() => void} action
   */
  #afterTimeToAnswer(action) {
    const transfers = this.#transfers;
    let cancel = this.after(ANSWER_MILLIS - CLEAR_LINK_MILLIS, () => {
      const hasCome = this.#ping();
      cancel = this.after(CLEAR_LINK_MILLIS, () => {
        if (hasCome() && transfers === this.#transfers) action();
        else cancel = this.#afterTimeToAnswer(action);
      });
    });
    return () => cancel();
  }

  /** Returns what tells whether its answer has come. Pings within a short time are one. */
  #ping() {
    if (!this.#lastPing) {
      const id = (this.#lastPing = ++this.#lastId);
      this.#unanswered.set(id, () => this.#unanswered.delete(id));
      this.sendNow({type: "ping", id});
      this.after(CLEAR_LINK_MILLIS / 2, () => (this.#lastPing = 0));
    }
    const id = this.#lastPing;
    return () => !this.#unanswered.has(id);
  }

  #flush() {
    const seconds = Math.max(0, Date.now() - this.#countedAt) / 1000;
    this.#countedAt = Date.now();
    this.#credit = Math.min(SECONDS_SAVED_UP * this.#rate, this.#credit + seconds * this.#rate);
    for (let frame; this.#credit > 0 && (frame = this.#requests.shift() ?? this.#others.shift());) {
      frame.onTurn?.();
      this.#credit -= frame.cost;
      this.#socket.send(frame.text);
    }
    this.#isWaitingForCredit = this.#credit <= 0;
    if (this.#isWaitingForCredit) this.after((1000 * (1 - this.#credit)) / this.#rate, () => this.#flush());
  }

  /**
   * The server sends a long message in pieces, so that a slow link is not taken for a silent one.
   * @param {string} text
   */
  #receive(text) {
    this.#silentBeats = 0;
    if (text[0] === "+") {
      this.#transfers++;
      this.#pieces += text.slice(1);
      return;
    }
    /** @type {Message} */
    let message;
    try {
      message = JSON.parse(text[0] === "=" ? this.#pieces + text.slice(1) : text);
    } catch (cause) {
      return this.end({reason: "bad_frame", cause}); // The next connection replays what it stood for.
    }
    this.#pieces = "";
    if (message.type === "receiving") this.#transfers++;
    if (message.id === undefined) this.#handlers.onNotice(message);
    else this.#unanswered.get(message.id)?.(message);
  }

  /** A node that is paused or cut off closes nothing. This counts beats, since a hidden tab's timers are slow. */
  #beat() {
    if (++this.#silentBeats >= SILENT_BEATS_UNTIL_LOST) return this.end({reason: "silent"});
    if (this.#silentBeats === SILENT_BEATS_UNTIL_PING && this.#socket.readyState === OPEN) {
      this.#ping();
    }
    this.after(BEAT_MILLIS, () => this.#beat());
  }
}
