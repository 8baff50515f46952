// One room as this page has seen it.
import {avatar, element, now, tinted} from "./dom.js";

const MOST_LINES = 300;
const LOSSES = {new_epoch: "It has started afresh, so its last posts before that may be missing.", other: "Some posts may be missing here."};

export class Room {
  live = false;
  unread = 0;
  members = [];
  log = element("ol", "");

  #outage = null;
  /** How many posts have been replayed since the room was last live. */
  #replayed = null;
  #lastAuthor = null;
  #badge = element("span", "unread");

  constructor(name, onChoose) {
    this.name = name;
    this.button = tinted(element("button", "", element("span", "clipped", name), this.#badge), name);
    this.button.onclick = onChoose;
    this.entry = element("li", "", this.button);
    this.note(`You are in #${name}. The conversation starts here.`);
  }

  post({author, text}) {
    const heading = element("div", "clipped", element("b", "", author), now("short"));
    const style = author === this.#lastAuthor ? "post more" : "post";
    this.#add(element("li", style, avatar(author), heading, element("p", "", text)));
    this.#lastAuthor = author;
    this.unread++;
    if (this.#replayed !== null) this.#replayed++;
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
    if (this.log.childElementCount > MOST_LINES) this.log.firstChild.remove();
    return line;
  }
}
