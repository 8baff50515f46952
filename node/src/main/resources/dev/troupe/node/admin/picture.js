// <troupe-picture>: a live picture of a cluster's nodes and their processes. It fetches nothing.
//
//   picture.show({nodes: [{
//     name: "n1",
//     state: "up" | "starting" | "resting" | "leaving" | "unreachable" | "down",
//     detail: "any text",           // this and all that follows may be left out
//     badge: "you",
//     processes: 1234,
//     reaches: ["n2"],
//     kinds: [{kind: "room", count: 830, names: ["lobby"]}],   // named ones are seen to move
//   }]});
//   picture.actions = node => [{label: "Kill", run: () => ...}];
//   picture.pulse("n1", "n2");      // a message travels
//
// It follows the page's color-scheme.

const MOST_IN_RING = 8;
const MOST_DOTS = 10;
const RUNNING = new Set(["up", "starting", "resting", "leaving"]);
const calm = matchMedia("(prefers-reduced-motion: reduce)");

const styles = new CSSStyleSheet();
styles.replaceSync(`
  :host {
    --card: light-dark(#fff, #15293b);
    --line: light-dark(#c5d2dc, #2f4d66);
    --faint: light-dark(#5b6d7b, #93abbf);
    --up: light-dark(#0b8577, #45d6bd);
    --busy: light-dark(#a56a00, #f5c065);
    --down: light-dark(#c8372d, #ff8a7e);
    display: grid; position: relative; container-type: inline-size; font-size: 13px;
  }
  svg { position: absolute; inset: 0; width: 100%; height: 100%; pointer-events: none; }
  line { stroke: var(--line); stroke-width: 1.5; transition: stroke .4s, opacity .4s; }
  line.broken { stroke: var(--down); stroke-dasharray: 2 7; stroke-linecap: round; opacity: .45; }
  circle { fill: var(--up); filter: drop-shadow(0 0 4px var(--up)); }
  .nodes { display: grid; gap: 14px; grid-template-columns: repeat(auto-fill, minmax(176px, 1fr)); align-content: start; }
  @container (min-width: 430px) {
    .ring { grid-template-columns: repeat(12, 1fr); gap: 26px 0; align-content: space-evenly; align-items: center; }
    .ring .node { grid-area: var(--place); justify-self: var(--side); width: min(42cqw, 196px); }
  }
  .node {
    --state: var(--busy);
    position: relative; box-sizing: border-box; padding: 10px 12px; min-height: 144px;
    display: flex; flex-direction: column; gap: 6px;
    background: var(--card); border: 1px solid var(--line); border-radius: 14px;
    box-shadow: 0 6px 20px light-dark(#0b1b2a14, #0005); transition: border-color .4s;
  }
  .node[data-state=up] { --state: var(--up); }
  .node[data-state=down], .node[data-state=unreachable] { --state: var(--down); border: 1px dashed var(--down); }
  .node[data-state=starting] header::before { animation: blink 1s infinite alternate; }
  @keyframes blink { to { opacity: .2; } }
  header, footer, .kind { display: flex; align-items: center; gap: 6px; }
  header { flex-wrap: wrap; row-gap: 2px; }
  header::before { content: ""; flex: none; width: 8px; height: 8px; border-radius: 50%; background: var(--state); }
  .name { font-size: 15px; font-weight: 650; overflow-wrap: anywhere; }
  .badge { padding: 0 7px; border-radius: 9px; background: var(--busy); color: var(--card); font-size: 11px; font-weight: 700; }
  .summary { margin-left: auto; color: var(--faint); font-size: 12px; text-align: right; }
  .node:not([data-state=up]) .summary { color: var(--state); font-weight: 600; }
  .badge:empty, .chips:empty, .warning:empty { display: none; }
  .chips { display: flex; flex-wrap: wrap; gap: 4px; }
  .chip {
    position: relative; z-index: 1; max-width: 100%; box-sizing: border-box; padding: 1px 8px;
    overflow: hidden; text-overflow: ellipsis; white-space: nowrap; font-weight: 600;
    border: 1px solid transparent; border-radius: 7px;
    background: light-dark(oklch(.92 .06 var(--hue)), oklch(.8 .11 var(--hue))); color: oklch(.28 .06 var(--hue));
  }
  .chip.stranded { background: none; border: 1px dashed var(--faint); color: var(--faint); }
  .kind { color: var(--faint); font-size: 12px; }
  .dots { margin-left: auto; display: flex; gap: 3px; }
  .dots i { width: 6px; height: 6px; border-radius: 50%; background: var(--faint); animation: appear .6s; }
  .kind:nth-child(odd) i { background: var(--up); }
  @keyframes appear { from { scale: 2.5; opacity: 0; } }
  .warning { color: var(--down); font-size: 12px; }
  footer { margin-top: auto; }
  .detail { color: var(--faint); font-size: 11px; overflow-wrap: anywhere; }
  .actions { margin-left: auto; display: flex; gap: 4px; }
  button {
    padding: 2px 11px; border: 1px solid var(--line); border-radius: 7px; cursor: pointer;
    background: none; color: inherit; font: inherit; font-size: 12px; font-weight: 600;
  }
  button:hover { border-color: currentColor; background: #8882; }
  @media (prefers-reduced-motion: reduce) { *, ::before { animation: none !important; } }
`);

function element(tag, className = "", ...children) {
  const made = Object.assign(document.createElement(tag), {className});
  made.append(...children);
  return made;
}

const drawing = tag => document.createElementNS("http://www.w3.org/2000/svg", tag);
const counted = (count, word) =>
  `${count.toLocaleString("en")} ${word}${count === 1 ? "" : word.endsWith("s") ? "es" : "s"}`;

/** The same name has the same colour, wherever it is shown. */
export function hueOf(text) {
  return [...text].reduce((hash, letter) => (hash * 67 + letter.codePointAt(0)) % 360, 7);
}

/** Keeps one child for each key, so that a click or an animation survives an update. */
function reconcile(parent, keys, make) {
  const old = new Map([...parent.children].map(child => [child.dataset.key, child]));
  const children = keys.map(key => old.get(key) ?? make(key));
  children.forEach((child, index) => (child.dataset.key = keys[index]));
  const kept = new Set(children);
  old.forEach(child => kept.has(child) || child.remove());
  children.forEach((child, index) => {
    if (parent.children[index] !== child) parent.insertBefore(child, parent.children[index] ?? null);
  });
  return children;
}

/** Clockwise from the top, on rows that grow with their cards, so that none covers another. */
function placeInRing(card, index, count) {
  const row = Math.min(index, count - index);
  const inset = count > 4 && row === (count - 1) / 2;
  const side = index === 0 || 2 * index === count ? "center" : 2 * index < count ? "end" : "start";
  const columns = !inset ? [1, 13] : side === "end" ? [7, 13] : [1, 7];
  card.style.setProperty("--place", `${row + 1} / ${columns[0]} / auto / ${columns[1]}`);
  card.style.setProperty("--side", inset ? "center" : side);
}

function makeCard() {
  const span = className => element("span", className);
  return element("section", "node",
    element("header", "", span("name"), span("badge"), span("summary")),
    element("div", "chips"), element("div", "kinds"), element("div", "warning"),
    element("footer", "", span("detail"), span("actions")));
}

function showKinds(parent, kinds) {
  const make = () => element("div", "kind", element("span"), element("span", "dots"));
  reconcile(parent, kinds.map(each => each.kind), make).forEach((row, index) => {
    const {kind, count} = kinds[index];
    row.firstChild.textContent = counted(count, kind);
    const dots = Array.from({length: Math.min(count, MOST_DOTS)}, (_, dot) => `${dot}`);
    reconcile(row.lastChild, dots, () => element("i"));
  });
}

class Picture extends HTMLElement {
  actions = () => [];

  #mesh = drawing("g");
  #traffic = drawing("g");
  #cards = element("div", "nodes");
  #nodes = [];
  /** Each named process, with the node that it was last seen on. */
  #named = new Map();

  constructor() {
    super();
    const canvas = drawing("svg");
    canvas.append(this.#mesh, this.#traffic);
    this.attachShadow({mode: "open"}).append(canvas, this.#cards);
    this.shadowRoot.adoptedStyleSheets = [styles];
    new ResizeObserver(() => this.#drawMesh()).observe(this);
  }

  show({nodes}) {
    this.#nodes = nodes;
    const moves = this.#followNames();
    this.#cards.classList.toggle("ring", nodes.length <= MOST_IN_RING);
    reconcile(this.#cards, nodes.map(node => node.name), makeCard).forEach((card, index) => {
      placeInRing(card, index, nodes.length);
      this.#fill(card, nodes[index]);
    });
    this.#drawMesh();
    if (!calm.matches) moves.forEach(({chip, from}) => this.#glide(chip, from));
  }

  pulse(from, to) {
    const ends = [from, to].map(name => this.#centre(name));
    if (calm.matches || document.hidden || from === to || ends.includes(undefined)) return;
    const dot = this.#traffic.appendChild(drawing("circle"));
    dot.setAttribute("r", 4);
    const path = ends.map(({x, y}) => ({translate: `${x}px ${y}px`}));
    dot.animate(path, {duration: 800, easing: "ease-in-out"}).onfinish = () => dot.remove();
  }

  /** A lost node's processes stay on its card, stranded, until they turn up elsewhere. */
  #followNames() {
    const before = this.#named;
    const lost = new Set(this.#nodes.filter(node => !RUNNING.has(node.state)).map(node => node.name));
    const moves = [];
    this.#named = new Map([...before].filter(([, known]) => lost.has(known.node)));
    for (const node of this.#nodes.filter(each => !lost.has(each.name))) {
      for (const {kind, names = []} of node.kinds ?? []) {
        for (const name of names) {
          const key = `${kind} ${name}`;
          const known = before.get(key);
          const chip = known?.chip ?? Object.assign(element("span", "chip", name), {title: key});
          chip.style.setProperty("--hue", hueOf(name));
          if (known && known.node !== node.name) moves.push({chip, from: chip.getBoundingClientRect()});
          this.#named.set(key, {node: node.name, chip});
        }
      }
    }
    return moves;
  }

  #fill(card, node) {
    const part = className => card.querySelector(`.${className}`);
    card.dataset.state = node.state;
    part("name").textContent = node.name;
    part("badge").textContent = node.badge ?? "";
    part("detail").textContent = node.detail ?? "";
    part("summary").textContent =
      node.state === "up" && node.processes !== undefined ? counted(node.processes, "process") : node.state;

    const keys = [...this.#named].filter(([, known]) => known.node === node.name).map(([key]) => key);
    reconcile(part("chips"), keys, key => this.#named.get(key).chip)
      .forEach(chip => chip.classList.toggle("stranded", !RUNNING.has(node.state)));
    showKinds(part("kinds"), (node.kinds ?? []).filter(each => each.count > (each.names?.length ?? 0)));

    const missed = this.#nodes.filter(other => this.#misses(node, other)).map(other => other.name);
    part("warning").textContent =
      !missed.length ? "" : `Cannot reach ${missed.length > 3 ? counted(missed.length, "node") : missed.join(", ")}`;

    const actions = this.actions(node);
    reconcile(part("actions"), actions.map(each => each.label), label => element("button", "", label))
      .forEach((button, index) => {
        button.ariaLabel = `${actions[index].label} ${node.name}`;
        button.onclick = actions[index].run;
      });
  }

  #misses(node, other) {
    return node !== other && node.state === "up" && other.state === "up"
      && node.reaches !== undefined && !node.reaches.includes(other.name);
  }

  #drawMesh() {
    const nodes = this.#nodes.length <= MOST_IN_RING ? this.#nodes : [];
    const pairs = nodes.flatMap((one, index) => nodes.slice(index + 1).map(other => [one, other]));
    const keys = pairs.map(([one, other]) => `${one.name} ${other.name}`);
    reconcile(this.#mesh, keys, () => drawing("line")).forEach((line, index) => {
      const [one, other] = pairs[index];
      const [from, to] = [this.#centre(one.name), this.#centre(other.name)];
      Object.entries({x1: from.x, y1: from.y, x2: to.x, y2: to.y}).forEach(end => line.setAttribute(...end));
      const hears = (node, peer) => RUNNING.has(node.state) && (node.reaches?.includes(peer.name) ?? node.state === "up");
      line.classList.toggle("broken", !hears(one, other) || !hears(other, one));
    });
  }

  #centre(name) {
    const card = [...this.#cards.children].find(each => each.dataset.key === name);
    return card && {x: card.offsetLeft + card.offsetWidth / 2, y: card.offsetTop + card.offsetHeight / 2};
  }

  #glide(chip, from) {
    const to = chip.getBoundingClientRect();
    const start = `${from.left - to.left}px ${from.top - to.top}px`;
    chip.animate({translate: [start, "0 0"], scale: [1, 1.35, 1]}, {duration: 1100, easing: "ease-in-out"});
  }
}

customElements.define("troupe-picture", Picture);
