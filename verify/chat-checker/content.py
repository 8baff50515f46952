"""The rules on what a room holds: edits, deletions, erasures, history, conversations, marks and the export.

An *entry* is what has a place in a room: a post or a notice. It was made between its `sent` and its `seen`.
A post may be gone from its `doubted` on, and surely is from its `gone` on.
"""
import bisect, collections

from spans import NEVER, meets, place

ENTRIES = ("post", "edited", "deleted", "erased")
KEYS = 60  # The `keys_ms` of a durable chat.
CONVERGES = 3
SIGNAL = 5
RULES = {
    "caught-up": "the first `live` of a sign-in has all that was accepted before it (TOP-18)",
    "owed": "a client with a cursor or `left` gets every post of every membership, or a lost gap (CHAT-10, CUR-1, CUR-5)",
    "durable": "a lost gap needs a forged position, an erasure or a removal, and no epoch ends (CHAT-8, CUR-2)",
    "key-erased": "a key lasts for a minute, also if its post is erased (CHAT-3, API-2)",
    "refusal": "a refusal's reason is true, and `retry_after_ms` is in its range (CHAT-14, CHAT-16, CNV-3, BAK-1)",
    "rights": "only a post's author changes it, and only an allowed text appears (EDT-4, BAK-1)",
    "time": "a post's time never goes back, and is the time at which it was made (CNV-4)",
    "taken": "nothing is deleted or erased unasked, or after that erasure's 204 (EDT-1, EDT-6, EDT-9)",
    "blank": "an empty `deleted` stands only for what is gone or may not be read (EDT-3)",
    "erased": "nobody who signs in after an erasure's 204 gets an erased post, and others not after 5 s (EDT-5)",
    "stale": "a reading that begins after an answer has the new text, and no deleted or erased post (EDT-2, EDT-5, EDT-8)",
    "replica": "in the end, a client that has applied all notices has what the room has (EDT-1, EDT-3)",
    "history": "a page has every post of its range, and none that the user may not read (CHAT-9, API-3, API-9)",
    "list-rooms": "a list of conversations has every room with a confirmed post or mark (CNV-1)",
    "list": "its rooms are the user's and in order, and `time`, `last` and `unread` are true (CNV-1, CNV-2)",
    "unread": "nor is `unread` too high while the room's posts are being erased (CNV-2)",
    "mark": "a mark that was done is shown and never goes back, and no other is shown (CNV-1, CNV-3, EDT-8)",
    "early-mark": "a list shows a mark also if it lies before the join (CNV-1)",
    "reads": "`reads` lists every member who has a mark (CNV-5)",
    "read-told": "in calm, a connection that watches is told of its user's marks (CNV-5)",
    "signal": "only members send and hear signals and marks (CHAT-12, API-6, CNV-5)",
    "removed": "after a removal's 204, no post or edit of that user's connections is published (API-6, EDT-8)",
    "let-in": "no addition without If-Match undoes a removal, however long it was held (API-7)",
    "held": "a held edit, or change of a member without If-Match, undoes no later one (CHAT-4, API-8)",
    "disconnect": "after a disconnection's 204 the user's connections are closed (API-5, EDT-8)",
    "online": "in calm, presence and the count of connections are right within 3 s (CHAT-6, STA-11, API-10)",
    "retention": "the last change of a room's limits stands (RET-1, RET-2, EDT-9)",
    "export": "the export is signed, and has every entry, in order (BAK-4, BAK-6)",
    "archive": "in the end, an archive that has applied the export has what the room has (BAK-4, EDT-2)",
    "missed": "the backend learns of each post that an offline member has missed (BAK-5)",
}


class Job:
    """An erasure or a change of retention: asked at `first`, possibly at work from `began`, and answered with 204 at `done`."""

    def __init__(self, tries):
        self.kind, self.fields, self.room, self.user, self.first = tries[0].kind, tries[0].fields, tries[0].room, tries[0].user, tries[0].sent
        self.what = self.fields.get("what")
        self.began = min((it.sent for it in tries if it.fields["tag"]), default=NEVER)
        self.done = min((it.answered for it in tries if it.outcome == "done"), default=NEVER)

    def __str__(self):
        return f"{self.kind} {self.what or ''} {self.room!r} {self.user!r} at {self.first:.2f}, done at {self.done:.2f}"


class Content:
    def read_jobs(self):
        tries = collections.defaultdict(list)
        for it in self.requests.values():
            if "job" in it.fields:
                tries[it.fields["job"]].append(it)
        self.jobs = [Job(these) for these in tries.values()]
        self.erasures = [job for job in self.jobs if job.kind == "erase"]

    def read_entries(self):
        """Every answer, delivery, page and export says something about a position. All must agree."""
        self.tries, self.posts, self.places = collections.defaultdict(list), {}, collections.defaultdict(list)
        claims = [(time, frame, connection) for connection in self.connections.values() for time, frame in connection.frames if frame["type"] in ENTRIES]
        claims += [(time, frame, "the export") for time, frame in self.exported if frame["type"] in ENTRIES]
        for it in self.requests.values():
            if it.kind in ("post", "edit"):
                self.tries[it.fields["text"]].append(it)
            if it.outcome == "accepted":
                said = {"type": "post", "author": it.user} if it.kind == "post" else {"type": "edited", "post": it.fields["number"]}
                claims.append((it.answered, {**it.fields, **it.answer, **said}, it.connection))
            shown = it.answer["posts"] if it.outcome == "history" else [row["last"] for row in it.answer.get("conversations", ()) if "last" in row]
            claims += [(it.answered, {**post, "type": "post", "listed": it.outcome == "conversations"}, it.connection) for post in shown]
        self.shown = set()
        for time, frame, who in sorted(claims, key=lambda claim: claim[0]):
            kind, room, at, made, what = frame["type"], frame["room"], place(frame["position"]), True, {}
            entry = self.posts.get((room, *at)) or self.posts.setdefault((room, *at), {"seen": NEVER, "sent": 0, "number": at[1], "room": room})
            if not frame.get("listed"):  # A list is read from the disks, which may have a post before the room has accepted it.
                entry["seen"] = min(entry["seen"], time)
            if kind in ("post", "edited"):
                first = self.tries.get(frame["text"], [None])[0]
                made = first and first.room == room and first.sent <= time and first.fields.get("data") == frame.get("data")
                what = {"kind": kind, "key": frame.get("key"), **({"author": frame["author"]} if "author" in frame else {})}
                if made and kind == "post" and first.kind == "edit":  # As it now stands.
                    made = first.fields["number"] == at[1] and "edited" in frame
                elif made:
                    made = first.fields.get("key") == frame.get("key") and "edited" not in frame and (
                        (first.kind, first.user) == ("post", frame["author"]) if kind == "post" else (first.kind, first.fields.get("number")) == ("edit", frame["post"]))
                    what.update(text=frame["text"], of=frame.get("post"))
                    if made and at not in self.places[frame["text"]]:
                        self.places[frame["text"]].append(at)
                self.shown.add(frame["text"])
            elif kind == "erased" or frame["posts"]:
                what = {"kind": kind, "posts": frame.get("posts")}
            if "time" in frame:
                what["time"] = frame["time"]
            same = all([entry.setdefault(name, value) == value for name, value in what.items()])
            self.check("same-post", made and same and frame["number"] == at[1], time, lambda: f"{who} was told {brief(frame)}, and first it was {brief(entry)}")
        self.log = collections.defaultdict(list)
        for (room, epoch, offset), entry in sorted(self.posts.items()):
            log = self.log[room]
            for number in range(log[-1]["number"] + 1, offset) if log and offset - log[-1]["number"] < 10000 else ():  # Erased before anybody saw them.
                log.append({"seen": NEVER, "sent": 0, "number": number, "room": room})
            log.append(entry)
        for room, log in self.log.items():
            sent, seen = 0, NEVER
            for entry in log:
                tries = [it for it in self.tries.get(entry.get("text"), ()) if not it.refused]
                makers = [it for it in tries if it.outcome == "accepted" and not it.answer["repeat"] and it.answer["number"] == entry["number"]]
                entry["sent"] = sent = max(sent, min((it.sent for it in makers or tries), default=0))
            for entry in reversed(log):
                entry["seen"] = seen = min(seen, entry["seen"])
            self.check("durable", len({epoch for name, epoch, _ in self.posts if name == room}) == 1, self.end, lambda: f"{room!r} has had several epochs")
        self.entry = {(room, entry["number"]): entry for room, log in self.log.items() for entry in log}
        self.numbers = {room: [entry["number"] for entry in log] for room, log in self.log.items()}
        self.read_fates()

    def read_fates(self):
        for room, log in self.log.items():
            jobs, cleared = [job for job in self.erasures if job.room in (room, None)], NEVER
            for entry in reversed(log):
                author = entry.get("author")
                these = [job for job in jobs if job.user is None or author in (job.user, None) and entry.get("kind") in ("post", "edited", None)]
                entry["doubted"] = min((job.began for job in these if entry["sent"] <= job.done), default=NEVER)
                entry["erased"] = min((job.done for job in these if entry["seen"] < job.first and job.user in (None, author)), default=NEVER)
                entry["gone"], entry["edits"] = min(cleared, entry["erased"]), []
                cleared = min(cleared, entry["seen"]) if entry.get("kind") == "erased" else cleared
            for entry in log:
                for post in filter(None, (self.entry.get((room, number)) for number in entry.get("posts") or ())):
                    post["gone"] = min(post["gone"], entry["seen"])
                if entry.get("kind") == "edited" and (room, entry["of"]) in self.entry:
                    self.entry[room, entry["of"]]["edits"].append(entry)
        for it in self.requests.values():
            post = self.entry.get((it.room, it.fields.get("number"))) if it.kind in ("edit", "delete") else None
            if post and not it.refused and it.user in (None, post.get("author")):
                post["changed"] = post.get("changed", []) + [it]
                post["doubted"] = min(post["doubted"], it.sent if it.kind == "delete" else NEVER)
            if post and (it.kind, it.outcome) == ("delete", "done"):
                post["gone"] = min(post["gone"], it.answered)

    def between(self, room, after, before):
        numbers = self.numbers.get(room, [])
        return self.log[room][bisect.bisect(numbers, after):bisect.bisect_left(numbers, before)]

    def stay(self, user, room, lo, hi):
        """Of the membership that stands from lo to hi: it began no sooner than this, no later than that, and by one of these joins."""
        *changes, first_join = self.changes.get((user, room), [NEVER])
        joins = [it for it in changes if it.kind == "join" and it.began <= hi and lo <= it.over]
        sure = max([first_join] + [it.over for it in changes if it.kind == "leave" and it.began <= hi])
        return min((it.began for it in joins), default=NEVER), sure if sure < lo else NEVER, joins

    def readable(self, user, room, lo, hi):
        """The user may read nothing that was out before this, and all that was made after that."""
        earliest, sure, joins = self.stay(user, room, lo, hi)
        whole = [bool(it.fields.get("history")) for it in joins]
        return -1 if any(whole) else earliest, -1 if all(whole) and sure < NEVER else sure

    def is_calm(self, lo, hi):
        return not meets(self.hard + self.soft + self.stalls, lo, hi)

    def judge_content(self):
        self.marks_of = collections.defaultdict(list)
        for it in self.requests.values():
            if it.kind == "read" and not it.refused:
                it.number = place(it.fields["position"])[1]
                self.marks_of[it.user, it.room].append(it)
        self.of_user = collections.defaultdict(list)
        for connection in self.connections.values():
            connection.signed_in_at = next((time for time, frame in connection.frames if frame["type"] == "signed_in"), NEVER)
            self.of_user[connection.user].append(connection)
        self.judge_log()
        for it in self.requests.values():
            self.judge_refusal(it)
            if it.outcome in ("history", "conversations", "reads"):
                getattr(self, "judge_" + it.outcome)(it)
        for _, kind, _, fields in self.events:
            if kind == "pages" and all(self.requests[id].outcome == "conversations" for id in fields["ids"]):
                self.judge_pages([self.requests[id] for id in fields["ids"]])
        for it in self.requests.values():
            if it.outcome == "conversations" and it.by_api and "next" not in it.answer:
                self.judge_pages([it])
        devices = collections.defaultdict(list)
        for connection in self.connections.values():
            devices[connection.device].append(connection)
        for connections in devices.values():
            self.judge_device(connections)
        self.judge_export()
        self.judge_backend()
        self.judge_presence()

    def judge_log(self):
        for room, log in self.log.items():
            latest = 0
            for entry in log:
                if "time" in entry:
                    self.check("time", entry["time"] >= latest and entry["sent"] - 0.5 <= entry["time"] / 1000 - self.run["clock"] <= entry["seen"] + 0.5,
                               entry["seen"], lambda: f"{brief(entry)} follows the time {latest}")
                    latest = entry["time"]
                if entry.get("kind") == "erased":
                    self.check("taken", any(job.room == room and not job.user and job.began <= entry["seen"] and entry["sent"] <= job.done for job in self.erasures),
                               entry["seen"], lambda: f"nobody had asked for {brief(entry)}")
                for number in entry.get("posts") or ():
                    self.check("taken", self.entry.get((room, number), {}).get("doubted", NEVER) <= entry["seen"], entry["seen"],
                               lambda: f"nobody had asked for {brief(entry)} of {brief(self.entry.get((room, number), {}))}")
        for text, tries in self.tries.items():
            found, possible = sorted(self.places.get(text, [])), [it for it in tries if not it.refused]
            story = lambda: f"{text[:20]!r} is at {found} of {tries[0].room!r} after " + "; ".join(f"{it} {it.answer.get('repeat', '')}" for it in tries)
            if len(possible) < len(tries):
                self.check("refused", len(found) <= len(possible) and (possible or text not in self.shown), tries[-1].sent, story)
            if text in self.shown:
                author = self.entry.get((tries[0].room, tries[0].fields.get("number")), {}).get("author")
                self.check("rights", not (self.run.get("moderated") and "spam" in text) and (tries[0].kind == "post" or tries[0].user in (None, author)), tries[0].sent, story)
            if found and not tries[0].by_api and not self.run.get("moderated"):  # A post that is being checked may still appear.
                made = self.posts[(tries[0].room, *found[0])].get("time", 0) / 1000 - self.run["clock"]
                removed = any(it.kind == "leave" and it.by_api and it.outcome == "done" and tries[0].sent < it.answered < made - 0.05
                              for it in self.changes.get((tries[0].user, tries[0].room), [0])[:-1])
                self.check("removed", not removed or self.maybe("join", tries[0].user, tries[0].room, made - 0.05, made + 0.05), made,
                           lambda: story() + f"; it was published at {made:.2f}, after {self.story(tries[0].user, tries[0].room, made)}")
            if found:
                accepted = [it for it in tries if it.outcome == "accepted"]
                firsts = [it.answer["position"] for it in accepted if not it.answer["repeat"]]
                holds = len(found) <= len(tries) and len(set(firsts)) == len(firsts)
                holds &= all(any(other is not it and other.sent <= it.answered for other in possible) for it in accepted if it.answer["repeat"])
                entries = [self.posts[(tries[0].room, *at)] for at in found]
                # Without a position, a client's key need not outlast both its post and a minute. The server API demands a tag then.
                loose = tries[0].kind == "post" and "after" not in tries[0].fields and not tries[0].by_api
                self.check("key", holds and all(loose and one["doubted"] <= other["seen"] for one, other in zip(entries, entries[1:])), tries[-1].sent, story)
                for one, other in zip(entries, entries[1:] + [None]):
                    if loose and (other or any(one["doubted"] < it.sent < one["sent"] + KEYS for it in tries)):
                        self.check("key-erased", not other or other["seen"] - one["sent"] > KEYS, tries[-1].sent, story)

    def judge_refusal(self, it):
        reason, post, true = it.answer.get("reason") if it.refused else None, self.entry.get((it.room, it.fields.get("number"))), None
        if reason == "overloaded":
            true = 20 <= it.answer.get("retry_after_ms", 0) <= 30000
        elif reason == "too_late":
            true = any(job.room == it.room and not job.user and job.began <= it.answered for job in self.erasures)
        elif reason == "no_such_post":
            true = not post or post["doubted"] <= it.answered or not it.by_api and post["sent"] <= self.readable(it.user, it.room, it.sent, it.answered)[1]
        elif reason == "forbidden":
            true = "spam" in it.fields.get("text", "") and self.run.get("moderated") and it.answer.get("message") == "No spam" or post and it.user not in (None, post.get("author"))
        elif it.kind == "read" and (reason == "invalid_position" or it.outcome == "done"):
            later = self.between(it.room, place(it.fields["position"])[1] - 1, NEVER)[:1]
            true = not later or later[0]["seen"] > it.sent if reason else place(it.fields["position"])[1] < max(self.numbers.get(it.room) or [NEVER]) + 1000
        elif reason and reason not in ("unavailable", "not_in_room", "too_fast", "changed", "removed", "needs_tag", "never_sent"):
            true = False
        elif (it.kind, it.outcome) == ("delete", "done") and post:
            self.check("rights", post["doubted"] <= it.answered, it.sent, lambda: f"{it.connection}: {it}, for {brief(post)}")
        if true is not None:
            self.check("refusal", true, it.sent, lambda: f"{it.connection}: {it}, {it.answer} for {brief(it.fields)}; {brief(post or {})}; {self.story(it.user, it.room, it.answered)}")

    def judge_shown(self, it, frame):
        post = self.entry[frame["room"], frame["number"]]
        number = post["number"] if frame["text"] == post.get("text") else max((at[1] for at in self.places.get(frame["text"], ())), default=NEVER)
        newer = [edit for edit in post["edits"] if edit["number"] > number and edit["seen"] < it.sent]
        self.check("stale", post["gone"] > it.sent and not newer, it.sent, lambda: f"{it.connection}: {it} has {brief(frame)}; it is {brief(post)}, edited by {list(map(brief, newer))}")
        return post

    def standing(self, it, room, after, before, sure):
        return [entry for entry in self.between(room, after, before)
                if entry.get("kind") == "post" and sure < entry["sent"] and entry["seen"] < it.sent and it.answered < entry["doubted"]]

    def judge_history(self, it):
        earliest, sure = (-1, -1) if it.by_api else self.readable(it.user, it.room, it.sent, it.answered)
        posts = [self.judge_shown(it, frame) for frame in it.answer["posts"]]
        numbers, before = [post["number"] for post in posts], place(it.fields["before"])[1] if it.fields.get("before") else NEVER
        after = 0 if not it.answer["more"] else numbers[0] if numbers else NEVER
        missing = [entry for entry in self.standing(it, it.room, after, before, sure) if entry["number"] not in numbers]
        early = [post for post in posts if post["seen"] < earliest or post["room"] != it.room]
        self.check("history", numbers + [before] == sorted({*numbers, before}) and not (missing or early or it.answer["lost"]), it.sent,
                   lambda: f"{it.connection} in {it.room!r}: {it} before {before} has {numbers[:1]}..{numbers[-1:]}, more {it.answer['more']}, lost {it.answer['lost']}; "
                           f"missing {list(map(brief, missing[:2]))}, too early {list(map(brief, early[:2]))}; {self.story(it.user, it.room, it.answered)}")

    def least_mark(self, it, user, room, sure):
        return max((mark.number for mark in self.marks_of[user, room] if mark.outcome == "done" and sure < mark.sent and mark.answered < it.sent), default=0)

    def was_marked(self, user, room, number, lo, hi):
        def dropped(mark, job):
            """It was made in a membership from before the erasure."""
            return job.what == "user" and job.user == user and job.done < lo and mark.outcome == "done" and (mark.answered < job.first or not any(
                it.kind == "join" and it.sent <= mark.answered and job.first <= it.ended for it in self.changes.get((user, room), [0])[:-1]))
        return any(mark.number == number and mark.sent <= hi and not any(dropped(mark, job) for job in self.erasures) for mark in self.marks_of[user, room])

    def judge_conversations(self, it):
        rows, user = it.answer["conversations"], it.user
        times = [row.get("time", 0) for row in rows]
        self.check("list", times == sorted(times, reverse=True) and len({row["room"] for row in rows}) == len(rows), it.sent, lambda: f"{it.connection}: {it} has the times {times}")
        for row in rows:
            room, read = row["room"], place(row["read"])[1] if "read" in row else 0
            (earliest, sure, joins), (oldest, surely_read) = self.stay(user, room, it.sent, it.answered), self.readable(user, room, it.sent, it.answered)
            story = lambda: f"{it.connection}: {it} has {brief(row)}; {self.story(user, room, it.answered)}; "
            last = self.judge_shown(it, row["last"]) if "last" in row else None
            newer = self.standing(it, room, last["number"] if last else 0, NEVER, surely_read)
            self.check("list", joins and not newer and (not last or last["seen"] >= oldest), it.sent, lambda: story() + f"later posts: {list(map(brief, newer[-1:]))}")
            posts = [entry for entry in self.log[room] if entry.get("kind") in ("post", None) and entry["sent"] <= it.answered]
            latest = max((entry.get("time", 0) for entry in posts if entry.get("kind") and entry["seen"] < it.sent), default=0)
            moved = row.get("time", 0) > latest and not any(entry.get("time", row["time"]) == row["time"] for entry in posts) and any(
                entry.get("time") == row["time"] for entry in self.log[room])
            self.check("list", row.get("time", 0) >= latest and not moved, it.sent, lambda: story() + f"the last post's time is {latest}")
            after_the_join = read and self.entry.get((room, read), {"sent": 0})["sent"] > sure  # Otherwise the count begins at the join.
            least = len(self.standing(it, room, read, NEVER, -1 if after_the_join else sure))
            most = sum(entry["number"] > read and entry["seen"] >= earliest and entry["gone"] > it.sent for entry in posts)
            erasing = least <= row["unread"] and any(job.room == room and not job.user and job.began <= it.answered and it.sent <= job.done for job in self.erasures)
            self.check("unread" if erasing else "list", least <= row["unread"] <= most or most > 1000, it.sent, lambda: story() + f"{least} to {most} are unread")
            mark = self.least_mark(it, user, room, sure)
            early = not read and self.entry.get((room, mark), {"sent": 0})["sent"] <= sure
            if mark and early:
                self.check("early-mark", False, it.sent, lambda: story() + f"the mark {mark} was done")
            elif mark or read:
                self.cases["early-mark"] += self.entry.get((room, read), {"sent": 0})["sent"] <= sure
                self.check("mark", read >= mark and self.was_marked(user, room, read, it.sent, it.answered), it.sent, lambda: story() + f"the mark {mark} was done")

    def judge_pages(self, pages):
        it, end, listed = pages[0], pages[-1].answered, {row["room"] for page in pages for row in page.answer["conversations"]}
        for user, room in self.changes:
            if user == it.user and (sure := self.stay(user, room, it.sent, end)[1]) < NEVER:
                moved = len(pages) > 1 and any(it.sent <= entry["seen"] and entry["sent"] <= end for entry in self.log[room])
                posts = [entry for entry in self.standing(it, room, 0, NEVER, sure) if end < entry["doubted"]]
                if not moved and (posts or self.least_mark(it, user, room, sure)):
                    self.check("list-rooms", room in listed, it.sent,
                               lambda: f"{it.connection}: {it}, in {len(pages)} pages, lacks {room!r} with {list(map(brief, posts[:1]))}; {self.story(user, room, end)}")

    def judge_reads(self, it):
        listed, room = {row["user"]: row["number"] for row in it.answer["reads"]}, it.room
        for user in {*listed, *(user for user, name in list(self.marks_of) if name == room)}:
            mark = self.least_mark(it, user, room, self.stay(user, room, it.sent, it.answered)[1])
            story = lambda: f"{it.connection}: {it} has {listed.get(user)} for {user!r} in {room!r}, whose mark {mark} was done; {self.story(user, room, it.answered)}"
            if user in listed:
                self.check("mark", listed[user] >= mark and self.was_marked(user, room, listed[user], it.sent, it.answered), it.sent, story)
                self.check("reads", self.maybe("join", user, room, self.unaware(it.connection.node, it.sent, it.answered), it.answered), it.sent, story)
            elif mark:
                self.check("reads", False, it.sent, story)

    def judge_device(self, connections):
        """A *life* lasts from a sign-in without positions until the next."""
        user, life, held = connections[0].user, None, collections.defaultdict(dict)
        for it in connections:
            if it.brought is None:
                life, held = None, collections.defaultdict(dict)
            for room in it.forged:
                life["since"][room], held[room] = NEVER, {}
            rooms, reads = None, []
            for time, frame in it.frames:
                kind, room = frame["type"], frame.get("room")
                if kind == "signed_in":
                    rooms = set(frame["rooms"]) if rooms is None else rooms
                    life = life or {"began": time, "waits": set(rooms), "since": {}, "at": {}, "had": collections.defaultdict(set), "gap": set()}
                elif kind == "signal":
                    sent = self.signals.get(frame["data"])
                    self.check("signal", sent and (sent.user, sent.room) == (frame["author"], room) and not sent.refused
                               and self.maybe("join", user, room, sent.sent, time) and self.maybe("join", sent.user, room, sent.sent, time), time,
                               lambda: f"{it} got {frame} of {sent}; {self.story(user, room, time)}")
                elif kind == "read":
                    reads += [(time, frame)] * (frame["user"] == user)
                    asked = min((mark.sent for mark in self.marks_of[frame["user"], room] if mark.number == frame["number"]), default=NEVER)
                    self.check("signal", asked <= time and (frame["user"] == user or self.maybe("join", user, room, asked, time)), time,
                               lambda: f"{it} got {frame}, asked for at {asked:.2f}; {self.story(user, room, time)}")
                elif life and (kind == "left" or "position" in frame and room):
                    if room in life["waits"]:
                        life["waits"].remove(room)
                        life["since"].setdefault(room, time)
                    self.apply(it, time, frame, life, held[room])
                    if kind == "live" and room in (rooms or ()):
                        lacked = [entry for entry in self.between(room, place(frame["position"])[1], NEVER)[:1] if entry["seen"] < it.opened]
                        self.check("caught-up", not lacked, time, lambda: f"{it}, opened at {it.opened:.3f}, got {frame} without {brief(lacked[0])}")
                    if kind in ("live", "left") and rooms:
                        rooms.discard(room)
            self.judge_told(it, reads)
        if life and it.closed == NEVER:
            for room, posts in held.items():
                for number, text in posts.items():
                    self.judge_copy("replica", str(it), room, number, text)
            for room in [room for name, room in self.changes if name == user and room not in life["waits"]] * it.remembers:
                for entry in self.log[room]:
                    if life["since"].get(room, life["began"]) < entry["sent"] and not self.maybe("leave", user, room, entry["sent"], entry["seen"]):
                        self.check("owed", entry["number"] in life["had"][room], entry["seen"],
                                   lambda: f"the device {it.device} of {user!r} never got {brief(entry)}; {self.story(user, room, entry['seen'] + 20)}")

    def apply(self, it, time, frame, life, held):
        kind, room = frame["type"], frame["room"]
        was_in_a_gap = room in life["gap"]
        life["gap"].add(room) if kind == "gap" else life["gap"].discard(room)
        if kind == "left":
            if was_in_a_gap:  # The end of that membership is unknown.
                until = place(frame["rejoined"])[1] if "rejoined" in frame else NEVER
                life["had"][room].update(entry["number"] for entry in self.between(room, life["at"][room], until + 1) if entry["sent"] <= time)
            held.clear()
            return
        number = place(frame["position"])[1]
        if kind == "gap":
            life["had"][room].update(entry["number"] for entry in self.between(room, life["at"].get(room, 0), number + 1))
            held.clear()
        life["at"][room] = number
        if kind not in ENTRIES:
            return
        life["had"][room].add(number)
        entry = self.entry[room, number]
        post = self.entry.get((room, entry.get("of")), entry)
        if kind in ("post", "edited") and post["erased"] < NEVER:
            self.check("erased", entry["erased"] > it.opened and time <= self.later(it.node, entry["erased"], SIGNAL), time,
                       lambda: f"{it}, opened at {it.opened:.2f}, got {brief(frame)}, whose erasure had its 204 at {entry['erased']:.2f}")
        if kind == "deleted" and not frame["posts"]:
            replaced = any(other.fields.get("text") != entry.get("text") and other.sent <= time for other in post.get("changed", ()))
            # The edit of a post from before the membership. That needs a join between the two.
            hidden = post is not entry and self.maybe("leave", it.user, room, post["sent"], entry["seen"]) and any(
                join.kind == "join" and join.began <= entry["seen"] and post["sent"] <= (join.ended if join.outcome == "done" else join.over)
                for join in self.changes.get((it.user, room), [0])[:-1])
            self.check("blank", entry.get("kind") is None or entry["kind"] in ("post", "edited") and post["doubted"] <= time or post is not entry and replaced or hidden,
                       time, lambda: f"{it} got an empty `deleted` for {brief(entry)} of {brief(post)}; {self.story(it.user, room, time)}")
            if hidden:  # It may have got that post in an earlier membership, whose end it need not have been told.
                held.pop(post["number"], None)
        copy(frame, held)

    def judge_copy(self, rule, who, room, number, text):
        post = self.entry[room, number]
        true = self.final.get(room, {}).get(number)
        self.check(rule, room not in self.final or text == true, self.end, lambda: f"{who} ends with {text and text[:20]!r} for {brief(post)}, and the room with {true and true[:20]!r}")

    def judge_told(self, it, reads):
        since = min((request.answered for request in it.requests if (request.kind, request.outcome) == ("watch_reads", "done")), default=NEVER)
        for (user, room), marks in self.marks_of.items() if since < NEVER else ():
            for mark in marks if user == it.user else ():
                lo, hi = mark.sent - 8, mark.answered + SIGNAL
                if (mark.outcome == "done" and mark.connection is not it and since < mark.sent - CONVERGES and hi < min(it.closed, self.end) and self.is_calm(lo, hi)
                        and not self.maybe("leave", user, room, lo, hi) and all(other is mark or other.sent > hi or other.number < mark.number for other in marks)):
                    self.check("read-told", any(time <= hi and frame["room"] == room and frame["number"] >= mark.number for time, frame in reads), mark.sent,
                               lambda: f"{it} was not told of {mark} in {room!r}")

    def read_final(self):
        self.final, whole = collections.defaultdict(dict), set()
        for it in self.requests.values():
            if it.by_api and it.outcome == "history" and it.sent > self.marks["final"]:
                self.final[it.room].update({post["number"]: post["text"] for post in it.answer["posts"]})
                whole |= {it.room} if not it.answer["more"] else set()
        self.final = {room: self.final[room] for room in whole}
        self.signals = {it.fields["data"]: it for it in self.requests.values() if it.kind == "signal"}

    def judge_export(self):
        archive, reached, first = collections.defaultdict(dict), collections.defaultdict(int), {}
        for time, frame in self.exported:
            room, number = frame["room"], place(frame["position"])[1]
            for entry in self.between(room, reached[room], number + (frame["type"] == "gap")):
                post = self.entry.get((room, entry.get("of")), entry)
                self.check("export", min(entry["doubted"], post["doubted"]) <= time or entry.get("kind") is None or post is not entry and len(post.get("changed", ())) > 1,
                           time, lambda: f"the export has passed over {brief(entry)}")
            self.cases["export"] += 1
            reached[room] = max(reached[room], number)
            first[room, number] = time
            copy(frame, archive[room])
        for room, posts in self.final.items():
            self.check("export", reached[room] >= max(posts, default=0), self.end, lambda: f"the export of {room!r} has stopped at {reached[room]}")
            for number in {*posts, *archive[room]}:
                self.judge_copy("archive", "the archive", room, number, archive[room].get(number))
        told = set()
        for time, kind, _, fields in self.events:
            if kind == "hook":
                self.check("export", fields["genuine"], time, lambda: "a request's signature is wrong")
                for row in fields.get("missed", ()):
                    for post, user in ((post, user) for post in row["posts"] for user in row["users"]):
                        told.add((row["room"], post["number"], user))
                        entry = self.entry.get((row["room"], post["number"]), {"sent": 0, "seen": time})
                        self.check("missed", user != post["author"] and self.maybe("join", user, row["room"], entry["sent"], entry["seen"]), time,
                                   lambda: f"{user!r} is said to have missed {brief(entry)}; {self.story(user, row['room'], time)}")
        for user, room in self.changes:
            for entry in self.log[room] if user not in self.of_user else ():
                exported = first.get((room, entry["number"]), self.end) + 2
                if entry.get("kind") == "post" and entry["doubted"] == NEVER and not self.maybe("leave", user, room, entry["sent"], exported):
                    self.check("missed", (room, entry["number"], user) in told, entry["seen"], lambda: f"nobody was told that {user!r} has missed {brief(entry)}")

    def undone_removal(self, addition):
        """A removal that surely stood when this addition came. An erasure is one only for a member."""
        changes = self.changes.get((addition.user, addition.room), [0])[:-1]
        for it in changes:
            if it.kind == "leave" and it.by_api and it.outcome == "done" and it.answered < addition.began:
                others = [other for other in changes if other is not it and other is not addition and other.began <= addition.answered]
                if any(other.kind == "join" and (not other.by_api or other.fields["tag"]) and it.began <= other.ended for other in others):
                    continue
                if "job" not in it.fields or self.changes[addition.user, addition.room][-1] < it.sent and not any(
                        other.kind == "leave" and other.began <= it.answered and it.sent <= other.over for other in others):
                    return it

    def judge_backend(self):
        ends = [(it.user, it.sent, it.answered, it) for it in self.requests.values() if (it.kind, it.outcome) == ("disconnect", "done")]
        for user, sent, done, why in ends + [(job.user, job.first, job.done, job) for job in self.erasures if job.what == "user" and job.done < NEVER]:
            for it in self.of_user[user]:
                if it.signed_in_at < sent < it.closed:
                    late = [frame for _, frame in it.frames if frame["type"] in ENTRIES and self.entry[frame["room"], frame["number"]]["sent"] > done]
                    self.check("disconnect", min(it.closed, self.end) <= self.later(it.node, done, SIGNAL) and not late, done,
                               lambda: f"{it} was closed at {it.closed:.2f}, and got {len(late)} later posts, after {why}")
        for it in self.requests.values():
            removal = self.undone_removal(it) if it.by_api and it.kind == "join" and not it.fields["tag"] else None
            if removal:
                self.check("let-in", it.outcome != "done", it.sent, lambda: f"{it} of {it.user!r} in {it.room!r} has undone {removal}")
            elif it.fields.get("held") and it.kind == "edit":
                edits = self.entry[it.room, it.fields["number"]]["edits"] if it.outcome == "accepted" and not it.answer["repeat"] else ()
                undone = [edit for edit in edits if edit["sent"] > it.sent and edit["number"] < it.answer["number"]]
                self.check("held", not undone, it.sent, lambda: f"{it} in {it.room!r} has undone {brief(undone[-1])}")
            elif it.fields.get("held") and it.kind in ("join", "leave") and not it.fields["tag"] and not it.refused:
                changes = [other for other in self.changes[it.user, it.room][:-1] if other is not it and other.sent <= it.answered]
                undone = [other for other in changes if other.kind != it.kind and other.outcome == "done" and it.sent < other.sent and other.answered < it.began
                          and all(same.over <= other.answered for same in changes if same.kind == it.kind)]
                self.check("held", not (undone and it.outcome == "done"), it.sent, lambda: f"{it} of {it.user!r} in {it.room!r} has undone {undone[-1]}")
            if it.outcome == "retention":
                jobs = [job for job in self.jobs if job.room == it.room and (job.kind == "retain" or job.what == "room")]
                over = max((job.first for job in jobs if job.done < it.sent), default=-1)
                allowed = [job.fields.get("seconds") for job in jobs if job.began <= it.answered and job.done >= over] + [None] * (over < 0)
                self.check("retention", it.answer.get("seconds") in allowed, it.sent, lambda: f"{it} for {it.room!r} tells {it.answer.get('seconds')}, and not one of {allowed}")

    def judge_presence(self):
        def check(who, user, count, lo, hi):
            least = sum(it.signed_in_at < lo and hi < it.closed for it in self.of_user[user])
            most = sum(it.opened <= hi and lo <= it.closed for it in self.of_user[user])
            self.check("online", least <= count <= most, hi, lambda: f"{who} has {count} for {user!r}, who had {least} to {most} from {lo:.2f} to {hi:.2f}")

        calm = [time for time in range(0, int(self.end), 2) if self.is_calm(time - CONVERGES - 8, time)]
        for it in self.connections.values():
            told = [(time, frame) for time, frame in it.frames if frame["type"] == "presence"]
            for time in [time for time in calm if it.opened < time < it.closed] if told else ():
                for user, count in {frame["user"]: frame["sessions"] for since, frame in told if since < time}.items():
                    check(it, user, count, time - CONVERGES, time)
        for it in self.requests.values():
            if it.outcome == "connections" and self.is_calm(it.sent - CONVERGES - 8, it.answered):
                check(it, it.user, it.answer["connections"], it.sent - CONVERGES, it.answered)


def copy(frame, posts):
    """Applies a notice as the manual says: by room and number."""
    if frame["type"] == "post":
        posts[frame["number"]] = frame["text"]
    elif frame["type"] == "edited" and frame["post"] in posts:
        posts[frame["post"]] = frame["text"]
    elif frame["type"] in ("deleted", "erased"):
        for number in frame["posts"] if frame["type"] == "deleted" else [number for number in posts if number < frame["number"]]:
            posts.pop(number, None)


def brief(fields):
    short = lambda value: round(value, 3) if isinstance(value, float) else value[:40] if isinstance(value, str) else brief(value) if isinstance(value, dict) else value
    return {name: short(value) for name, value in fields.items() if name not in ("edits", "changed", "data", "position") and value not in (None, NEVER)}
