package dev.troupe.tidewire.chat;

import dev.troupe.tidewire.chat.Notice.Said;
import java.util.List;

/** What a room has kept for the successor of a member: every post that the member was not sent. */
record Absence(Estate estate, List<Said> posts) {}
