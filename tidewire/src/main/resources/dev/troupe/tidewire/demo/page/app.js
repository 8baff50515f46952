// The chat's side of the page.
import {Cluster} from "./cluster.js";
import {avatar, element, find} from "./dom.js";
import {Link} from "./link.js";
import {Room} from "./room.js";

const CREATURES = ["otter", "puffin", "narwhal", "seal", "tern", "orca", "walrus", "heron", "manta", "plover"];
const MOST_WATCHED = 100;
const REFRESH_MILLIS = 2000;
const REFUSALS = {overloaded: "the room is too busy", too_fast: "you are sending too fast"};

const draw = below => Math.floor(Math.random() * below);
const me = (sessionStorage.user ??= `${CREATURES[draw(CREATURES.length)]}-${10 + draw(90)}`);
const rooms = new Map();
/** Rooms that are yet to be joined, which is tried until it is done. */
const wanted = new Set();
/** How many sessions each watched user has, or null if the node has refused the watch. */
const presence = new Map();
let chosenName = sessionStorage.room;
let signedIn = false;

const cluster = new Cluster(showHeader);
const link = new Link(me, notice => {
  notices[notice.type]?.(notice);
  show();
});

const chosen = () => rooms.get(chosenName) ?? rooms.get(link.suggested[0]) ?? rooms.values().next().value;

const notices = {
  signed_in({node, rooms: names}) {
    signedIn = true;
    cluster.mine = node;
    // A room with a position may be known only beyond a cut. If the user has left it, a `left` says so.
    [...rooms.keys()].filter(name => !names.includes(name) && !link.hasPositionIn(name)).forEach(room => notices.left({room}));
    names.forEach(enter);
    if (!names.length && sessionStorage.welcomed !== me) link.suggested.forEach(name => wanted.add(name));
    sessionStorage.welcomed = me;
    refresh();
  },
  live({room}) {
    wanted.delete(room);
    enter(room).regain();
    listMembers(rooms.get(room));
  },
  // A room that `signed_in` did not list begins with its missed posts or a gap, before its `live`.
  post(post) {
    enter(post.room).post(post);
    cluster.showPost(post.room);
  },
  gap: ({room, lost, reason}) => enter(room).suspend("This room was out of reach.", lost && reason),
  interrupted: () => signOut("Your user’s process was out of reach."),
  closed() {
    signOut("Your connection was lost.");
    cluster.mine = null;
    presence.clear();
  },
  left({room}) {
    rooms.get(room)?.entry.remove();
    rooms.delete(room);
  },
  presence: ({user, sessions}) => presence.has(user) && presence.set(user, sessions),
  watch_refused: ({user}) => presence.has(user) && presence.set(user, null),
};

function signOut(why) {
  signedIn = false;
  rooms.forEach(room => room.suspend(why));
}

function enter(name) {
  if (!rooms.has(name)) {
    rooms.set(name, new Room(name, () => choose(name)));
    const rank = room => (link.suggested.includes(room) ? link.suggested.indexOf(room) : link.suggested.length);
    const names = [...rooms.keys()].sort((one, other) => rank(one) - rank(other) || one.localeCompare(other));
    find("#rooms").replaceChildren(...names.map(each => rooms.get(each).entry));
  }
  return rooms.get(name);
}

function choose(name) {
  sessionStorage.room = chosenName = name;
  refresh();
  show();
  find("#composer input").focus();
}

function refresh() {
  if (!signedIn) return;
  wanted.forEach(async room => {
    const answer = await link.ask({type: "join", room});
    if (answer.type === "done" || ["invalid", "too_many_rooms"].includes(answer.reason)) wanted.delete(room);
  });
  listMembers(chosen());
}

async function listMembers(room) {
  if (!room?.live || room !== chosen()) return;
  const {users} = await link.ask({type: "members", room: room.name});
  if (!users) return;
  room.members = users.slice(0, MOST_WATCHED);
  for (const user of room.members.filter(each => !presence.has(each))) {
    presence.set(user, 0);
    link.send({type: "watch", user});
  }
  show();
}

function show() {
  const room = chosen();
  rooms.forEach(each => each.draw(each === room));
  if (find("#log").firstChild !== room?.log) find("#log").replaceChildren(room?.log ?? "");
  find("#connection").textContent = signedIn ? `Connected to ${cluster.mine}` : "Reconnecting…";
  find("#connection").classList.toggle("away", !signedIn);
  find("#composer input").placeholder = room ? `Message #${room.name}` : "";
  find("#composer button").disabled = !room;
  find("#leave").hidden = !room;
  showHeader();
  showPeople(room?.members ?? []);
}

function showHeader() {
  const room = chosen();
  const home = room && cluster.homeOf(room.name);
  const here = home && room.live;
  find("#room-name").textContent = room ? `#${room.name}` : signedIn && !wanted.size ? "Join a room" : "Connecting…";
  find("#room-state").textContent = !room ? "" : here ? `runs on ${home}` : "waiting for the room…";
  find("#room-state").classList.toggle("away", !here);
}

function showPeople(members) {
  const online = members.filter(user => presence.get(user) > 0).sort();
  const offline = members.filter(user => !online.includes(user)).sort();
  const entry = (user, style) =>
    Object.assign(element("li", style, element("span", "clipped", user)), {title: `${user} is ${style}`});
  find("#people-title").textContent = signedIn ? `People · ${online.length} online` : "People";
  find("#people").replaceChildren(...online.map(user => entry(user, "online")), ...offline.map(user => entry(user, presence.get(user) === null ? "unknown" : "offline")));
}

async function post(room, text) {
  const sent = room.sending(text);
  const {type, reason} = await link.post(room.name, text);
  sent();
  if (type === "unconfirmed") {
    room.note(`This may or may not have been posted: “${text}”`, "warning");
  } else if (type !== "accepted") {
    room.note(`Not posted, since ${REFUSALS[reason] ?? "the room is out of reach"}: “${text}”`, "warning");
  }
}

function onSubmit(form, action) {
  find(form).onsubmit = event => {
    event.preventDefault();
    const input = event.target.querySelector("input");
    const text = input.value.trim().toWellFormed();
    if (text) action(text, input);
  };
}

const asName = text => text.replace(/\p{Cc}/gu, " ");

onSubmit("#composer", (text, input) => {
  input.value = "";
  find("#log").scrollTop = 0;
  post(chosen(), text);
});
onSubmit("#join", (text, input) => {
  const name = asName(text).replace(/^#(?=.)/, "");
  input.value = "";
  if (!rooms.has(name)) wanted.add(name);
  choose(name);
});
onSubmit("#me", name => {
  sessionStorage.user = asName(name);
  location.reload();
});
find("#leave").onclick = async () => {
  const room = chosen();
  const {type} = await link.ask({type: "leave", room: room.name});
  if (type !== "done") room.note("Leaving was not confirmed. Try again in a moment.", "warning");
};
find("#me input").value = me;
find("#me input").onblur = event => (event.target.value = me);
find("#my-avatar").append(avatar(me));
setInterval(refresh, REFRESH_MILLIS);
