package dev.troupe.tidewire.chat;

import dev.troupe.process.Pid;
import java.util.List;

/** What a user that moves leaves with each of its rooms, for its successor. */
record Estate(Pid<UserMessage> user, List<Pid<SessionMessage>> sessions) {}
