package dev.troupe.process.schedule;

/** Work that a subscriber may be waiting for. A task that runs such a body has its date. */
public interface Dated extends Runnable {
  /** See {@link Task#owedSince}. */
  int owedSince();

  /** A body with a fixed {@link WorkDate}. */
  static Dated of(int date, Runnable body) {
    return new Dated() {
      @Override
      public int owedSince() {
        return date;
      }

      @Override
      public void run() {
        body.run();
      }
    };
  }
}
