package dev.troupe.tidewire.ledger;

import dev.troupe.tidewire.ledger.Entry.Answer;
import dev.troupe.tidewire.ledger.Entry.Change;
import dev.troupe.tidewire.ledger.Entry.Hold;
import dev.troupe.tidewire.ledger.Entry.Outage;
import dev.troupe.tidewire.ledger.Entry.Post;
import dev.troupe.tidewire.ledger.Entry.Probe;
import dev.troupe.tidewire.ledger.Entry.Seat;
import dev.troupe.tidewire.ledger.Entry.Stray;
import dev.troupe.tidewire.ledger.Entry.Stretch;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;

/** An entry is a letter and then its components, each as a zigzag varint. */
final class Encoding {
  private static final Answer[] ANSWERS = Answer.values();
  private static final Cause[] CAUSES = Cause.values();

  private Encoding() {}

  static void write(Entry entry, FastByteArrayOutputStream out) {
    switch (entry) {
      case Post(
              int room,
              int user,
              var seat,
              int session,
              long due,
              long answered,
              var answer,
              var cause,
              long number) ->
          write(
              out,
              'P',
              room,
              user,
              pack(seat),
              session,
              due,
              answered - due,
              answer.ordinal(),
              cause.ordinal(),
              number);
      case Stretch(
              int room,
              int user,
              var seat,
              long from,
              long to,
              long first,
              long last,
              var ended) ->
          write(out, 'S', room, user, pack(seat), from, to, first, last - first, ended.ordinal());
      case Outage(int room, int user, var seat, long from, long to, var cause, var ended) ->
          write(out, 'O', room, user, pack(seat), from, to, cause.ordinal(), ended.ordinal());
      case Stray(int room, int user, long at) -> write(out, 'Y', room, user, at);
      case Change(int room, int user, boolean join, long asked, long answered, var answer) ->
          write(out, 'C', room, user, join ? 1 : 0, asked, answered - asked, answer.ordinal());
      case Hold(int key, int node, long from, long to) -> write(out, 'H', key, node, from, to);
      case Probe(int key, int node, long at, boolean acknowledged) ->
          write(out, 'B', key, node, at, acknowledged ? 1 : 0);
    }
  }

  static Entry read(InputStream in) throws IOException {
    int letter = next(in);
    int key = (int) number(in);
    int who = (int) number(in);
    return switch (letter) {
      case 'P' -> post(key, who, in);
      case 'S' -> stretch(key, who, in);
      case 'O' -> new Outage(key, who, seat(in), number(in), number(in), cause(in), cause(in));
      case 'Y' -> new Stray(key, who, number(in));
      case 'C' -> change(key, who, in);
      case 'H' -> new Hold(key, who, number(in), number(in));
      case 'B' -> new Probe(key, who, number(in), number(in) == 1);
      default -> throw new IOException("No entry begins with the byte " + letter);
    };
  }

  private static Post post(int room, int user, InputStream in) throws IOException {
    Seat seat = seat(in);
    int session = (int) number(in);
    long due = number(in);
    return new Post(
        room, user, seat, session, due, due + number(in), answer(in), cause(in), number(in));
  }

  private static Change change(int room, int user, InputStream in) throws IOException {
    boolean join = number(in) == 1;
    long asked = number(in);
    return new Change(room, user, join, asked, asked + number(in), answer(in));
  }

  private static Stretch stretch(int room, int user, InputStream in) throws IOException {
    Seat seat = seat(in);
    long from = number(in);
    long to = number(in);
    long first = number(in);
    return new Stretch(room, user, seat, from, to, first, first + number(in), cause(in));
  }

  private static void write(FastByteArrayOutputStream out, char letter, long... numbers) {
    out.write(letter);
    for (long number : numbers) {
      long rest = number << 1 ^ number >> 63;
      for (; rest >>> 7 != 0; rest >>>= 7) {
        out.write((int) rest | 0x80);
      }
      out.write((int) rest);
    }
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
    return seat.node() << 1 | (seat.slow() ? 1 : 0);
  }

  private static Seat seat(InputStream in) throws IOException {
    int packed = (int) number(in);
    return new Seat(packed >> 1, (packed & 1) == 1);
  }

  private static Answer answer(InputStream in) throws IOException {
    return ANSWERS[(int) number(in)];
  }

  private static Cause cause(InputStream in) throws IOException {
    return CAUSES[(int) number(in)];
  }
}
