package dev.troupe.topics.submit;

/**
 * Why a request is refused as overloaded. The first four are the decisions, at the gateway and at
 * the owner. The next two pace a topic by its readers, and the rest bound a queue or a table.
 */
public enum Limit {
  DOOR("work waits too long on this node, or too many of its requests await their receipts"),
  OWNER("the topic's owner has said that it is full"),
  FULL("this node has more on its way to disk than is stored in time"),
  REPLICAS("the topic's replicas are behind, and this node has much on its way to disk"),
  READERS("the topic's subscribers are behind"),
  PAUSED("most of the topic's subscribing nodes cannot keep up"),
  OPEN_REQUESTS("too many requests await their receipts"),
  WAY("the way to the topic's owner is congested"),
  MAILBOX("the topic's entity is behind with its mailbox"),
  WRITES("the messages on their way to disk have used up their memory"),
  SEATS("the topic's replica group has too few seats"),
  DISK("the topic's disks are full"),
  KEYS("the topic has no room for a key, or has forgotten some since the request was made"),
  OLDER_KEYS("the topic is still reading its older keys from disk");

  final String text;

  Limit(String text) {
    this.text = text;
  }
}
