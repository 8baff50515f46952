package dev.troupe.tidewire.chat.erasure;

/** What lets one run of an erasure destroy something. */
@FunctionalInterface
public interface Mandate {
  /**
   * Returns only if no other run of this erasure has begun since this one did. It blocks.
   *
   * @throws dev.troupe.process.CallFailedException otherwise, which ends the run
   */
  void confirm();
}
