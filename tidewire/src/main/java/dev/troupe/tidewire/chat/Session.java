package dev.troupe.tidewire.chat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Timer;
import dev.troupe.process.WorkClass;
import dev.troupe.process.supervision.Backoff;
import dev.troupe.tidewire.chat.FromUser.Forwarded;
import dev.troupe.tidewire.chat.Notice.Answer;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.Notice.Refused;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import dev.troupe.topics.Reader;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Sink;
import dev.troupe.topics.Update;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** One connection of one user: reads its rooms, and carries out its client's requests. */
@SuppressWarnings("NullAway.Init") // The reader needs the pid, which comes with onStart.
final class Session implements Behavior<SessionMessage>, Context.Callback<Event<Post>>, Sink<Post> {
  /**
   * The client hears nothing of a crash of its forwarder that is over in this time, since nothing
   * is lost. With the 3 s that it takes to notice a room's loss, it stays within P2's 5 s.
   */
  private static final Duration GRACE = Duration.ofMillis(1500);

  private static final Backoff RETRIES =
      Backoff.between(Duration.ofMillis(4), Duration.ofMillis(300));

  /** Messages that never leave the node. */
  sealed interface Local extends SessionMessage {
    record FindForwarder() implements Local {}

    record GraceOver(Reason reason) implements Local {}

    record Receipted(long tag, Receipt receipt) implements Local {}

    record Dismiss() implements Local {}
  }

  private enum Stage {
    NEW,
    SIGNED_IN,
    /** It has lost its forwarder, and the client has not been told. */
    AWAITING_FORWARDER,
    INTERRUPTED
  }

  private final Chat chat;
  private final WatchedClient client;
  private Reader<Post> reader;
  private LeftRooms left;
  private Stage stage = Stage.NEW;
  private @Nullable Pid<ForwarderMessage> forwarder;
  private int lostForwarders;
  private @Nullable Submitter submitter;
  private @Nullable Timer grace;
  private @Nullable Watches watches;
  private @Nullable Signals signals;
  private @Nullable SignIn signIn;
  private @Nullable Omitted omitted;
  private @Nullable Remainders remainders;
  private @Nullable Scrollback scrollback;

  /** The forwarder's last list. */
  private @Nullable Map<String, Position> listed;

  /** The receipts that it awaits, as long as it has no submitter to count them. */
  private byte receiptsByMail;

  /** By room. It is nearly always empty, and then takes no memory. */
  private Map<String, Change> changes = Map.of();

  Session(Chat chat, Client client) {
    this.chat = chat;
    this.client = new WatchedClient(client, chat);
  }

  @Override
  public void onStart(Context<SessionMessage> self) {
    reader = chat.rooms().reader(self.pid(), Forwarder.FORWARD);
    left = LeftRooms.of(client.left());
    chat.blockages().add(self.pid(), client.edges());
    signIn = new SignIn(self, chat, client);
    client.onStart(self.pid());
    findForwarder(self);
  }

  @Override
  public void onMessage(Context<SessionMessage> self, SessionMessage message) throws Exception {
    switch (message) {
      // The user may have left that room meanwhile. Only a feed's news is told again afterwards.
      case Forwarded(Update.Page<Post> _), Forwarded(Update.Delayed<Post> _)
          when stage != Stage.SIGNED_IN ->
          self.postpone();
      case Forwarded(var update) -> onUpdate(update);
      case Request.Say say -> say(self, say);
      case Local.Receipted mail -> onReceipt(mail);
      case Submitter.Look _ -> submitter(self).look();
      case FromUser.Interrupted(var reason) -> interrupt(reason);
      case FromUser.Rooms(var joinedAt) -> onRooms(self, joinedAt);
      case FromUser.Changed change ->
          onRooms(self, RoomList.apply(Objects.requireNonNull(listed), change));
      case FromUser.IsOpen question -> Change.tell(question, changes.get(question.room()), client);
      case FromUser.Saved(var answer, var reply) -> reply.send(answer);
      case FromUser.Mark(var reply) -> reply.send(!client.wasSlowLately(chat.nanoTime()));
      case Request.Join(long tag, var room) -> change(self, tag, room, true);
      case Request.Leave(long tag, var room) -> {
        flushPosts();
        change(self, tag, room, false);
      }
      case Change.Expired(var room) -> Objects.requireNonNull(changes.get(room)).expire();
      case Change.Retry(var room) -> Objects.requireNonNull(changes.get(room)).propose();
      case Request.History request -> scrollBack(self, request);
      case Request.ListMembers(long tag, var room) -> listMembers(self, tag, room);
      case Request.Watch(var other) -> watches().add(self, other, client);
      case Request.Unwatch(var other) -> watches().remove(other);
      case Watches.Changed changed -> watches().report(changed, client);
      case Request.Signal signal -> {
        if (admitsMember(self, signal.tag(), signal.room())) {
          signals(self).send(signal);
        }
      }
      case Request.Listen(long tag, var room) -> {
        if (admitsMember(self, tag, room)) {
          signals(self).listen(tag, room);
        }
      }
      case Request.Unlisten(var room) -> unlisten(room);
      case Signals.Heard heard -> signals(self).onHeard(heard);
      case Local.FindForwarder _ -> findForwarder(self);
      case Local.GraceOver(var reason) -> onGraceOver(reason);
      case SignIn.Look look -> {
        if (signIn != null) {
          signIn.look(self, look);
        }
      }
      case Omitted.Check _ -> Objects.requireNonNull(omitted).check(self);
      case Remainders.Next _ when stage != Stage.SIGNED_IN -> self.postpone();
      case Remainders.Next _ -> readRemainders(self);
      case Local.Dismiss _ -> client.onDismissed();
      case Request.Close _ -> {
        flushPosts();
        client.onClose();
        self.stop();
      }
    }
  }

  private void onUpdate(Update<Post> update) throws Exception {
    if (isSignedIn()) { // No room may turn live before that.
      reader.onUpdate(update, update instanceof Update.Page ? this::replay : this);
    }
    if (!changes.isEmpty() && changes.get(update.topic()) instanceof Change change) {
      change.review();
    }
  }

  @Override
  public Reader<Post> reader() {
    return reader;
  }

  /** No room is live unless the session is signed in, and a post changes no {@link Change}. */
  @Override
  public void onPublished(Event.Published<Post> post) throws Exception {
    accept(post);
  }

  @Override
  public List<?> readAhead() {
    return client.readAhead();
  }

  private void replay(Event<Post> event) throws Exception {
    client.awaitCapacity();
    accept(event);
  }

  @Override
  public void accept(Event<Post> event) throws Exception {
    client.onEvent(event);
    if (client.wasEverSlow() && submitter != null && event instanceof Event.Published<Post> read) {
      submitter.onRead(read.message());
    }
  }

  /** The forwarder has ended. */
  @Override
  public void onDown(Context<SessionMessage> self, Down down) throws Exception {
    setForwarder(null);
    if (isSignedIn()) {
      beginGrace(self, down.reason());
    }
    findForwarderAgain(self);
  }

  /** The news of a crash may wait for seconds behind a post whose room is being looked for. */
  @Override
  public void onStop(Context<SessionMessage> self, Reason reason) throws Exception {
    chat.blockages().remove(self.pid());
    if (!reason.isOrderly()) {
      interrupt(reason);
    }
  }

  /** A grace that is running begins anew only if the session had caught up in it. */
  private void beginGrace(Context<SessionMessage> self, Reason reason) {
    boolean hadCaughtUp = reader.awaitForwarder() && stage == Stage.SIGNED_IN;
    stage = Stage.AWAITING_FORWARDER;
    if (grace == null || (hadCaughtUp && grace.cancel())) {
      grace = self.sendAfter(GRACE, new Local.GraceOver(reason));
    }
  }

  private void onGraceOver(Reason reason) throws Exception {
    grace = null;
    if (stage == Stage.AWAITING_FORWARDER) {
      interrupt(reason);
    } else {
      reader.suspendBehind(reason, this);
    }
  }

  /** The client is told once, and not for each room. */
  private void interrupt(Reason reason) throws Exception {
    if (isSignedIn()) {
      stage = Stage.INTERRUPTED;
      reader.suspendAll(reason, _ -> {});
      client.onNotice(new Notice.Interrupted(reason));
    }
  }

  private void findForwarder(Context<SessionMessage> self) {
    long since = signIn != null ? signIn.began() : chat.nanoTime();
    var open = new ForwarderMessage.Open(self.pid(), Set.copyOf(reader.topics()), since);
    urgency()
        .run(
            () -> {
              Pid<ForwarderMessage> found = chat.forwarders().start(client.user());
              self.monitor(found);
              found.send(open);
              setForwarder(found);
            });
  }

  private void findForwarderAgain(Context<SessionMessage> self) {
    if (lostForwarders++ == 0) {
      findForwarder(self);
    } else {
      self.sendAfter(
          RETRIES.delay(lostForwarders, ThreadLocalRandom.current()), new Local.FindForwarder());
    }
  }

  /** A crowd's sign-ins give way to posts. But a client that is signed in is waiting. */
  private WorkClass urgency() {
    return isSignedIn() ? WorkClass.LIVE : WorkClass.current();
  }

  private void setForwarder(@Nullable Pid<ForwarderMessage> present) {
    forwarder = present;
    changes.values().forEach(change -> change.onForwarder(present));
  }

  private void onRooms(Context<SessionMessage> self, Map<String, Position> joinedAt)
      throws Exception {
    Optional<Map<String, Position>> brought = client.positions();
    Map<String, Position> known = brought.orElse(Map.of());
    if (chat.pastMemberships().areKept()) {
      findRemainders(self, joinedAt, known);
    }
    listed = joinedAt;
    follow(joinedAt, known, stage == Stage.NEW && brought.isEmpty());
    if (stage == Stage.NEW) {
      onFirstRooms(self, joinedAt.keySet(), known.keySet());
    } else if (omitted != null) {
      omitted.forget(joinedAt.keySet());
    }
    if (!isSignedIn()) {
      client.onNotice(new Notice.SignedIn(List.copyOf(joinedAt.keySet())));
    }
    stage = Stage.SIGNED_IN;
    lostForwarders = 0;
    self.become(this); // Takes up the pages that have come meanwhile.
    reviewChanges();
  }

  private void reviewChanges() throws Exception {
    for (Change change : List.copyOf(changes.values())) {
      change.review();
    }
  }

  private void follow(Map<String, Position> joinedAt, Map<String, Position> known, boolean fromNow)
      throws Exception {
    left.noteAllBut(joinedAt, reader);
    reader.follow(
        remainders == null ? joinedAt : remainders.withhold(joinedAt),
        (room, unread) ->
            fromNow ? From.now() : From.after(known.getOrDefault(room, left.laterOf(room, unread))),
        room -> {
          if (!joinedAt.containsKey(room)) {
            unlisten(room);
          }
          if (!hasRemainder(room)) {
            client.onNotice(new Notice.Left(room));
          }
        });
  }

  /** Notes the memberships that have ended before the client had caught up with them. */
  private void findRemainders(
      Context<SessionMessage> self, Map<String, Position> joinedAt, Map<String, Position> known) {
    for (String room : listed == null ? joinedAt.keySet() : reader.topics()) {
      Position reached = listed == null ? known.get(room) : reader.reached(room).orElse(null);
      Position limit = joinedAt.get(room);
      if (reached != null
          && (limit == null
              ? !reader.isLive(room)
              : limit.epoch() == reached.epoch() && limit.offset() > reached.offset())) {
        remainders(self).add(room, reached);
      }
    }
  }

  private void readRemainders(Context<SessionMessage> self) throws Exception {
    Map<String, Position> joinedAt = Objects.requireNonNull(listed);
    Map<String, Position> finished = remainders(self).takeFinished(joinedAt);
    for (var room : finished.entrySet()) {
      if (!joinedAt.containsKey(room.getKey())) {
        tellLeft(room.getKey(), room.getValue());
      }
    }
    if (finished.keySet().stream().anyMatch(joinedAt::containsKey)) {
      follow(joinedAt, finished, false);
      Objects.requireNonNull(forwarder).send(new ForwarderMessage.RepeatHeads());
    }
    reviewChanges();
    remainders(self).readOn();
  }

  private void onLeftWhileAway(Context<SessionMessage> self, String room) throws Exception {
    Position reached = client.positions().orElse(Map.of()).get(room);
    if (reached != null
        && chat.pastMemberships().areKept()
        && !Objects.requireNonNull(omitted).wasLeftAgain(room)) {
      remainders(self).add(room, reached);
    } else {
      tellLeft(room, reached);
    }
  }

  private void tellLeft(String room, @Nullable Position reached) throws Exception {
    left.note(room, reached);
    unlisten(room);
    client.onNotice(new Notice.Left(room));
  }

  private boolean hasRemainder(String room) {
    return remainders != null && remainders.has(room);
  }

  private Remainders remainders(Context<SessionMessage> self) {
    if (remainders == null) {
      remainders = new Remainders(self, chat, client);
    }
    return remainders;
  }

  private void onFirstRooms(Context<SessionMessage> self, Set<String> rooms, Set<String> brought) {
    Objects.requireNonNull(signIn).end();
    signIn = null;
    chat.attendance().add(client.user(), self.pid());
    chat.signIns().onSignedIn();
    if (!rooms.containsAll(brought)) {
      omitted = new Omitted(chat, client, new HashSet<>(brought), it -> onLeftWhileAway(self, it));
      omitted.forget(rooms);
      omitted.check(self);
    }
  }

  /** As far as the client knows. */
  private boolean isSignedIn() {
    return stage == Stage.SIGNED_IN || stage == Stage.AWAITING_FORWARDER;
  }

  private void say(Context<SessionMessage> self, Request.Say say) throws Exception {
    long tag = say.tag();
    if (!isSignedIn() || !Chat.isName(say.room()) || !reader.isLive(say.room())) {
      if (admitsMember(self, tag, say.room())) {
        refuse(tag, Refusal.UNAVAILABLE);
      }
    } else if (isTooLate(say)) {
      refuse(tag, Refusal.OVERLOADED);
    } else if (submitter != null || Submitter.isNeeded(client, receiptsByMail)) {
      submitter(self).submit(say);
    } else {
      receiptsByMail++;
      Submitter.submitByMail(self, chat, say.by(client.user()), say);
    }
  }

  private void onReceipt(Local.Receipted mail) throws Exception {
    if (submitter != null) {
      submitter.onReceipt(mail);
    } else {
      receiptsByMail--;
      client.onNotice(Room.answer(mail.tag(), mail.receipt()));
    }
  }

  private boolean isTooLate(Request.Say say) {
    long now = chat.nanoTime();
    return now - client.notHeldUpSince(say.madeAt()) >= Submitter.LONGEST_WAIT
        || Submitter.mayOutwaitItsKey(say, now);
  }

  private Submitter submitter(Context<SessionMessage> self) {
    if (submitter == null) {
      submitter = new Submitter(self, chat, client, reader, receiptsByMail);
    }
    return submitter;
  }

  private void scrollBack(Context<SessionMessage> self, Request.History request) throws Exception {
    if (!admitsMember(self, request.tag(), request.room())) {
      return;
    }
    if (scrollback == null) {
      scrollback =
          new Scrollback(
              self, chat, client, room -> isSignedIn() && listed != null ? listed.get(room) : null);
    }
    scrollback.add(request);
  }

  private void flushPosts() throws Exception {
    if (submitter != null) {
      submitter.flush();
    }
  }

  private void change(Context<SessionMessage> self, long tag, String room, boolean join)
      throws Exception {
    if (changes.containsKey(room)) {
      self.postpone();
    } else if (admits(tag, room)) {
      var change =
          new Change(
              self,
              chat,
              client.user(),
              tag,
              room,
              reader,
              () -> hasRemainder(room),
              it -> onChanged(self, room, join, it));
      changes = changes.isEmpty() ? new HashMap<>() : changes;
      changes.put(room, change);
      change.onForwarder(forwarder);
      if (join) {
        change.join();
      } else {
        change.leave(Objects.requireNonNull(listed).get(room));
      }
    }
  }

  private void onChanged(Context<SessionMessage> self, String room, boolean join, Answer answer)
      throws Exception {
    if (!join && answer instanceof Notice.Done && omitted != null) {
      omitted.onOwnLeave(room);
    }
    changes.remove(room);
    changes = changes.isEmpty() ? Map.of() : changes;
    client.onNotice(answer);
    self.become(this); // Takes up the next change of that room.
  }

  private void listMembers(Context<SessionMessage> self, long tag, String room) throws Exception {
    if (!admits(tag, room)) {
      return;
    }
    boolean isMember = reader.contains(room);
    Context.Callback<Throwable> unavailable = _ -> refuse(tag, Refusal.UNAVAILABLE);
    self.onComplete(
        Verdicts.inTime(() -> chat.hooks().mayList(client.user(), room, isMember)),
        allowed -> {
          if (allowed) {
            self.onComplete(
                chat.memberLists().list(room),
                found -> client.onNotice(found.toNotice(tag)),
                unavailable);
          } else if (isMember) {
            refuse(tag, Refusal.FORBIDDEN);
          } else {
            refuseAStranger(self, tag, room);
          }
        },
        unavailable);
  }

  /** Whether a request that only members may make can go ahead. If not, it gets its refusal. */
  private boolean admitsMember(Context<SessionMessage> self, long tag, String room)
      throws Exception {
    if (!admits(tag, room)) {
      return false;
    }
    boolean isMember = reader.contains(room);
    if (!isMember) {
      refuseAStranger(self, tag, room);
    }
    return isMember;
  }

  /** A join may be stored that has yet to get here. */
  private void refuseAStranger(Context<SessionMessage> self, long tag, String room) {
    self.onComplete(
        chat.storedRoomsOf(client.user()).at(room).readAgreed(),
        joins ->
            refuse(
                tag,
                joins.byAllHomes() && joins.value().isEmpty()
                    ? Refusal.NOT_IN_ROOM
                    : Refusal.UNAVAILABLE),
        _ -> refuse(tag, Refusal.UNAVAILABLE));
  }

  /** Whether a request may go ahead. If not, it has been refused. */
  private boolean admits(long tag, String room) throws Exception {
    if (isSignedIn() && Chat.isName(room)) {
      return true;
    }
    refuse(tag, isSignedIn() ? Refusal.BAD_NAME : Refusal.UNAVAILABLE);
    return false;
  }

  private void refuse(long tag, Refusal why) throws Exception {
    client.onNotice(new Refused(tag, why));
  }

  private Signals signals(Context<SessionMessage> self) {
    if (signals == null) {
      signals = new Signals(self, chat, client, reader);
    }
    return signals;
  }

  private void unlisten(String room) {
    if (signals != null) {
      signals.unlisten(room);
    }
  }

  private Watches watches() {
    if (watches == null) {
      watches = new Watches(chat);
    }
    return watches;
  }
}
