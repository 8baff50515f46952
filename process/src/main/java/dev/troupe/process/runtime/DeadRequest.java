package dev.troupe.process.runtime;

import dev.troupe.process.spi.IdleRequest;
import dev.troupe.process.spi.StopRequest;

/** A request to a process that has ended already. */
enum DeadRequest implements StopRequest, IdleRequest {
  INSTANCE;

  @Override
  public void submit() {}

  @Override
  public boolean withdraw() {
    return false;
  }

  @Override
  public boolean withdrawIfUnseen() {
    return false;
  }

  @Override
  public boolean isAccepted() {
    return true;
  }

  @Override
  public void callOff() {}

  @Override
  public long workLeft() {
    return 0;
  }
}
