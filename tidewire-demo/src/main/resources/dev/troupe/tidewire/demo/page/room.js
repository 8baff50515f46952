// One room as this page has seen it.
import {avatar, element, now, tinted} from "./dom.js";

const MOST_LINES = 300;
const TYPING_MILLIS = 4000;
const LOSSES = {new_epoch: "It has started afresh, so its last posts before that may be missing.", other: "Some posts may be missing here."};

function lineOf({author, text, position}, lastAuthor, time) {
  const heading = element("div", "clipped", element("b", "", author), time);
  const line = element("li", author === lastAuthor ? "post more" : "post", avatar(author), heading, element("p", "", text));
  line.dataset.position = position;
  return line;
}

export class Room {
  live = false;
  unread = 0;
  members = [];
  isListing = false;
  hasOlder = true;
  isLoading = false;
  log = element("ol", "");

  #outage = null;
  /** How many posts have been replayed since the room was last live. */
  #replayed = null;
  #lastAuthor = null;
  #lastNumber = -Infinity;
  #start;
  /** The timer that ends each user's typing. */
  #typists = new Map();
  #badge = element("span", "unread");

  constructor(name, onChoose) {
    this.name = name;
    this.button = tinted(element("button", "", element("span", "clipped", name), this.#badge), name);
    this.button.onclick = onChoose;
    this.entry = element("li", "", this.button);
    this.#start = element("li", "note start", `You are in #${name}. The conversation starts here.`);
  }

  post(post) {
    if (post.number <= this.#lastNumber) return; // It has come with the history.
    this.#add(lineOf(post, this.#lastAuthor, now("short")));
    this.#typists.delete(post.author);
    this.#lastAuthor = post.author;
    this.unread++;
    if (this.#replayed !== null) this.#replayed++;
  }

  /** The position of the oldest post that is shown. */
  oldest() {
    return this.log.querySelector(".post")?.dataset.position;
  }

  prepend({posts, more}) {
    this.log.prepend(...posts.map((post, index) => lineOf(post, posts[index - 1]?.author, "")));
    this.#lastNumber = Math.max(this.#lastNumber, ...posts.map(post => post.number));
    this.hasOlder = more;
    if (!more) this.log.prepend(this.#start);
  }

  typing(user, onEnd) {
    clearTimeout(this.#typists.get(user));
    const timer = setTimeout(() => {
      if (this.#typists.get(user) === timer) this.#typists.delete(user);
      onEnd();
    }, TYPING_MILLIS);
    this.#typists.set(user, timer);
  }

  whoIsTyping() {
    const [first, second] = this.#typists.keys();
    return second ? "Several people are typing…" : first ? `${first} is typing…` : "";
  }

  note(text, style = "") {
    this.#lastAuthor = null;
    return this.#add(element("li", `note ${style}`, text));
  }

  /** Shows a post that is on its way, until the returned function is called. */
  sending(text) {
    const line = element("li", "note sending", `Sending “${text}”…`);
    this.log.append(line);
    return () => line.remove();
  }

  /** `loss` is the reason of a gap that cannot be filled. */
  suspend(why, loss) {
    if (this.live || (loss && !this.#outage)) this.#outage = {why, line: this.note(`${why} Waiting…`, "warning")};
    if (loss) this.#outage.loss = loss;
    this.#replayed ??= 0;
    this.live = false;
  }

  regain() {
    if (this.#outage) {
      const {why, line, loss} = this.#outage;
      const fetched = this.#replayed ? ` ${this.#replayed} ${this.#replayed === 1 ? "post was" : "posts were"} fetched.` : "";
      line.textContent = `${why} It is back${loss ? `. ${LOSSES[loss] ?? LOSSES.other}` : ", and you have missed nothing."}${fetched}`;
      line.classList.toggle("warning", Boolean(loss));
    }
    this.#outage = this.#replayed = null;
    this.live = true;
  }

  draw(chosen) {
    if (chosen) this.unread = 0;
    this.button.ariaCurrent = chosen;
    this.button.classList.toggle("away", !this.live);
    this.#badge.hidden = !this.unread;
    this.#badge.textContent = this.unread;
  }

  #add(line) {
    this.log.append(line);
    const isScrolledBack = this.log.parentElement?.scrollTop < 0;
    while (!isScrolledBack && this.log.childElementCount > MOST_LINES) {
      this.log.firstChild.remove();
      this.hasOlder = true;
    }
    return line;
  }
}
