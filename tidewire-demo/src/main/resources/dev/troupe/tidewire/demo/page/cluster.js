// The cluster's side of the page: feeds the picture, and tells in words what it shows.
import "./picture.js";
import {element, find, now} from "./dom.js";
import {call} from "./site.js";

const POLL_MILLIS = 250;
const MOST_EVENTS = 50;

const secondsSince = start => `${((performance.now() - start) / 1000).toFixed(1)} s`;

export class Cluster {
  /** The node that this page is connected to. */
  mine = null;

  #picture = find("troupe-picture");
  #onChange;
  #states = new Map();
  /** Each room's node, and since when that has been down. */
  #homes = new Map();

  constructor(onChange) {
    this.#onChange = onChange;
    this.#picture.actions = ({name, state}) => {
      const [label, action] = state === "down" ? ["Start", "start"] : ["Kill", "kill"];
      return [{label, run: () => call(action, {node: name})}];
    };
    this.#poll();
  }

  homeOf(room) {
    const home = this.#homes.get(room);
    return home?.lostAt ? undefined : home?.node;
  }

  showPost(room) {
    this.#picture.pulse(this.homeOf(room), this.mine);
  }

  async #poll() {
    const cluster = await fetch("/api/cluster").then(response => response.json()).catch(() => null);
    setTimeout(() => this.#poll(), cluster ? POLL_MILLIS : 8 * POLL_MILLIS);
    const nodes = cluster?.nodes ?? [...this.#states.keys()].map(name => ({name, state: "down"}));
    this.#picture.show({nodes: nodes.map(node => ({...node, badge: node.name === this.mine ? "you" : ""}))});
    this.#picture.inert = !cluster;
    nodes.forEach(node => this.#follow(node));
    this.#sumUp(nodes, cluster !== null);
    this.#onChange();
  }

  #follow({name, state, kinds = []}) {
    const before = this.#states.get(name) ?? state;
    this.#states.set(name, state);
    if (state !== before) this.#tell(`${name} is ${state}.`);
    if (state === "down") {
      this.#homes.forEach(home => home.node === name && (home.lostAt ??= performance.now()));
    }
    for (const room of kinds.find(each => each.kind === "room")?.names ?? []) {
      const lostAt = this.#homes.get(room)?.lostAt;
      if (lostAt) this.#tell(`#${room} came back on ${name} after ${secondsSince(lostAt)}.`);
      this.#homes.set(room, {node: name});
    }
  }

  #sumUp(nodes, running) {
    const up = nodes.filter(node => node.state === "up").length;
    const processes = nodes.reduce((sum, node) => sum + (node.processes ?? 0), 0);
    const majority = 2 * up > nodes.length;
    find("#tally").textContent = `${up} of ${nodes.length} nodes up · ${processes} chat processes`;
    find("#advice").classList.toggle("away", !majority);
    find("#advice").textContent =
      !running ? "The demo has stopped. Start it again with bin/tidewire demo."
      : majority ? "Each node is a JVM; each room, user and session is a process on one of them. Kill a node, and watch its rooms come back on the others."
      : "Too few nodes are up to be sure that no room runs twice, so the chat waits. Start the others again.";
  }

  #tell(text) {
    const events = find("#events");
    events.prepend(element("li", "", now("medium"), text));
    if (events.childElementCount > MOST_EVENTS) events.lastChild.remove();
  }
}
