// A client whose sockets and clock are in the test's hands.
// With TIDEWIRE_JAVA and CLASSPATH set, it is the Java client.
const {Tidewire} = await import(process.env.TIDEWIRE_JAVA ? "./java-client.js" : "../src/index.js");

const STEP_MILLIS = 50;

export const settle = () => new Promise(resolve => setImmediate(resolve));

export const tokenUntil = millis =>
  `e30.${Buffer.from(JSON.stringify({sub: "ж?>", exp: millis / 1000})).toString("base64url")}.x`;

export class Stage {
  sockets = [];
  /** All that the client has sent but pings, each with its time as `at`. */
  sent = [];
  events = [];
  isReachable = true;
  user = "ada";
  rooms = [];
  isDurable = false;
  /** By how much the server's clock is ahead of the device's. */
  lead = 0;
  /** Returns the server's answer to a request, or nothing for silence. */
  answer = ({type}) => ({type: type === "post" ? "accepted" : "done"});

  #timers;

  constructor(context, options = {}) {
    this.#timers = context.mock.timers;
    this.#timers.enable({apis: ["setTimeout", "Date"]});
    context.mock.method(Math, "random", () => 0.5);
    context.mock.method(performance, "now", () => Date.now());
    const stage = this;
    function WebSocket(url) {
      return stage.#open(url);
    }
    this.chat = new Tidewire({url: "ws://a/chat", token: "jwt", WebSocket, ...options});
    for (const type of [
      "post",
      "edited",
      "deleted",
      "erased",
      "signal",
      "gap",
      "left",
      "stays_forgotten",
      "reconnecting",
      "closed",
    ])
      this.chat.on(type, event => this.events.push({...event, type}));
    context.after(() => this.chat.close());
  }

  async pass(millis) {
    await settle();
    for (let passed = 0; passed < millis; passed += STEP_MILLIS) {
      this.#timers.tick(STEP_MILLIS);
      await settle();
    }
  }

  /** The clock goes on, and every timer is late. */
  sleep(millis) {
    const now = Date.now;
    Date.now = () => now() + millis;
  }

  tell(...notices) {
    notices.forEach(notice => this.sockets.at(-1).onmessage?.({data: JSON.stringify(notice)}));
  }

  drop(code = 1006, reason = "") {
    this.sockets.at(-1).onclose({code, reason});
  }

  sentOf = type => this.sent.filter(message => message.type === type);

  eventsOf = type => this.events.filter(event => event.type === type);

  #open(url) {
    const socket = {
      url,
      readyState: 1,
      send: text => this.#serve(text),
      close: () => (socket.readyState = 3),
    };
    this.sockets.push(socket);
    queueMicrotask(() => (this.isReachable ? socket.onopen() : socket.onerror()));
    return socket;
  }

  #serve(text) {
    const message = {...JSON.parse(text), at: Date.now(), bytes: Buffer.byteLength(text)};
    if (message.type !== "ping") this.sent.push(message);
    queueMicrotask(() => {
      if (message.type === "sign_in" && !message.more)
        this.tell({
          type: "signed_in",
          user: this.user,
          rooms: this.rooms,
          durable: this.isDurable,
          time: Date.now() + this.lead,
        });
      const answer = message.id && this.answer(message);
      if (answer) this.tell({...answer, id: message.id});
    });
  }
}
