// The chat's side of the page.
import {Tidewire} from "./client/index.js";
import {Cluster} from "./cluster.js";
import {avatar, element, find} from "./dom.js";
import {Room} from "./room.js";
import {ticket} from "./site.js";

const CREATURES = ["otter", "puffin", "narwhal", "seal", "tern", "orca", "walrus", "heron", "manta", "plover"];
const MOST_WATCHED = 100;
const REFRESH_MILLIS = 2000;
const TYPING_EVERY_MILLIS = 2000;
const PIXELS_LOADED_AHEAD = 300;
const HOPELESS = ["invalid", "forbidden", "too_many_rooms", "too_fast", "closed"];
const REFUSALS = {no_such_post: "that post is gone", overloaded: "the room is too busy", too_fast: "you are sending too fast"};

const draw = below => Math.floor(Math.random() * below);
const me = (sessionStorage.user ??= `${CREATURES[draw(CREATURES.length)]}-${10 + draw(90)}`);
const rooms = new Map();
/** Rooms that are being joined. */
const wanted = new Set();
/** How many sessions each watched user has, or null if the node has refused the watch. */
const presence = new Map();
let chosenName = sessionStorage.room;
let suggested = [];
let signedIn = false;
let shown;
let typedAt = -Infinity;
/** The room and the number of the post that the composer edits. */
let editing = null;

const cluster = new Cluster(showHeader);
const chat = new Tidewire({
  url: async () => {
    const {url, rooms: names} = await ticket(me);
    suggested = names;
    return url;
  },
  token: async () => (await ticket(me)).token,
});

const chosen = () => rooms.get(chosenName) ?? rooms.get(suggested[0]) ?? rooms.values().next().value;

const notices = {
  signed_in({node, rooms: names}) {
    signedIn = true;
    cluster.mine = node;
    // A room with a position may be known only beyond a cut. If the user has left it, a `left` says so.
    const positions = new Map(chat.snapshot().positions);
    [...rooms.keys()].filter(name => !names.includes(name) && !positions.has(name)).forEach(room => notices.left({room}));
    names.forEach(enter);
    if (!names.length && sessionStorage.welcomed !== me) suggested.forEach(join);
    sessionStorage.welcomed = me;
    countUnread();
    refresh();
  },
  live({room}) {
    enter(room).regain();
    listMembers(rooms.get(room));
    listReaders(rooms.get(room));
  },
  // A room that `signed_in` did not list begins with its missed posts or a gap, before its `live`.
  post(post) {
    enter(post.room).post(post);
    cluster.showPost(post.room);
  },
  edited: edit => enter(edit.room).edit(edit),
  deleted({room, posts}) {
    enter(room).delete(posts);
    if (posts.length) countUnread();
  },
  erased: ({room}) => enter(room).erase(),
  gap: ({room, lost, reason}) => enter(room).suspend("This room was out of reach.", lost && reason),
  interrupted: () => signOut("Your user’s process was out of reach."),
  reconnecting() {
    signOut("Your connection was lost.");
    cluster.mine = null;
    presence.forEach((_, user) => presence.set(user, 0));
  },
  left({room}) {
    rooms.get(room)?.entry.remove();
    rooms.delete(room);
  },
  presence: ({user, sessions}) => presence.has(user) && presence.set(user, sessions),
  watch_refused: ({user}) => presence.has(user) && presence.set(user, null),
  read: mark => (mark.user === me ? countUnread() : rooms.get(mark.room)?.readBy(mark)),
  signal: ({room, author, data}) => author !== me && data.typing && rooms.get(room)?.typing(author, showHeader),
};
for (const [type, handle] of Object.entries(notices)) {
  chat.on(type, handle);
  chat.on(type, show);
}

function signOut(why) {
  signedIn = false;
  rooms.forEach(room => room.suspend(why));
}

function enter(name) {
  if (!rooms.has(name)) {
    rooms.set(name, new Room(name, () => choose(name), post => toolsFor(name, post)));
    const rank = room => (suggested.includes(room) ? suggested.indexOf(room) : suggested.length);
    const names = [...rooms.keys()].sort((one, other) => rank(one) - rank(other) || one.localeCompare(other));
    find("#rooms").replaceChildren(...names.map(each => rooms.get(each).entry));
  }
  return rooms.get(name);
}

function choose(name) {
  sessionStorage.room = chosenName = name;
  edit(null);
  refresh();
  show();
  find("#composer input").focus();
}

function refresh() {
  listMembers(chosen());
}

/** It is tried until it is done, however long the cluster is down. */
async function join(name) {
  wanted.add(name);
  while (wanted.has(name)) {
    const failure = await chat.join(name).catch(error => error);
    if (!failure || HOPELESS.includes(failure.reason)) wanted.delete(name);
  }
  show();
}

async function listMembers(room) {
  if (!room?.live || room !== chosen() || room.isListing) return;
  room.isListing = true;
  const list = await chat.members(room.name).catch(() => null);
  room.isListing = false;
  if (!list || room !== chosen()) return;
  room.members = list.users.slice(0, MOST_WATCHED);
  for (const user of [...presence.keys()].filter(each => !room.members.includes(each))) {
    presence.delete(user);
    chat.unwatch(user);
  }
  for (const user of room.members.filter(each => !presence.has(each))) {
    presence.set(user, 0);
    chat.watch(user);
  }
  show();
}

/** The counts come from the server, so they last through a reload and agree between tabs. */
async function countUnread() {
  const page = await chat.conversations({limit: 100}).catch(() => null);
  page?.conversations.forEach(each => rooms.get(each.room)?.count(each));
  show();
}

async function listReaders(room) {
  if (!room?.live || room !== chosen()) return;
  (await chat.reads(room.name).catch(() => [])).forEach(mark => room.readBy(mark));
  showHeader();
}

/** Fetches older posts while the reader is near the top. The log is reversed, so it scrolls to below zero. */
async function loadHistory() {
  const room = shown;
  const {scrollHeight, clientHeight, scrollTop} = find("#log");
  if (!room?.live || !room.hasOlder || room.isLoading || scrollHeight - clientHeight + scrollTop > PIXELS_LOADED_AHEAD) return;
  room.isLoading = true;
  const before = room.oldest();
  const page = await chat.history(room.name, {before}).catch(() => null);
  room.isLoading = false;
  if (!page) return;
  if (before === room.oldest()) room.prepend(page);
  markRead();
  showHeader();
  loadHistory();
}

function show() {
  const room = chosen();
  rooms.forEach(each => each.draw(each === room));
  if (room !== shown) {
    find("#log").replaceChildren(room?.log ?? "");
    find("#log").scrollTop = 0;
    if (shown) chat.unlisten(shown.name);
    if (room) chat.listen(room.name);
    shown = room;
    listReaders(room);
  }
  markRead();
  loadHistory();
  find("#connection").textContent = signedIn ? `Connected to ${cluster.mine}` : "Reconnecting…";
  find("#connection").classList.toggle("away", !signedIn);
  find("#composer input").placeholder = room ? `Message #${room.name}` : "";
  find("#composer button").disabled = !room;
  find("#leave").hidden = !room;
  showHeader();
  showPeople(room?.members ?? []);
}

function markRead() {
  const position = shown?.takeMark();
  if (position) chat.read(shown.name, position).catch(() => {}); // The next mark makes up for it.
}

function showHeader() {
  const room = chosen();
  const home = room && cluster.homeOf(room.name);
  const here = room?.live;
  const place = home ? `runs on ${home}` : "sleeps until its next post"; // Rooms start on demand.
  find("#room-name").textContent = room ? `#${room.name}` : signedIn && !wanted.size ? "Join a room" : "Connecting…";
  find("#room-state").textContent = !room ? "" : here ? place : "waiting for the room…";
  find("#typing").textContent = room ? room.whoIsTyping() || room.whoHasSeenAll(me) : "";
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

function toolsFor(name, {author, number}) {
  if (author !== me) return [];
  const room = rooms.get(name);
  const tool = (label, onclick) => Object.assign(element("button", label.toLowerCase(), label), {onclick});
  const remove = () => chat.delete(name, number).catch(() => room.note("The deletion was not confirmed. Try again in a moment.", "warning"));
  return [element("span", "tools", tool("Edit", () => edit({room, number})), tool("Delete", remove))];
}

function edit(target) {
  const input = find("#composer input");
  if (target || editing) input.value = target?.room.textOf(target.number) ?? "";
  editing = target;
  find("#composer button").textContent = target ? "Save" : "Send";
  if (target) input.focus();
}

/** With a number, it edits that post. */
async function post(room, text, number) {
  const sent = room.sending(text);
  try {
    await (number === undefined ? chat.post(room.name, text) : chat.edit(room.name, number, text));
  } catch ({reason, mayTakeEffect}) {
    const fate = mayTakeEffect ? "This may or may not have been posted" : `Not posted, since ${REFUSALS[reason] ?? "the room is out of reach"}`;
    room.note(`${fate}: “${text}”`, "warning");
  }
  sent();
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
  if (!editing) find("#log").scrollTop = 0;
  typedAt = -Infinity;
  post(editing?.room ?? chosen(), text, editing?.number);
  edit(null);
});
find("#composer input").addEventListener("keydown", ({key}) => key === "Escape" && edit(null));
onSubmit("#join", (text, input) => {
  const name = asName(text).replace(/^#(?=.)/, "");
  input.value = "";
  if (!rooms.has(name)) join(name);
  choose(name);
});
onSubmit("#me", (name, input) => {
  if (/^\.\.?$/.test(name)) {
    input.setCustomValidity("Nobody may be called . or ..");
    input.reportValidity();
    input.oninput = () => input.setCustomValidity("");
    return;
  }
  sessionStorage.user = asName(name);
  location.reload();
});
find("#leave").onclick = () => {
  const room = chosen();
  chat.leave(room.name).catch(() => room.note("Leaving was not confirmed. Try again in a moment.", "warning"));
};
find("#me input").value = me;
find("#me input").onblur = event => (event.target.value = me);
find("#my-avatar").append(avatar(me));
find("#composer input").oninput = () => {
  if (!shown || performance.now() - typedAt < TYPING_EVERY_MILLIS) return;
  typedAt = performance.now();
  chat.signal(shown.name, {typing: true});
};
find("#log").onscroll = loadHistory;
setInterval(refresh, REFRESH_MILLIS);
