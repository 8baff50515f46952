// The client's side of docs/protocol.md: stays signed in to some node, whichever dies.

const RETRY_MILLIS = 300;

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

  /** Notices are the protocol's, and {type: "closed"}. */
  constructor(user, onNotice) {
    this.#user = user;
    this.#onNotice = onNotice;
    this.#connect();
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

  async #connect() {
    try {
      const response = await call("ticket", {user: this.#user});
      if (!response.ok) throw new Error(response.statusText);
      const {url, token, rooms} = await response.json();
      this.suggested = rooms;
      this.#socket = new WebSocket(url);
      this.#socket.onopen = () => this.send({type: "sign_in", token});
      this.#socket.onmessage = event => this.#receive(JSON.parse(event.data));
      this.#socket.onclose = () => this.#lost(RETRY_MILLIS);
    } catch {
      this.#lost(3 * RETRY_MILLIS);
    }
  }

  #receive(message) {
    (this.#waiting.get(message.id) ?? this.#onNotice)(message);
    this.#waiting.delete(message.id);
  }

  #lost(pause) {
    this.#waiting.forEach(resolve => resolve({type: "unconfirmed", reason: "closed"}));
    this.#waiting.clear();
    this.#onNotice({type: "closed"});
    setTimeout(() => this.#connect(), pause * (1 + Math.random()));
  }
}
