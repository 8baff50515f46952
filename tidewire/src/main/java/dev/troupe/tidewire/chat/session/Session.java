package dev.troupe.tidewire.chat.session;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Timer;
import dev.troupe.process.WorkClass;
import dev.troupe.process.supervision.Backoff;
import dev.troupe.tidewire.chat.Client;
import dev.troupe.tidewire.chat.Naming;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Notice.Answer;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.Notice.Refused;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.Request;
import dev.troupe.tidewire.chat.SessionMessage;
import dev.troupe.tidewire.chat.forwarder.Forwarder;
import dev.troupe.tidewire.chat.forwarder.ForwarderMessage;
import dev.troupe.tidewire.chat.forwarder.Forwarders;
import dev.troupe.tidewire.chat.forwarder.FromUser;
import dev.troupe.tidewire.chat.forwarder.FromUser.Forwarded;
import dev.troupe.tidewire.chat.presence.Disconnections;
import dev.troupe.tidewire.chat.room.Room;
import dev.troupe.tidewire.chat.room.Standing;
import dev.troupe.tidewire.chat.room.Verdicts;
import dev.troupe.tidewire.stays.Stay;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import dev.troupe.topics.Reader;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Sink;
import dev.troupe.topics.Update;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** One connection of one user: reads its rooms, and carries out its client's requests. */
@SuppressWarnings("NullAway.Init") // The reader needs the pid, which comes with onStart.
public final class Session extends Trust
    implements Behavior<SessionMessage>,
        Context.Callback<Event<Post>>,
        Sink<Post>,
        Following.Listener {
  /**
   * The client hears nothing of a crash of its forwarder that is over in this time, since nothing
   * is lost. A room that is suspended meanwhile does not wait for it.
   */
  private static final Duration GRACE = Duration.ofMillis(1500);

  private static final Backoff RETRIES =
      Backoff.between(Duration.ofMillis(4), Duration.ofMillis(300));

  /** Messages that never leave the node. */
  public sealed interface Local extends SessionMessage.Internal {
    record FindForwarder() implements Local {}

    record GraceOver(Reason reason) implements Local {}

    record Receipted(long tag, Receipt receipt) implements Local {}

    record Dismiss() implements Local {}

    record Stranded() implements Local {}
  }

  private enum Stage {
    NEW,
    SIGNED_IN,
    /** It has lost its forwarder, and the client has not been told. */
    AWAITING_FORWARDER,
    INTERRUPTED
  }

  private final WatchedClient client;
  private Reader<Post> reader;
  private Following following;
  private Stage stage = Stage.NEW;
  private @Nullable Pid<ForwarderMessage> forwarder;
  private int lostForwarders;
  private @Nullable Submitter submitter;
  private @Nullable Timer grace;
  private @Nullable Timer interruption;
  private @Nullable Watches watches;
  private @Nullable Signals signals;
  private @Nullable SignIn signIn;
  private @Nullable Scrollback scrollback;
  private @Nullable Editing editing;
  private @Nullable Reading reading;
  private @Nullable Strangers strangers;
  private @Nullable Changes changes;

  /** The receipts that it awaits, as long as it has no submitter to count them. */
  private byte receiptsByMail;

  public Session(ChatParts chat, Client client) {
    super(chat);
    this.client = new WatchedClient(client, chat);
  }

  @Override
  String user() {
    return client.user();
  }

  @Override
  Stays copy() {
    return following.copy();
  }

  @Override
  public void onStart(Context<SessionMessage> self) {
    reader = chat.rooms().reader(self.pid(), Forwarder.FORWARD);
    reader.ignoreLapses(); // The guard tells its client.
    following = new Following(self, chat, client, reader, this);
    chat.guard().add(self.pid(), client);
    client.enterPhase();
    signIn = new SignIn(self, chat, client);
    client.onStart(self.pid());
    findForwarder(self);
  }

  @Override
  public void onMessage(Context<SessionMessage> self, SessionMessage message) throws Exception {
    switch (message) {
      case Forwarded(Update.Delayed<Post> delayed) when isSignedIn() -> onUpdate(delayed);
      // The user may have left that room meanwhile. Only a feed's news is told again afterwards.
      case Forwarded(Update.Page<Post> _), Forwarded(Update.Delayed<Post> _)
          when stage != Stage.SIGNED_IN ->
          self.postpone();
      case Forwarded(var update) -> onUpdate(update);
      case Request.Say say -> say(self, say);
      case Local.Receipted mail -> onReceipt(mail);
      case Submitter.Look _ -> submitter(self).look();
      case FromUser.Interrupted(var reason) -> interruptForNow(self, reason);
      case FromUser.Copied _ -> onCopied(self);
      case FromUser.Mark(var reply) -> reply.send(!client.wasSlowLately(chat.nanoTime()));
      case Request.Join(long tag, var room) -> change(self, tag, room, true);
      case Request.Leave(long tag, var room) -> {
        flushPosts();
        change(self, tag, room, false);
      }
      case Change.Expired(var room) -> changes(self).of(room).expire();
      case Change.Retry(var room) -> changes(self).of(room).sendAgain();
      case Request.OfAPost request -> edit(self, request);
      case Request.History request -> scrollBack(self, request);
      case Request.ListMembers request -> listMembers(self, request);
      case Request.OfReading request -> onReading(self, request);
      case Receipts.Told told -> {
        if (reading != null) {
          reading.onTold(told);
        }
      }
      case MarkReviews.Dropped _ -> Objects.requireNonNull(reading).doubt();
      case MarkReviews.Due _ -> Objects.requireNonNull(reading).review(signals, copy());
      case Request.Watch(var other) -> watches().add(self, other, client);
      case Request.Unwatch(var other) -> watches().remove(other);
      case Watches.News news -> watches().report(news, client);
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
      case Signals.Heard heard -> signals(self).onHeard(heard, reading);
      case Local.FindForwarder _ -> findForwarder(self);
      case Local.GraceOver(var reason) -> onGraceOver(self, reason);
      case SignIn.Look look -> {
        if (signIn != null) {
          signIn.look(self, look);
        }
      }
      case LateRooms.Due due -> Objects.requireNonNull(following.lateRooms()).onDue(due);
      case Strangers.Expired _ -> Objects.requireNonNull(strangers).expire();
      case Remainders.Next _ when stage != Stage.SIGNED_IN -> self.postpone();
      case Remainders.Next _ -> {
        following.onNext();
        reviewChanges();
      }
      case Guard.Lapsed(int phase) -> {
        if (client.onLapse(phase)) {
          following.signInAgain();
        }
      }
      case Guard.CaughtUp(int phase) -> {
        chat.signIns().onSignedIn();
        if (client.onCaughtUp(phase)) {
          following.repeatLive();
          reviewChanges();
        }
      }
      case Local.Stranded _ -> client.onStranded();
      case Local.Dismiss _ -> client.onDismissed();
      case Request.Close _ -> {
        if (signals != null && signals.openChecks() instanceof CompletableFuture<?> checks) {
          self.onComplete(checks, _ -> close(self));
        } else {
          close(self);
        }
      }
      case SessionMessage.Internal other ->
          throw new IllegalArgumentException("No session accepts " + other.getClass());
    }
  }

  private void close(Context<SessionMessage> self) throws Exception {
    if (signals != null) {
      signals.sendThoseChecked();
    }
    flushPosts();
    client.onClose();
    self.stop();
  }

  private void onUpdate(Update<Post> update) throws Exception {
    if (isSignedIn()) { // No room may turn live before that.
      if (following.lateRooms() instanceof LateRooms late) {
        late.onUpdate(update);
      }
      if (update instanceof Update.Page) {
        replayPage(update);
      } else {
        boolean isPaced = update instanceof Update.Head && following.isInBulk();
        reader.onUpdate(update, isPaced ? this::replay : this);
      }
    }
    if (changes != null && changes.has(update.topic())) {
      changes.of(update.topic()).review();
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

  private void replayPage(Update<Post> page) throws Exception {
    client.onPageBegins();
    try {
      reader.onUpdate(page, this::replay);
    } finally {
      client.onPageEnds();
    }
  }

  private void replay(Event<Post> event) throws Exception {
    client.awaitCapacity();
    accept(event);
  }

  @Override
  public void accept(Event<Post> event) throws Exception {
    if (event instanceof Event.Published<Post> post && !trusts(post.topic(), post)) {
      following.withhold(post, hasLapsedLately() || chat.isBehind());
      return;
    }
    if (!(event instanceof Event.Published)
        && following.lateRooms() instanceof LateRooms late
        && !late.onEvent(event)) {
      return;
    }
    boolean isRevised = event instanceof Event.Published<Post> post && post.revision() != null;
    client.onEvent(isRevised ? Editing.asShown(event, copy()) : event);
    if (client.wasEverSlow() && submitter != null && event instanceof Event.Published<Post> read) {
      submitter.onRead(read.message());
    }
  }

  /** The next forwarder reads the record and repeats the heads unasked. */
  @Override
  public void tellForwarder(ForwarderMessage message) {
    if (forwarder != null) {
      forwarder.send(message);
    }
  }

  /** The forwarder has ended. */
  @Override
  public void onDown(Context<SessionMessage> self, Down down) throws Exception {
    forwarder = null;
    // The queues, or the silence that a lost suspension was about, take the time of a grace.
    if (chat.isBehind() || chat.disconnections().hasANodeFallenSilent()) {
      interruptForNow(self, down.reason());
    } else if (isSignedIn()) {
      beginGrace(self, down.reason());
    }
    findForwarderAgain(self);
  }

  /** The news of a crash may wait for seconds behind a post whose room is being looked for. */
  @Override
  public void onStop(Context<SessionMessage> self, Reason reason) throws Exception {
    chat.guard().remove(self.pid());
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

  private void onGraceOver(Context<SessionMessage> self, Reason reason) throws Exception {
    grace = null;
    if (stage == Stage.AWAITING_FORWARDER) {
      interruptForNow(self, reason);
    } else {
      reader.suspendBehind(reason, this);
      if (following.lateRooms() instanceof LateRooms late) {
        late.suspendAll(reason);
      }
    }
  }

  private void interruptForNow(Context<SessionMessage> self, Reason reason) throws Exception {
    if (isSignedIn()) {
      interruption = self.sendAfter(Disconnections.LONGEST_INTERRUPTION, new Local.Stranded());
    }
    interrupt(reason);
  }

  /** The client is told once, and not for each room. */
  private void interrupt(Reason reason) throws Exception {
    if (isSignedIn()) {
      stage = Stage.INTERRUPTED;
      reader.suspendAll(reason, _ -> {});
      if (following.lateRooms() instanceof LateRooms late) {
        late.forgetAll();
      }
      client.onNotice(new Notice.Interrupted(reason));
    }
  }

  private void findForwarder(Context<SessionMessage> self) {
    urgency()
        .run(
            () -> {
              Pid<ForwarderMessage> found = chat.forwarders().start(client.user());
              long since = signIn != null ? signIn.began() : chat.nanoTime();
              Set<String> reading = Set.copyOf(copy().open().keySet());
              var open = new ForwarderMessage.Open(self.pid(), reading, since);
              self.monitor(found);
              found.send(open);
              forwarder = found;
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

  private void onCopied(Context<SessionMessage> self) throws Exception {
    if (!(chat.forwarders().copyOf(user()) instanceof Forwarders.Copy(var latest, long readAt))) {
      return; // Its forwarder has ended since, and the next will send another.
    }
    following.adopt(latest, signIn != null ? signIn.began() : chat.nanoTime());
    setReadAt(readAt);
    if (signIn != null) {
      signIn.end();
      chat.signIns().onSignedIn(chat.nanoTime() - signIn.began());
      signIn = null;
      chat.attendance().add(client.user(), self.pid());
    }
    if (!isSignedIn()) {
      client.onNotice(following.signedIn());
    }
    stage = Stage.SIGNED_IN;
    lostForwarders = 0;
    if (interruption != null) {
      interruption.cancel();
      interruption = null;
    }
    self.become(this); // Takes up the pages that have come meanwhile.
    following.proceed();
    reviewChanges();
    if (strangers != null) {
      strangers.onCopy(latest, readAt);
    }
  }

  private void reviewChanges() throws Exception {
    if (changes != null) {
      changes.reviewAll();
    }
  }

  @Override
  public boolean isSignedIn() {
    return stage == Stage.SIGNED_IN || stage == Stage.AWAITING_FORWARDER;
  }

  private void say(Context<SessionMessage> self, Request.Say say) throws Exception {
    long tag = say.tag();
    Standing standing = standing();
    if (!isSignedIn() || !Naming.isName(say.room()) || !takesPosts(say.room())) {
      if (admitsMember(self, tag, say.room())) {
        refuse(tag, Refusal.UNAVAILABLE);
      }
    } else if (isTooLate(say)) {
      refuse(tag, Refusal.OVERLOADED);
    } else if (submitter != null || Submitter.isNeeded(client, receiptsByMail)) {
      submitter(self).submit(say, standing);
    } else {
      receiptsByMail++;
      Submitter.submitByMail(self, chat, say.by(client.user()), say, standing);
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
    long waited = now - client.notHeldUpSince(say.madeAt());
    // In overload it would wait as long again at each further step, and use up P2's 5 s.
    return waited >= Submitter.LONGEST_WAIT
        || (waited >= Submitter.LONGEST_WAIT / 2 && chat.isOverloaded())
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
      scrollback = new Scrollback(self, chat, client, this::readableAfter);
    }
    scrollback.add(request);
  }

  private void edit(Context<SessionMessage> self, Request.OfAPost request) throws Exception {
    if (admitsMember(self, request.tag(), request.room())) {
      editing =
          editing != null
              ? editing
              : new Editing(self, chat, client, this::readableAfter, this::standing);
      editing.add(request);
    }
  }

  private @Nullable Position readableAfter(String room) {
    return isSignedIn() && copy().open().get(room) instanceof Stay stay && trusts(room)
        ? stay.history()
        : null;
  }

  private void onReading(Context<SessionMessage> self, Request.OfReading request) throws Exception {
    if (reading == null) {
      reading = new Reading(self, chat, client, reader, this::trustsOrAsks, this::isSignedIn);
    }
    switch (request) {
      case Request.WatchReads(long tag) -> reading.watch(tag);
      case Request.ListConversations list when isSignedIn() -> reading.listConversations(list);
      case Request.ListConversations list -> refuse(list.tag(), Refusal.UNAVAILABLE);
      case Request.Read read -> {
        if (admitsMember(self, read.tag(), read.room())) {
          reading.mark(read);
        }
      }
      case Request.ListReads(long tag, var room) -> {
        if (admitsMember(self, tag, room)) {
          reading.listReads(tag, room);
        }
      }
    }
  }

  private void flushPosts() throws Exception {
    if (submitter != null) {
      submitter.flush();
    }
  }

  private void change(Context<SessionMessage> self, long tag, String room, boolean join)
      throws Exception {
    if (changes(self).has(room)) {
      self.postpone();
    } else if (join && !Naming.fitsAPath(room)) {
      refuse(tag, Refusal.BAD_NAME);
    } else if (admits(tag, room)) {
      changes(self).begin(tag, room, join);
    }
  }

  private Changes changes(Context<SessionMessage> self) {
    if (changes == null) {
      Context.Callback<Answer> onAnswer =
          answer -> {
            client.onNotice(answer);
            self.become(this); // Takes up the next change of that room.
          };
      changes = new Changes(self, chat, client, reader, following, onAnswer);
    }
    return changes;
  }

  private void listMembers(Context<SessionMessage> self, Request.ListMembers request)
      throws Exception {
    long tag = request.tag();
    String room = request.room();
    if (!admits(tag, room)) {
      return;
    }
    boolean isMember = isMember(room);
    Context.Callback<Throwable> unavailable = _ -> refuse(tag, Refusal.UNAVAILABLE);
    self.onComplete(
        Verdicts.inTime(() -> chat.hooks().mayList(client.user(), room, isMember)),
        allowed -> {
          if (allowed) {
            self.onComplete(
                chat.memberLists()
                    .page(client.user(), room, request.after(), request.limit())
                    .thenApply(found -> chat.waitingPages().add(found.toNotice(tag))),
                number -> {
                  Notice.Answer page = chat.waitingPages().take(number, tag);
                  if (isMember && !isMember(room)) { // It was allowed as a member.
                    refuse(tag, Refusal.UNAVAILABLE);
                  } else {
                    client.onNotice(page);
                  }
                },
                failure ->
                    refuse(
                        tag,
                        Reading.isOverload(failure) ? Refusal.OVERLOADED : Refusal.UNAVAILABLE));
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
    boolean isMember = isMember(room);
    if (!isMember) {
      refuseAStranger(self, tag, room);
    }
    return isMember;
  }

  private boolean isMember(String room) {
    return reader.contains(room) && trustsOrAsks(room);
  }

  /** A copy that is in doubt is read again. */
  private boolean trustsOrAsks(String room) {
    boolean trusts = trusts(room);
    if (!trusts) {
      tellForwarder(new ForwarderMessage.Distrusted());
    }
    return trusts;
  }

  /** A member may post however far behind it is in reading. */
  private boolean takesPosts(String room) {
    return reader.isLive(room)
        ? isMember(room)
        : reader.isInReach(room) && copy().open().containsKey(room) && isMember(room);
  }

  private void refuseAStranger(Context<SessionMessage> self, long tag, String room)
      throws Exception {
    if (copy().open().containsKey(room) && trusts(room)) {
      refuse(tag, Refusal.UNAVAILABLE); // Its reader is about to get the room.
      return;
    }
    if (strangers == null) {
      strangers = new Strangers(self, chat, client);
    }
    tellForwarder(strangers.add(tag, room));
  }

  /** Whether a request may go ahead. If not, it has been refused. */
  private boolean admits(long tag, String room) throws Exception {
    if (isSignedIn() && Naming.isName(room)) {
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
      signals = new Signals(self, chat, client, this::takesPosts, this::standing);
    }
    return signals;
  }

  @Override
  public void unlisten(String room) {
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
