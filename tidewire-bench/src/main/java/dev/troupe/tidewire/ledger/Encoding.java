package dev.troupe.tidewire.ledger;

import dev.troupe.tidewire.ledger.Entry.Answer;
import dev.troupe.tidewire.ledger.Entry.Change;
import dev.troupe.tidewire.ledger.Entry.Hold;
import dev.troupe.tidewire.ledger.Entry.Jump;
import dev.troupe.tidewire.ledger.Entry.Late;
import dev.troupe.tidewire.ledger.Entry.Listing;
import dev.troupe.tidewire.ledger.Entry.LossOnRecord;
import dev.troupe.tidewire.ledger.Entry.Post;
import dev.troupe.tidewire.ledger.Entry.Probe;
import dev.troupe.tidewire.ledger.Entry.Seat;
import dev.troupe.tidewire.ledger.Entry.Setback;
import dev.troupe.tidewire.ledger.Entry.SlowSignIn;
import dev.troupe.tidewire.ledger.Entry.Stored;
import dev.troupe.tidewire.ledger.Entry.StoredPost;
import dev.troupe.tidewire.ledger.Entry.Stray;
import dev.troupe.tidewire.ledger.Entry.Stretch;
import dev.troupe.tidewire.ledger.Entry.Uncounted;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;

/** An entry is a letter and its components, each as a zigzag varint. */
final class Encoding {
  private static final int LONGEST_NUMBER = 10;
  private static final Answer[] ANSWERS = Answer.values();
  private static final Cause[] CAUSES = Cause.values();

  private Encoding() {}

  /** Nearly all entries are of two kinds, which the compiler should see without the others. */
  static void write(Entry entry, FastByteArrayOutputStream out) {
    if (entry instanceof Post post) {
      writePost(post, out);
    } else if (entry instanceof Stretch stretch) {
      writeStretch(stretch, out);
    } else {
      writeAny(entry, out);
    }
  }

  private static void writePost(Post post, FastByteArrayOutputStream out) {
    write(
        out,
        'P',
        post.room(),
        post.user(),
        pack(post.seat()),
        post.connection(),
        post.due(),
        post.answered() - post.due(),
        post.answer().ordinal(),
        pack(post.setback()),
        post.epoch(),
        post.offset());
  }

  private static void writeStretch(Stretch it, FastByteArrayOutputStream out) {
    write(
        out,
        'S',
        it.room(),
        it.user(),
        pack(it.seat()),
        it.from(),
        it.to(),
        it.epoch(),
        it.after(),
        it.last(),
        it.began().ordinal(),
        it.ended().ordinal());
  }

  private static void writeAny(Entry entry, FastByteArrayOutputStream out) {
    switch (entry) {
      case Post post -> writePost(post, out);
      case Stretch stretch -> writeStretch(stretch, out);
      case Late(int room, int user, var seat, long epoch, long offset, long at) ->
          write(out, 'L', room, user, pack(seat), epoch, offset, at);
      case Jump(int room, int user, long epoch, long after, long next, long at) ->
          write(out, 'J', room, user, epoch, after, next, at);
      case Stored(int room, var posts) -> {
        write(out, 'R', room, posts.size());
        for (StoredPost it : posts) {
          write(out, it.epoch(), it.offset(), it.user(), it.due(), it.tag(), it.intact() ? 1 : 0);
        }
      }
      case SlowSignIn(int user, var seat, long from, long to) ->
          write(out, 'I', user, pack(seat), from, to);
      case Uncounted(int user, var seat, long from, long to) ->
          write(out, 'U', user, pack(seat), from, to);
      case Listing(
              int room,
              int user,
              long asked,
              long answered,
              int total,
              boolean complete,
              var users) -> {
        write(out, 'M', room, user, asked, answered, total, complete ? 1 : 0, users.size());
        users.forEach(listed -> write(out, listed));
      }
      case Stray(int room, int user, long at) -> write(out, 'Y', room, user, at);
      case Change(int room, int user, boolean join, long asked, long answered, var answer) ->
          write(out, 'C', room, user, join ? 1 : 0, asked, answered - asked, answer.ordinal());
      case LossOnRecord(int key, int view) -> write(out, 'X', key, view);
      case Hold(int key, int node, long from, long to) -> write(out, 'H', key, node, from, to);
      case Probe(int key, int node, long at, boolean acknowledged) ->
          write(out, 'B', key, node, at, acknowledged ? 1 : 0);
    }
  }

  static Entry read(InputStream in) throws IOException {
    int letter = (int) number(in);
    int key = (int) number(in);
    int who = (int) number(in);
    return switch (letter) {
      case 'P' -> post(key, who, in);
      case 'S' -> stretch(key, who, in);
      case 'L' -> new Late(key, who, seat(number(in)), number(in), number(in), number(in));
      case 'J' -> new Jump(key, who, number(in), number(in), number(in), number(in));
      case 'R' -> stored(key, who, in);
      case 'I' -> new SlowSignIn(key, seat(who), number(in), number(in));
      case 'U' -> new Uncounted(key, seat(who), number(in), number(in));
      case 'M' -> listing(key, who, in);
      case 'Y' -> new Stray(key, who, number(in));
      case 'C' -> change(key, who, in);
      case 'X' -> new LossOnRecord(key, who);
      case 'H' -> new Hold(key, who, number(in), number(in));
      case 'B' -> new Probe(key, who, number(in), number(in) == 1);
      default -> throw new IOException("No entry begins with the number " + letter);
    };
  }

  private static Post post(int room, int user, InputStream in) throws IOException {
    Seat seat = seat(number(in));
    int connection = (int) number(in);
    long due = number(in);
    return new Post(
        room,
        user,
        seat,
        connection,
        due,
        due + number(in),
        answer(in),
        setback(in),
        number(in),
        number(in));
  }

  private static Listing listing(int room, int user, InputStream in) throws IOException {
    long asked = number(in);
    long answered = number(in);
    int total = (int) number(in);
    boolean complete = number(in) == 1;
    List<Integer> users = new ArrayList<>();
    for (long left = number(in); left > 0; left--) {
      users.add((int) number(in));
    }
    return new Listing(room, user, asked, answered, total, complete, users);
  }

  private static Stored stored(int room, int count, InputStream in) throws IOException {
    List<StoredPost> posts = new ArrayList<>();
    while (posts.size() < count) {
      posts.add(
          new StoredPost(
              number(in), number(in), (int) number(in), number(in), number(in), number(in) == 1));
    }
    return new Stored(room, posts);
  }

  private static Change change(int room, int user, InputStream in) throws IOException {
    boolean join = number(in) == 1;
    long asked = number(in);
    return new Change(room, user, join, asked, asked + number(in), answer(in));
  }

  private static Stretch stretch(int room, int user, InputStream in) throws IOException {
    Seat seat = seat(number(in));
    long from = number(in);
    long to = number(in);
    return new Stretch(
        room, user, seat, from, to, number(in), number(in), number(in), cause(in), cause(in));
  }

  private static void write(FastByteArrayOutputStream out, long... numbers) {
    int at = out.length;
    byte[] bytes = ByteArrays.grow(out.array, at + LONGEST_NUMBER * numbers.length, at);
    for (long number : numbers) {
      long rest = number << 1 ^ number >> 63;
      for (; rest >>> 7 != 0; rest >>>= 7) {
        bytes[at++] = (byte) (rest | 0x80);
      }
      bytes[at++] = (byte) rest;
    }
    if (bytes != out.array) {
      out.array = bytes;
    }
    out.length = at;
    out.position(at);
  }

  private static long number(InputStream in) throws IOException {
    long zigzag = 0;
    for (int shift = 0, part = 0x80; part >= 0x80; shift += 7) {
      part = next(in);
      zigzag |= (long) (part & 0x7f) << shift;
    }
    return zigzag >>> 1 ^ -(zigzag & 1);
  }

  private static int next(InputStream in) throws IOException {
    int next = in.read();
    if (next < 0) {
      throw new EOFException();
    }
    return next;
  }

  private static int pack(Seat seat) {
    return seat.node() << 11 | seat.device() << 1 | (seat.slow() ? 1 : 0);
  }

  private static Seat seat(long packed) {
    return new Seat((int) packed >> 11, (int) packed >> 1 & 1023, (packed & 1) == 1);
  }

  private static int pack(Setback setback) {
    int flags = (setback.inDoubt() ? 2 : 0) | (setback.delayed() ? 1 : 0);
    return setback.cause().ordinal() << 5 | setback.first().ordinal() << 2 | flags;
  }

  private static Setback setback(InputStream in) throws IOException {
    int packed = (int) number(in);
    return packed == 0
        ? Setback.NONE
        : new Setback(
            (packed & 1) != 0, (packed & 2) != 0, ANSWERS[packed >> 2 & 7], CAUSES[packed >> 5]);
  }

  private static Answer answer(InputStream in) throws IOException {
    return ANSWERS[(int) number(in)];
  }

  private static Cause cause(InputStream in) throws IOException {
    return CAUSES[(int) number(in)];
  }
}
