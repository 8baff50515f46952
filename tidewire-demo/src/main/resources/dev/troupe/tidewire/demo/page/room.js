// One room as this page has seen it.
import {avatar, element, timeOf, tinted} from "./dom.js";

const MOST_LINES = 300;
const TYPING_MILLIS = 4000;
const LOSSES = {new_epoch: "It has started afresh, so its last posts before that may be missing.", other: "Some posts may be missing here."};

const textOf = ({text, edited}) => element("p", edited ? "edited" : "", text);

/** `tools` gives the buttons for a post, if the user may change it. */
function lineOf(post, lastAuthor, tools) {
  const {author, number, position, time} = post;
  const heading = element("div", "clipped", element("b", "", author), timeOf(time, "short"));
  const line = element("li", author === lastAuthor ? "post more" : "post", avatar(author), heading, textOf(post), ...tools(post));
  Object.assign(line.dataset, {number, position});
  return line;
}

export class Room {
  live = false;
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
  /** The newest post that the page knows of, and the number of the last one that the user has marked. */
  #newest = null;
  #marked = -Infinity;
  /** The server's count of unread posts, the number up to which it has counted, and the numbers of later posts. */
  #counted = {unread: 0, through: -Infinity, later: []};
  /** The number up to which each other member has read. */
  #readers = new Map();
  #start;
  /** The timer that ends each user's typing. */
  #typists = new Map();
  #badge = element("span", "unread");
  #tools;

  constructor(name, onChoose, tools) {
    this.#tools = tools;
    this.name = name;
    this.button = tinted(element("button", "", element("span", "clipped", name), this.#badge), name);
    this.button.onclick = onChoose;
    this.entry = element("li", "", this.button);
    this.#start = element("li", "note start", `You are in #${name}. The conversation starts here.`);
  }

  post(post) {
    if (post.number <= this.#lastNumber) return; // It has come with the history.
    this.#add(lineOf(post, this.#lastAuthor, this.#tools));
    this.#typists.delete(post.author);
    this.#lastAuthor = post.author;
    this.#note(post);
    if (post.number > this.#counted.through) this.#counted.later.push(post.number);
    if (this.#replayed !== null) this.#replayed++;
  }

  edit({post, text}) {
    this.#lineOf(post)?.querySelector("p").replaceWith(textOf({text, edited: true}));
  }

  delete(numbers) {
    for (const line of numbers.map(number => this.#lineOf(number)).filter(Boolean)) {
      if (!line.classList.contains("more")) line.nextElementSibling?.classList.remove("more");
      if (!line.nextElementSibling) this.#lastAuthor = null;
      line.remove();
    }
    this.#counted.later = this.#counted.later.filter(number => !numbers.includes(number));
  }

  erase() {
    this.log.replaceChildren();
    this.hasOlder = false;
    this.#counted = {unread: 0, through: this.#counted.through, later: []};
    this.note("This room’s posts were erased.");
  }

  /** The text of a post that is shown. */
  textOf(number) {
    return this.#lineOf(number)?.querySelector("p").textContent;
  }

  /** The position of the oldest post that is shown. */
  oldest() {
    return this.log.querySelector(".post")?.dataset.position;
  }

  prepend({posts, more}) {
    this.log.prepend(...posts.map((post, index) => lineOf(post, posts[index - 1]?.author, this.#tools)));
    posts.forEach(post => this.#note(post));
    this.#lastNumber = Math.max(this.#lastNumber, ...posts.map(post => post.number));
    this.hasOlder = more;
    if (!more) this.log.prepend(this.#start);
  }

  /** Takes the room's entry in the list of conversations. */
  count({unread, last}) {
    const through = last?.number ?? -Infinity;
    if (through > this.#marked) this.#counted = {unread, through, later: this.#counted.later.filter(number => number > through)};
  }

  /** The position to mark as read, once for each newer post. */
  takeMark() {
    if (!(this.#newest?.number > this.#marked)) return undefined;
    this.#marked = this.#newest.number;
    return this.#newest.position;
  }

  readBy({user, number}) {
    this.#readers.set(user, Math.max(number, this.#readers.get(user) ?? number));
  }

  whoHasSeenAll(me) {
    const users = [...this.#readers].filter(([user, number]) => user !== me && number >= this.#newest?.number).map(([user]) => user);
    return users.length ? `Seen by ${users.sort().join(", ")}` : "";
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
    if (chosen) this.#counted = {unread: 0, through: this.#counted.through, later: []};
    const unread = this.#counted.unread + this.#counted.later.length;
    this.button.ariaCurrent = chosen;
    this.button.classList.toggle("away", !this.live);
    this.#badge.hidden = !unread;
    this.#badge.textContent = unread;
  }

  #lineOf(number) {
    return this.log.querySelector(`[data-number="${number}"]`);
  }

  #note(post) {
    if (!(this.#newest?.number >= post.number)) this.#newest = post;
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
