package dev.troupe.process.runtime;

/** Code that runs as a turn of a process, in its place in the mailbox. */
@FunctionalInterface
interface MailboxTask {
  void run() throws Exception;
}
