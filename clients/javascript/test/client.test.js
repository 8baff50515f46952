import assert from "node:assert/strict";
import {test} from "node:test";
import {samples} from "./samples.js";
import {settle, Stage, tokenUntil} from "./stage.js";

const outcome = request =>
  request.then(
    () => "ok",
    error => `${error.reason}${error.mayTakeEffect ? "?" : ""}`,
  );
const range = length => Array.from({length}, (_, index) => index);

test("a new connection goes to the next URL and brings the positions", async context => {
  const stage = new Stage(context, {url: ["ws://a/chat", "ws://b/chat"]});
  await settle();
  stage.tell(
    {type: "live", room: "hall", position: "a-1"},
    {type: "post", room: "hall", position: "a-2"},
    {type: "gap", room: "__proto__", position: "b-7", lost: true},
    {type: "live", room: "attic", position: "c-3"},
    {type: "left", room: "attic"},
  );
  stage.answer = () => ({type: "history", room: "hall", position: "a-0"});
  await stage.chat.history("hall");
  stage.drop();
  await stage.pass(300);

  const [first, second] = stage.sentOf("sign_in");
  assert.equal(first.positions, undefined);
  assert.deepEqual(Object.entries(second.positions), [
    ["hall", "a-2"],
    ["__proto__", "b-7"],
  ]);
  assert.deepEqual(second.left, {attic: "c-3"});
  assert.notEqual(stage.sockets[0].url, stage.sockets[1].url);
});

test("a new client that is cut off before a room is live tells none of its old posts", async context => {
  const stage = new Stage(context);
  stage.rooms = ["hall", "attic"];
  await settle();
  stage.tell({type: "live", room: "hall", position: "a-1"});
  stage.drop();
  await stage.pass(300);
  stage.tell({type: "post", room: "hall", position: "a-2"}, {type: "post", room: "attic", position: "b-1"});
  stage.tell({type: "live", room: "attic", position: "b-1"}, {type: "post", room: "attic", position: "b-2"});

  assert.deepEqual(
    stage.eventsOf("post").map(post => post.position),
    ["a-2", "b-2"],
  );
  assert.deepEqual(
    stage.eventsOf("gap").map(({room, lost}) => [room, lost]),
    [["attic", true]],
  );
});

test("a gap stands for such posts also before a left, and there is none if nothing was skipped", async context => {
  const stage = new Stage(context);
  stage.rooms = ["hall", "attic"];
  await settle();
  stage.drop();
  await stage.pass(300);
  stage.tell(
    {type: "live", room: "hall", position: "a-1"},
    {type: "post", room: "attic", position: "b-1"},
    {type: "left", room: "attic", rejoined: "b-3"},
    {type: "post", room: "attic", position: "b-4"},
    {type: "left", room: "attic"},
    {type: "post", room: "joined meanwhile", position: "c-1"},
  );

  assert.deepEqual(
    stage.eventsOf("post").map(post => post.position),
    ["c-1"],
  );
  assert.deepEqual(
    stage.eventsOf("gap").map(({room, lost}) => [room, lost]),
    [["attic", true]],
  );
  assert.equal(stage.eventsOf("left").length, 1);
  assert.deepEqual(stage.chat.snapshot().left, [["attic", "b-4"]]);
});

test("it brings the position of a later join, and its last cursor", async context => {
  const stage = new Stage(context);
  await settle();
  stage.tell(
    {type: "signed_in", user: "ada", cursor: "0-1"},
    {type: "live", room: "hall", position: "a-1"},
    {type: "live", room: "attic", position: "b-1"},
    {type: "left", room: "hall", rejoined: "a-5", cursor: "0-2"},
    {type: "left", room: "attic", cursor: "0-3"},
    {type: "signed_in", user: "ada"},
  );
  stage.drop();
  await stage.pass(300);

  const [, {positions, left, cursor}] = stage.sentOf("sign_in");
  assert.deepEqual({positions, left, cursor}, {positions: {hall: "a-5"}, left: undefined, cursor: "0-3"});
  assert.deepEqual(stage.chat.snapshot(), {user: "ada", positions: [["hall", "a-5"]], left: [], cursor});
});

test("a snapshot without a cursor goes by the rooms that it has left, until it is given one", async context => {
  const resume = {user: "ada", positions: [["hall", "a-1"]], left: [["attic", "b-1"]], since: 17};
  const stage = new Stage(context, {resume});
  await settle();
  stage.tell({type: "left", room: "hall"});
  stage.drop();
  await stage.pass(500);
  stage.tell({type: "stays_forgotten", cursor: "0-9"});
  stage.drop();
  await stage.pass(500);

  assert.deepEqual(
    stage.sentOf("sign_in").map(({left, cursor}) => ({left, cursor})),
    [
      {left: {attic: "b-1"}, cursor: undefined},
      {left: {attic: "b-1", hall: "a-1"}, cursor: undefined},
      {left: undefined, cursor: "0-9"},
    ],
  );
  assert.equal(stage.eventsOf("stays_forgotten").length, 1);
});

test("a left that is skipped still moves the cursor, and a later stay is told whole", async context => {
  const stage = new Stage(context);
  stage.rooms = ["hall", "attic"];
  await settle();
  stage.drop();
  await stage.pass(300);
  stage.tell(
    {type: "left", room: "attic", cursor: "0-2"},
    {type: "post", room: "attic", position: "b-4"},
    {type: "left", room: "hall", rejoined: "a-3", cursor: "0-3"},
  );

  assert.equal(stage.chat.snapshot().cursor, "0-3");
  assert.equal(stage.eventsOf("post").length, 1);
});

test("a snapshot with the most and longest rooms is resumed in parts that fit", async context => {
  const rooms = mark =>
    range(1000).map(index => [mark.repeat(60) + index, "0123456789abcdef-1799076543210987"]);
  const resume = {user: "ada", positions: rooms("🌊"), left: rooms("🚪")};
  const stage = new Stage(context, {resume, token: "t".repeat(16_000)});
  await settle();

  assert.deepEqual(
    stage.sent.flatMap(part => Object.entries(part.positions)),
    resume.positions,
  );
  assert.deepEqual(
    stage.sent.flatMap(part => Object.entries(part.left)),
    resume.left,
  );
  assert.deepEqual(
    stage.sent.filter(part => !part.more),
    stage.sent.slice(-1),
  );
  assert.ok(stage.sent.every(part => part.bytes <= 65_536));
  assert.deepEqual(stage.chat.snapshot(), resume);
});

test("a post whose connection ends is sent again unchanged", async context => {
  const stage = new Stage(context);
  const data = {file: "cat.png"};
  const receipt = {number: 2, position: "b-2", repeat: false};
  stage.answer = () => (stage.sockets.length === 1 ? stage.drop() : {type: "accepted", ...receipt});
  const accepted = stage.chat.post("hall", {data});
  data.file = "changed";
  await stage.pass(1000);
  const [first, second] = stage.sentOf("post");

  assert.deepEqual(await accepted, receipt);
  assert.deepEqual([second.key, second.data], [first.key, {file: "cat.png"}]);
});

// W2551.
test("every post that the room has published is told, also one whose key was used before", async context => {
  const stage = new Stage(context);
  await settle();
  const post = {type: "post", room: "hall", author: "ada", key: "nightly"};
  stage.tell(
    {...post, position: "a-1"},
    {...post, author: "bob", position: "b-1"},
    {...post, position: "b-2"},
  );

  assert.deepEqual(
    stage.eventsOf("post").map(each => each.position),
    ["a-1", "b-1", "b-2"],
  );
  assert.deepEqual(stage.chat.snapshot().positions, [["hall", "b-2"]]);
});

// W2550.
test("any data that the server takes arrives, in every message that carries it", async context => {
  const stage = new Stage(context);
  await settle();
  for (const [number, data] of [...samples(2550, 100)].entries()) {
    const post = {room: "hall", number, position: `a-${number}`, author: "bob", text: "", data};
    stage.answer = ({type}) => ({type, posts: [post], conversations: [{room: "hall", last: post}]});
    await stage.pass(50);
    stage.tell({...post, type: "post"}, {...post, type: "edited"}, {...post, type: "signal"});
    const carriers = [
      ...stage.events.splice(0),
      (await stage.chat.history("hall")).posts[0],
      (await stage.chat.conversations()).conversations[0].last,
    ];

    assert.deepEqual(
      carriers.map(each => JSON.stringify(each.data)),
      Array(5).fill(JSON.stringify(data)),
    );
  }
});

// W2550.
test("a frame that cannot be read ends the connection, so that no post is passed over", async context => {
  const stage = new Stage(context);
  await settle();
  stage.tell({type: "post", room: "hall", position: "a-1"});
  stage.sockets[0].onmessage({data: '{"type":"post","room":"hall","position":"a-2'});
  stage.tell({type: "post", room: "hall", position: "a-3"});
  await stage.pass(300);

  assert.equal(stage.eventsOf("reconnecting")[0].reason, "bad_frame");
  assert.deepEqual(stage.sentOf("sign_in")[1].positions, {hall: "a-1"});
});

// W2552.
test("only a connection that lasts resets the backoff", async context => {
  const stage = new Stage(context);
  const millisToReturn = async lasting => {
    await stage.pass(lasting);
    const droppedAt = Date.now();
    stage.drop();
    await stage.pass(5100);
    return stage.sentOf("sign_in").at(-1).at - droppedAt;
  };
  const waits = [];
  for (const lasting of [200, 200, 200, 200, 200, 200, 31_000]) waits.push(await millisToReturn(lasting));

  assert.deepEqual(waits, [200, 400, 800, 1600, 3200, 5000, 200]);
});

// W47.
test("a room's posts go one after another, and only so many wait", async context => {
  const stage = new Stage(context);
  const setbacks = {
    one: [
      {type: "refused", reason: "unavailable"},
      {type: "unconfirmed", reason: "timeout"},
    ],
    two: [{type: "refused", reason: "forbidden"}],
  };
  stage.answer = ({text}) => setbacks[text]?.shift() ?? {type: "accepted"};
  const posts = ["one", "two", "three"].map(text => stage.chat.post("attic", text));
  const outcomes = Promise.all([...posts, stage.chat.post("cellar", "elsewhere")].map(outcome));
  await stage.pass(2000);

  assert.equal(
    stage
      .sentOf("post")
      .map(post => post.text)
      .join(" "),
    "one elsewhere one one two three",
  );
  assert.deepEqual(await outcomes, ["ok", "forbidden", "ok", "ok"]);

  const flood = Promise.all(range(101).map(() => outcome(stage.chat.post("attic", "more"))));
  await stage.pass(2000);
  assert.deepEqual(await flood, [...range(100).fill("ok"), "too_fast"]);
  assert.equal(await outcome(stage.chat.post("attic", "later")), "ok");
});

test("retry_after_ms is obeyed, also on a new connection", async context => {
  const stage = new Stage(context);
  const answers = [{type: "refused", reason: "overloaded", retry_after_ms: 5000}, {type: "accepted"}];
  stage.answer = ({type}) => (type === "post" ? answers.shift() : {type: "done"});
  const posted = outcome(stage.chat.post("hall", "hello"));
  await stage.pass(100);
  stage.drop();
  await stage.pass(8000);

  assert.equal(await posted, "ok");
  assert.ok(stage.sentOf("post")[1].at >= 5000);
});

test("a request that is given up says whether it may take effect", async context => {
  const stage = new Stage(context);
  const refusal = {type: "refused", reason: "unavailable"};
  const doubts = [{type: "unconfirmed", reason: "timeout"}];
  stage.answer = ({room}) => (room === "mute" ? undefined : (room === "doubt" && doubts.shift()) || refusal);
  const outcomes = Promise.all(["doubt", "mute", "refused"].map(room => outcome(stage.chat.post(room, "a"))));
  await stage.pass(31_000);
  stage.isReachable = false;
  stage.drop();
  const offline = outcome(stage.chat.join("hall"));
  await stage.pass(20_000);

  assert.deepEqual(await outcomes, ["unavailable?", "timeout?", "unavailable"]);
  assert.equal(await offline, "no_connection");
  assert.ok(stage.sockets.length < 12, "it backs off");
});

const at = offset => `9f3c2a7b10e4d586-${offset}`;
const live = offset => ({type: "live", room: "hall", position: at(offset)});
const lostGap = offset => ({type: "gap", room: "hall", reason: "evicted", lost: true, position: at(offset)});

/** The answer to a post's first try is lost, and the client is away for longer than any key lasts. */
async function postAndLoseTheAnswer(context, draft, isDurable = false) {
  const stage = new Stage(context, {patienceMs: 300_000});
  stage.isDurable = isDurable;
  stage.answer = ({type}) =>
    type === "post" ? stage.sockets.length > 1 && {type: "refused", reason: "too_late"} : {type: "done"};
  await settle();
  stage.tell(live(5));
  const posted = stage.chat.post("hall", draft);
  const result = outcome(posted);
  await settle();
  stage.isReachable = false;
  stage.drop();
  await stage.pass(150_000);
  stage.isReachable = true;
  await stage.pass(10_000);
  return {stage, posted, result, positions: () => stage.sentOf("post").map(post => post.after)};
}

// W1061, W1132.
test("an unconfirmed post is tried for all its patience, from where it has been looked for", async context => {
  const {stage, result, positions} = await postAndLoseTheAnswer(context, "a");
  assert.deepEqual(new Set(positions()), new Set([at(5)]));

  stage.tell({type: "post", room: "hall", position: at(6), author: "bob", key: stage.sentOf("post")[0].key});
  stage.answer = () => ({type: "accepted"});
  await stage.pass(1000);

  assert.equal(await result, "ok");
  assert.equal(positions().at(-1), at(6));
});

test("it is not sent again once the client has read it", async context => {
  const {stage, posted, positions} = await postAndLoseTheAnswer(context, "a");
  const tries = positions().length;

  const {key} = stage.sentOf("post")[0];
  stage.tell({type: "post", room: "hall", number: 6, position: at(6), author: "ada", key}, live(6));
  await stage.pass(1000);

  assert.deepEqual(await posted, {number: 6, position: at(6), repeat: true});
  assert.equal(positions().length, tries);
});

const emptyPlace = offset => ({type: "deleted", room: "hall", position: at(offset), posts: []});

for (const hole of [lostGap(9), emptyPlace(9), {type: "left", room: "hall", rejoined: at(9)}])
  for (const draft of ["a", {text: "a", key: "mine"}])
    test(`it is given up if it may lie in a ${hole.type}: ${JSON.stringify(draft)}`, async context => {
      const {stage, result, positions} = await postAndLoseTheAnswer(context, draft, true);

      stage.tell(hole, live(9));
      await stage.pass(1000);

      assert.equal(await result, "too_late?");
      assert.equal(positions().at(-1), at(5));
      assert.ok(positions().slice(1).every(Boolean));
    });

test("edits, deletions and erasures are told, and move the position", async context => {
  const stage = new Stage(context);
  await settle();
  const place = number => ({room: "hall", number, position: at(number), time: 1000 + number});
  const notices = [
    {type: "post", ...place(6), author: "bob", text: "new", edited: 1007},
    {type: "edited", ...place(7), post: 6, author: "bob", text: "new", data: {n: 1}},
    {type: "deleted", ...place(8), posts: [3, 6]},
    {type: "erased", ...place(9)},
  ];
  stage.tell(live(5), ...notices);
  stage.drop();
  await stage.pass(300);

  assert.deepEqual(stage.events.slice(0, 4), notices);
  assert.deepEqual(stage.sentOf("sign_in").at(-1).positions, {hall: at(9)});
});

test("an edit is tried with one key until it is read, and later requests wait for it", async context => {
  const stage = new Stage(context);
  stage.answer = ({type}) => (type === "edit" ? {type: "unconfirmed", reason: "timeout"} : {type: "done"});
  await settle();
  stage.tell(live(5));
  const edited = stage.chat.edit("hall", 3, {text: "new", data: [1]});
  const deleted = outcome(stage.chat.delete("hall", 3));
  await stage.pass(1000);

  const [first, second] = stage.sentOf("edit");
  assert.deepEqual([first.number, first.text, first.data, first.after], [3, "new", [1], at(5)]);
  assert.equal(second.key, first.key);
  assert.deepEqual(stage.sentOf("delete"), []);

  stage.tell({
    type: "edited",
    room: "hall",
    number: 6,
    position: at(6),
    post: 3,
    author: "bob",
    key: first.key,
  });
  await stage.pass(1000);

  assert.deepEqual(await edited, {number: 6, position: at(6), repeat: true});
  assert.equal(await deleted, "ok");
  assert.equal(stage.sentOf("delete")[0].number, 3);
});

test("a post that has had no effect goes on from after a gap", async context => {
  const stage = new Stage(context);
  stage.answer = ({after}) => (after === at(9) ? {type: "accepted"} : {type: "refused", reason: "too_late"});
  const result = outcome(stage.chat.post("hall", "a"));
  await stage.pass(1000);

  stage.tell(lostGap(9));
  await stage.pass(1000);

  assert.equal(await result, "ok");
});

test("the application's own key is looked for among all that a durable room keeps", async context => {
  const {stage, result, positions} = await postAndLoseTheAnswer(context, {text: "a", key: "mine"}, true);

  stage.tell(live(5));
  stage.answer = () => ({type: "accepted"});
  await stage.pass(1000);

  assert.equal(await result, "ok");
  assert.deepEqual([positions()[0], positions().at(-1)], [undefined, undefined]);
});

test("a message that would end the connection is not sent", async context => {
  const stage = new Stage(context);

  assert.equal(await outcome(stage.chat.post("hall", "ж".repeat(40_000))), "invalid");
  assert.deepEqual(stage.sentOf("post"), []);
});

test("a token is replaced before it expires, although getting one fails at first", async context => {
  let calls = 0;
  const token = () =>
    ++calls === 2 ? Promise.reject(new Error("offline")) : tokenUntil(Date.now() + 60_000);
  const stage = new Stage(context, {token});
  await stage.pass(100_000);

  assert.deepEqual(
    stage.sentOf("refresh").map(each => each.at),
    [45_000, 75_000],
  );
  assert.equal(stage.sockets.length, 1);
});

// W1887.
for (const lead of [3_600_000, -3_600_000])
  test(`a token is replaced at half its life although the device's clock is off by ${lead} ms`, async context => {
    const stage = new Stage(context, {token: () => tokenUntil(Date.now() + lead + 16_000)});
    stage.lead = lead;
    await stage.pass(17_000);

    assert.deepEqual(
      stage.sentOf("refresh").map(each => each.at),
      [8000, 16_000],
    );
  });

// W1884.
test("an answer that comes in pieces may take minutes", async context => {
  const stage = new Stage(context);
  await settle();
  stage.answer = () => undefined;
  const page = stage.chat.history("hall");
  await settle();
  const [{id}] = stage.sentOf("history");
  const text = JSON.stringify({type: "history", room: "hall", posts: [], more: true, lost: false, id});
  for (let at = 0; at < text.length; at += 6) {
    await stage.pass(10_000);
    stage.sockets[0].onmessage({data: (at + 6 < text.length ? "+" : "=") + text.slice(at, at + 6)});
  }

  assert.equal((await page).more, true);
  assert.equal(stage.sentOf("sign_in")[0].pieces, true);
  assert.equal(stage.sentOf("history").length, 1);
  assert.deepEqual(stage.events, []);
});

test("a post is not given up while the server is still receiving it", async context => {
  const stage = new Stage(context);
  await settle();
  stage.answer = () => undefined;
  const posted = outcome(stage.chat.post("hall", "long"));
  for (let seconds = 0; seconds < 60; seconds += 2) {
    await stage.pass(2000);
    stage.tell({type: "receiving"});
  }
  stage.tell({type: "accepted", id: stage.sentOf("post")[0].id});

  assert.equal(await posted, "ok");
  assert.equal(stage.sentOf("post").length, 1);
});

test("nor just after that, when the pings that waited behind it are answered first", async context => {
  const stage = new Stage(context);
  await settle();
  stage.answer = ({type}) => type === "ping" && {type: "done"};
  const posted = outcome(stage.chat.post("hall", "long"));
  await stage.pass(12_000);
  stage.tell({type: "receiving"});
  await stage.pass(10_000);
  stage.tell({type: "accepted", id: stage.sentOf("post")[0].id});

  assert.equal(await posted, "ok");
  assert.equal(stage.sentOf("post").length, 1);
});

test("a refused token is replaced, and a source that hangs is asked again", async context => {
  const tokens = ["old", new Promise(() => {}), "new"];
  const stage = new Stage(context, {token: () => tokens.shift()});
  await settle();
  stage.drop(4001, "bad_token");
  await stage.pass(32_000);

  assert.deepEqual(
    stage.sentOf("sign_in").map(each => each.token),
    ["old", "new"],
  );
});

for (const [code, reason] of [
  [4001, "bad_token"],
  [4007, "disconnected"],
]) {
  test(`${reason} ends a client that can do nothing about it`, async context => {
    const stage = new Stage(context);
    stage.answer = () => undefined;
    const outcomes = Promise.all(["sent", "waiting"].map(text => outcome(stage.chat.post("hall", text))));
    await settle();
    stage.drop(code, reason);

    assert.deepEqual(await outcomes, ["closed?", "closed"]);
    await stage.pass(10_000);
    assert.deepEqual(stage.events, [{type: "closed", code, reason}]);
    assert.equal(stage.sockets.length, 1);
  });
}

test("one user's post is not sent as another's", async context => {
  const stage = new Stage(context);
  await settle();
  stage.user = "bob";
  stage.drop();
  const posted = outcome(stage.chat.post("hall", "mine"));
  await stage.pass(1000);

  assert.equal(await posted, "closed");
  assert.equal(stage.eventsOf("closed")[0].reason, "another_user");
});

test("a client that is closed at once opens no socket", async context => {
  const stage = new Stage(context);
  stage.chat.close();
  await stage.pass(31_000);

  assert.deepEqual(stage.sockets, []);
});

test("a silent node is left, and one that answers pings is not", async context => {
  const stage = new Stage(context);
  await stage.pass(60_000);
  assert.deepEqual(stage.events, []);

  stage.answer = () => undefined;
  await stage.pass(16_000);
  assert.deepEqual(stage.events, [{type: "reconnecting", reason: "silent"}]);
  assert.equal(stage.sockets.length, 2);
});

test("watches are made again within the server's rate, and hold up no post", async context => {
  const stage = new Stage(context);
  range(1000).forEach(index => stage.chat.watch(`user ${index}`));
  assert.throws(() => stage.chat.watch("one more"), RangeError);
  stage.chat.unwatch("user 7");
  await settle();
  stage.drop();
  stage.sent = [];
  await stage.pass(1000);
  const posted = outcome(stage.chat.post("hall", "hello"));
  await stage.pass(25_000);

  assert.equal(new Set(stage.sentOf("watch").map(each => each.user)).size, 999);
  assert.ok(stage.sent.every((each, index) => index < 200 + (50 * each.at) / 1000));
  assert.equal(await posted, "ok");
  assert.ok(stage.sentOf("post")[0].at <= 1100);
});

// W261.
test("a name that is no string is refused at once", context => {
  const {chat} = new Stage(context);

  assert.throws(() => chat.watch(42), RangeError);
  assert.throws(() => chat.listen(undefined), RangeError);
});

test("a watch is asked for again unless it is forbidden", async context => {
  const stage = new Stage(context);
  ["busy", "secret"].forEach(user => stage.chat.watch(user));
  await settle();
  stage.tell(
    {type: "watch_refused", user: "busy", reason: "overloaded"},
    {type: "watch_refused", user: "secret", reason: "forbidden"},
  );
  await stage.pass(20_000);

  assert.deepEqual(
    stage.sentOf("watch").map(each => each.user),
    ["busy", "secret", "busy"],
  );
});

test("listening goes on after a new connection, but a signal does not wait for one", async context => {
  const stage = new Stage(context);
  await settle();
  ["hall", "attic"].forEach(room => stage.chat.listen(room));
  stage.chat.unlisten("attic");
  await settle();
  stage.drop();
  stage.sent = [];
  assert.equal(await stage.chat.signal("hall", "typing"), false);
  await stage.pass(1000);
  stage.tell({type: "live", room: "hall", position: "a-1"}, {type: "live", room: "attic", position: "b-1"});

  assert.deepEqual(
    stage.sent.slice(1).map(each => [each.type, each.room]),
    [["listen", "hall"]],
  );
});

const place = number => `9f3c2a7b10e4d586-${number}`;

test("marks that come while one is open share a request, which has the furthest", async context => {
  const stage = new Stage(context);
  await settle();
  stage.answer = () => undefined;
  const marks = [1, 10, 9, 1].map(number => outcome(stage.chat.read("hall", place(number))));
  await settle();
  stage.answer = () => ({type: "done"});
  stage.tell({type: "done", id: stage.sentOf("read")[0].id});

  assert.deepEqual(await Promise.all(marks), ["ok", "ok", "ok", "ok"]);
  await stage.chat.read("hall", place(11));
  assert.deepEqual(
    stage.sentOf("read").map(it => it.position),
    [place(1), place(10), place(11)],
  );
  assert.equal(await outcome(stage.chat.read("hall", "7")), "invalid");
});

test("marks are watched only for a listener, on each connection, and move no position", async context => {
  const stage = new Stage(context);
  await settle();
  assert.equal(stage.sentOf("watch_reads").length, 0);
  const heard = [];
  stage.chat.on("read", mark => heard.push(mark.user));
  await settle();
  stage.tell({type: "live", room: "hall", position: place(1)});
  stage.tell({type: "read", room: "hall", user: "bob", number: 5, through: place(5)});
  stage.drop();
  await stage.pass(300);

  assert.deepEqual(heard, ["bob"]);
  assert.equal(stage.sentOf("watch_reads").length, 2);
  assert.deepEqual(stage.sentOf("sign_in")[1].positions, {hall: place(1)});
});

test("a page of conversations or members is asked for after the last one", async context => {
  const stage = new Stage(context);
  await stage.chat.conversations({after: "5.aGFsbA", limit: 3});
  await stage.chat.members("hall", {after: "bob"});

  assert.equal(stage.sentOf("conversations")[0].after, "5.aGFsbA");
  assert.equal(stage.sentOf("members")[0].after, "bob");
});
