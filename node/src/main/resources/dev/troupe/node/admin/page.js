// The admin endpoint's page. The token comes from the form or the link, and lasts as long as the tab.
import "./picture.js";

const POLL_MILLIS = 1000;
const MOST_NAMES = 8;
const find = selector => document.querySelector(selector);
const picture = find("troupe-picture");
const form = find("form");

async function get(command) {
  const response = await fetch(`api/${command}`, {headers: {Authorization: `Bearer ${sessionStorage.token}`}});
  form.hidden = response.status !== 401;
  const answer = await response.json();
  if (!response.ok) throw new Error(answer.error);
  return answer;
}

function show({nodes}, status) {
  for (const kind of nodes.flatMap(node => node.kinds)) {
    if (kind.count > MOST_NAMES) kind.names = [];
  }
  picture.show({nodes: nodes.map(node => ({...node, badge: node.name === status.leader ? "leader" : ""}))});
  const up = nodes.filter(node => node.state === "up").length;
  const processes = nodes.reduce((sum, node) => sum + node.processes, 0).toLocaleString("en");
  find("#summary").textContent =
    `${up} of ${nodes.length} nodes up · ${processes} processes · view ${status.view} · seen from ${status.node}`;
  find("#problems").replaceChildren(
    ...[...status.problems, ...status.warnings].map(textContent => Object.assign(document.createElement("li"), {textContent})));
}

async function poll() {
  try {
    if (!sessionStorage.token) form.hidden = false;
    else show(...await Promise.all([get("picture"), get("status")]));
    picture.inert = false;
  } catch (failure) {
    picture.inert = true;
    find("#summary").textContent = failure instanceof TypeError ? "This node does not answer." : failure.message;
  }
  setTimeout(poll, POLL_MILLIS);
}

form.onsubmit = event => {
  event.preventDefault();
  sessionStorage.token = find("input").value.trim();
  form.reset();
};
if (location.hash) {
  sessionStorage.token = location.hash.slice(1);
  history.replaceState(null, "", location.pathname);
}
poll();
