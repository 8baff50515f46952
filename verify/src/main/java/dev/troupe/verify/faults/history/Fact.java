package dev.troupe.verify.faults.history;

/**
 * One line of a history. An intention is recorded before it is acted on and a result after it is
 * known, so a kill can hide a result but never an attempt. Times are microseconds on the {@link
 * RunClock}, and lists are joined with commas.
 */
public sealed interface Fact {
  /** The JVM is running. A gap between beats is a pause, or a stall of the machine. */
  record Beat() implements Fact {}

  /** Lately one of the node's own threads waited for a core most of the time. */
  record Starved(long since, long waited) implements Fact {}

  /** What a node says of itself, whenever that changes. */
  record Health(boolean ready, String reachable) implements Fact {}

  /** A node has a new view, of which {@code digest} is a hash. */
  record SawView(long number, int digest, String members) implements Fact {}

  /** A node is stopping its processes. If it has been removed or replaced, it hands over next. */
  record ProcessesStopped() implements Fact {}

  /** A node stopped by itself. */
  record NodeFailed(String why) implements Fact {}

  /** The load met an exception that no document allows. */
  record Surprise(String what) implements Fact {}

  /** A fault begins. */
  record Struck(String fault, String detail) implements Fact {}

  /**
   * Packets from some machines to others, or {@code *} for all, were hindered: perhaps from {@code
   * asked} until this entry, and certainly from {@code began} to {@code ended}.
   */
  record Hindered(String from, String to, boolean cut, long asked, long began, long ended)
      implements Fact {}

  /** A machine could write no file; the times are as for {@link Hindered}. */
  record DiskWasFull(String machine, long asked, long began, long ended) implements Fact {}

  /** A machine's syncs were slow, or did not return; the times are as for {@link Hindered}. */
  record DiskWasSlow(String machine, boolean hung, long asked, long began, long ended)
      implements Fact {}

  /** Whether a restarted node became ready while its disk was slow, or another's hung. */
  record RestartWatched(String machine, boolean ready, long began) implements Fact {}

  /** A machine starts with an old or empty disk. */
  record DiskLost(String machine) implements Fact {}

  /** A node is about to be started on another machine, while it still runs on the first. */
  record Replaced(String machine) implements Fact {}

  /** Whether a replaced node stopped by itself, once it could reach the members again. */
  record ReplacedNodeWatched(String machine, boolean stopped) implements Fact {}

  /** A machine's last start is its last for good. */
  record Retired(String machine) implements Fact {}

  /** A JVM ended that no fault had ended. */
  record Exited(String machine, int status) implements Fact {}

  /** The cluster was whole again after faults, or was not within the limit. */
  record Recovery(boolean succeeded, long began, String detail) implements Fact {}

  /** What one of two talking processes did. A talker's id is its partner's, negated. */
  sealed interface Talk extends Fact {
    /** Who records this. */
    long talker();
  }

  /** It is about to link to or monitor its partner, which lives in the start {@code target}. */
  record Watching(long talker, int watch, boolean link, String target) implements Talk {}

  /** A watch fired. The watch is 0 for a signal that belongs to none. */
  record Signalled(long talker, int watch, String reason) implements Talk {}

  /** It is about to send, under its own watch and the newest that it knows its partner to have. */
  record Saying(long talker, long first, long last, int ownWatch, int partnerWatch)
      implements Talk {}

  /** It got these numbers one after another, all sent in the knowledge of its {@code watch}. */
  record Heard(long talker, long first, long last, int watch) implements Talk {}

  /** It is about to die. */
  record Ending(long talker) implements Talk {}

  /** A process on this node watches {@code size} others in the start {@code target}. */
  record WatchingCrowd(long crowd, int size, String target) implements Fact {}

  /** So many of the crowd's monitors have fired, and so many signals were repeats. */
  record CrowdDown(long crowd, int fired, int repeats) implements Fact {}

  /** So many supervised processes on this node are linked to others in the start {@code target}. */
  record LinkedToCrowd(long crowd, int size, String target) implements Fact {}

  /** So many of them have been restarted. The failure is why a supervisor ended, if one did. */
  record LinkedCrowdEnded(long crowd, int restarted, String failure) implements Fact {}

  /** A slow process in the start {@code target} is about to be flooded. */
  record Flooding(long flood, String target) implements Fact {}

  /** The flood is over, and the receiver has ended for this reason. */
  record Flooded(long flood, int messages, String reason) implements Fact {}

  /** A registration ended, with the same replica group before and after unless that is empty. */
  record Registered(String name, String answer, long began, String group) implements Fact {}

  /** A process that was given a name has handled a message that it sent after {@code since}. */
  record Holding(String name, long tenure, long since) implements Fact {}

  /** A holder got a fencing token. */
  record Fenced(String name, long tenure, long token, long began) implements Fact {}

  /** A holder died with {@code NAME_LOST}. */
  record NameLost(String name) implements Fact {}

  /** The cluster has promised to keep a process alive. */
  record KeptAlive(String name) implements Fact {}

  /** A kept process is {@code starting}, {@code started}, {@code stopping} or {@code stopped}. */
  record Keeping(String name, String step) implements Fact {}

  /** An idle kept process has handled its only message, which it sent after {@code since}. */
  record Sleeping(String id, String pid, long since) implements Fact {}

  /** This node is about to monitor that holder of the id; if there is none, its monitor fired. */
  record Following(String id, String pid) implements Fact {}

  /** What became of one process's sends by name. */
  sealed interface Letter extends Fact {
    /** Who sends them. */
    long writer();
  }

  /** It is about to send. */
  record Mailing(long writer, long number) implements Letter {}

  /** A holder of the name has handled a letter. */
  record Received(long writer, long number, long reader) implements Letter {}

  /** The writer was told that a letter was dropped. */
  record Returned(long writer, long number) implements Letter {}

  /** The writer's monitor of the name fired, and it is about to make another. */
  record ReaderDown(long writer, String reason) implements Letter {}

  /**
   * The letter that is about to be sent is a parcel: {@code Small}, {@code Large} or {@code Slow}.
   */
  record Shipping(long writer, long number, String kind) implements Fact {}

  /** A process that has just sent a parcel is about to end normally. */
  record CourierEnding(long courier) implements Fact {}

  /** A process to which it sent no parcel was told of its end. */
  record CourierDown(long courier, String reason) implements Fact {}

  /** One {@code run} of a kept process has seen a job for the first time. */
  record JobTaken(long job, long run) implements Fact {}

  /** It is about to answer. */
  record JobDone(long job) implements Fact {}

  /** What the caller got. The failure is empty if that was the answer. */
  record JobOutcome(long job, String worker, long began, String failure) implements Fact {}

  /** The stop hook of a process that does jobs is running. */
  record WorkerStopped(long run, String reason, boolean orderly) implements Fact {}

  /**
   * A receiver got the number {@code after} right after {@code before}. The last one between them
   * was sent after {@code lastLostAt}. Its monitor of the sender, which has not fired, was there by
   * {@code monitoredAt}; if it has none, that is far in the future.
   */
  record Skipped(long before, long after, long lastLostAt, long monitoredAt) implements Fact {}

  /** A message is about to be sent by a name that is monitored on this node. */
  record Entrusting(long trial, String kind) implements Fact {}

  /** That message was {@code handled} or {@code refused}, or the monitor {@code signalled}. */
  record Accounted(long trial, String how) implements Fact {}

  /** A monitor has fired, of a kept process that gets nothing but offers. */
  record OfferedTo(String id, String reason) implements Fact {}

  /** A process is {@code coming}, is confirmed as {@code present}, or is {@code leaving}. */
  record Visiting(int place, long visitor, String step) implements Fact {}

  /** A read of who is present. */
  record RollCall(int place, long began, String visitors) implements Fact {}

  /**
   * A write is about to be made: an {@code add}, a {@code remove} or an {@code increment}; or a
   * {@code set}, {@code enable} or {@code clear} of an entry, which for a register or flag is 0. An
   * {@code echo} is an add by an entity, which a successor may void without having seen it.
   */
  record Writing(long write, String key, String action, long element) implements Fact {
    /** The element of a {@code clear} of a whole map. */
    public static final int EVERY_ENTRY = -1;
  }

  /** A write was {@code Acknowledged} or {@code Refused}, or is {@code Unknown}. */
  record Written(long write, String outcome, int retries) implements Fact {}

  /**
   * A read of a set, from a named replica, from {@code any} or from a {@code subscription}. It is
   * {@code agreed} if it claims to lack no acknowledged write.
   */
  record ReadSet(String key, String source, long began, String elements) implements Fact {}

  /** A read of a register, flag or map, as a sorted list of {@code entry=value}. */
  record ReadValues(String key, String source, long began, String values) implements Fact {
    /** The values of a flag that is true. */
    public static final String ENABLED = "0=true";
  }

  /** A read of a counter. */
  record ReadCounter(String key, String source, long began, long value) implements Fact {}

  /** The one entity that writes to a key is about to give an element a value; 0 removes it. */
  record EntityWriting(long write, String key, long element, long value) implements Fact {}

  /** Such a write was {@code Acknowledged}, is {@code Unknown}, or was refused for this reason. */
  record EntityWritten(long write, String outcome) implements Fact {}

  /** A read of an entity's key, as a list of {@code element=value}. */
  record EntityRead(String key, long began, String values) implements Fact {}

  /** An entity is about to save a new value in place of another. At first it has 0. */
  record Saving(String id, long replaced, long value) implements Fact {}

  /**
   * A value of that entity is among the acknowledged {@code saves}, {@code loads} or {@code
   * replies}.
   */
  record SawSaved(String id, String how, long began, long value) implements Fact {}

  /** A supervisor is about to start, whose child will fail {@code crashes} times. */
  record Supervising(long trial, String style, int limit, int crashes) implements Fact {}

  /**
   * How often the child started, whether the parent was told, and how many children outlived it.
   */
  record Supervised(long trial, int starts, boolean escalated, int orphans) implements Fact {}

  /** A request to publish is about to be made. The key is 0 if it has none. */
  record Submitting(long post, String topic, long key) implements Fact {}

  /** It is {@code Accepted} or a {@code Repeat}, with a position; or it has another receipt. */
  record Receipted(long post, String receipt, String position) implements Fact {}

  /** A topic's entity has published a post. */
  record Publishing(long post, String position) implements Fact {}

  /** A topic's entity has stopped on this node. */
  record StoppedPublishing(String topic) implements Fact {}

  /** What one subscriber of one topic did and heard. An absent position is empty. */
  sealed interface Subscription extends Fact {
    /** Unique in the run. */
    long subscriber();
  }

  /**
   * It is about to subscribe, in a way that is {@code direct}, {@code slow} or {@code forwarded}.
   */
  record Subscribing(
      long subscriber, String topic, String way, String after, boolean forged, String limit)
      implements Subscription {}

  /**
   * It got an event: {@code Published}, with a post; {@code Live}, {@code Suspended} or a gap's
   * cause.
   */
  record Told(long subscriber, String event, String position, long post) implements Subscription {}

  /** Its process has ended. */
  record Unsubscribed(long subscriber, String reason) implements Subscription {}

  /** What happened on one WebSocket connection. */
  sealed interface Chat extends Fact {
    /** Unique in the run. */
    long connection();
  }

  /** The client {@code seat}, which wants to be in {@code rooms}, has signed in on a node. */
  record SignedIn(long connection, int seat, String node, String rooms) implements Chat {}

  /** From here on every post of the room must arrive. */
  record Live(long connection, String room) implements Chat {}

  /** The room, or {@code *} for all, is no longer live. */
  record NotLive(long connection, String room, String why) implements Chat {}

  /** A post is about to be sent, once. */
  record Posting(long connection, long post, String room) implements Chat {}

  /**
   * The answer to a post. Only {@code accepted} has a number. A refusal as a stranger is {@code
   * not_in_room}.
   */
  record Answered(long connection, long post, String answer, long number) implements Chat {}

  /** A post arrived. */
  record Delivered(long connection, String room, long number, long post) implements Chat {}

  /**
   * A page of history arrived that was not empty.
   *
   * @param before the number that it was asked to end before, or 0 for the newest page
   * @param first the number of the first of the {@code posts}, which commas part
   */
  record Recalled(long connection, String room, long askedAt, long before, long first, String posts)
      implements Chat {}

  /** A user is about to mark a room as read through a post, which has this time. */
  record Marking(String user, String room, long number, long millis) implements Fact {}

  /**
   * A room's only writer is about to post, edit or delete, and tries until that is confirmed.
   *
   * @param texts those that stand afterwards, in order
   */
  record Correcting(String room, int step, String action, String texts) implements Fact {}

  /** That step had its answer: {@code accepted} or {@code done}, unless something is wrong. */
  record Corrected(String room, int step, String answer) implements Fact {}

  /**
   * What a reader made of such a room, from its {@code history} or from all its {@code notices}. A
   * {@code conversation} shows only the number of texts and the last.
   */
  record Proofread(String room, String source, long askedAt, String texts) implements Fact {}

  /** That mark was answered with {@code done}. */
  record Marked(String user, String room, long number) implements Fact {}

  /**
   * A room as a user's list of conversations showed it.
   *
   * @param read the number of the user's mark, or 0
   * @param last the number of the last post, or 0. Its id is {@code post} and its time {@code
   *     millis}
   */
  record Conversed(
      String user,
      String room,
      long askedAt,
      long read,
      long unread,
      long last,
      long post,
      long millis)
      implements Fact {}
}
