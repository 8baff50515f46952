// One room as this page has seen it.
import {avatar, element, now, tinted} from "./dom.js";

const MOST_LINES = 300;

export class Room {
  live = false;
  unread = 0;
  members = [];
  log = element("ol", "");

  #gap = null;
  #lastAuthor = null;
  #badge = element("span", "unread");

  constructor(name, onChoose) {
    this.name = name;
    this.button = tinted(element("button", "", element("span", "clipped", name), this.#badge), name);
    this.button.onclick = onChoose;
    this.entry = element("li", "", this.button);
    this.note(`You are in #${name}. Posts are not stored, so the conversation starts here.`);
  }

  post({author, text}) {
    const heading = element("div", "clipped", element("b", "", author), now("short"));
    const style = author === this.#lastAuthor ? "post more" : "post";
    this.#add(element("li", style, avatar(author), heading, element("p", "", text)));
    this.#lastAuthor = author;
    this.unread++;
  }

  note(text, style = "") {
    this.#lastAuthor = null;
    return this.#add(element("li", `note ${style}`, text));
  }

  lose(why) {
    if (this.live) this.#gap = {why, line: this.note(`${why} Waiting…`, "warning")};
    this.live = false;
  }

  regain() {
    if (this.#gap) this.#gap.line.textContent = `${this.#gap.why} It is back, but posts may be missing here.`;
    this.#gap = null;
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
