package dev.troupe.names.route;

/** What this node does with messages for one name. */
sealed interface RouteSlot permits Binding, SendBuffer {}
