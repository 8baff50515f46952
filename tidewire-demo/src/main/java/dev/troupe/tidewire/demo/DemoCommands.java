package dev.troupe.tidewire.demo;

import dev.troupe.tidewire.command.Subcommands;
import java.util.List;

/** Adds {@code demo} to {@code bin/tidewire}. */
public final class DemoCommands implements Subcommands {
  @Override
  public List<Class<?>> commands() {
    return List.of(DemoCommand.class);
  }
}
