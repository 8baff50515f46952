package dev.troupe.tidewire.chat;

/** All that a session accepts. A client sends it {@link Request}s only. */
public sealed interface SessionMessage
    permits Request,
        FromUser,
        Session.Local,
        Watches.Changed,
        Change.Expired,
        Change.Retry,
        LateRooms.Due,
        Receipts.Told,
        Remainders.Next,
        SignIn.Look,
        Signals.Heard,
        Strangers.Expired,
        Submitter.Look {}
