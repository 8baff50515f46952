package dev.troupe.tidewire.sdk;

/** The client's one thread, its clocks and its sockets. Tests bring their own. */
interface Platform {
  /** What a socket reports, on the client's thread. */
  interface Events {
    void onOpen();

    void onText(String text);

    void onEnd(Ending ending);
  }

  /** One WebSocket. */
  interface Socket {
    void send(String text);

    void close();
  }

  /** Any thread may call it. Tasks run one at a time and in order. */
  void execute(Runnable task);

  /** Returns what cancels it. */
  Runnable after(long millis, Runnable task);

  /** By a clock that is never set. */
  long steadyMillis();

  /** From 0 up to 1. */
  double random();

  Socket open(String url, Events events);

  /** No more sockets will be opened. */
  void release();
}
