package dev.troupe.process.spi;

/** Code that runs as a turn of a process, in its place in the mailbox. */
@FunctionalInterface
public interface MailboxTask {
  void run() throws Exception;
}
