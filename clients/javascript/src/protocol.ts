// The shapes of the protocol's messages, and of the client's options. This file holds no code.

export type Json =
  null | boolean | number | string | readonly Json[] | {readonly [key: string]: Json | undefined};

/** A value, or a function that is asked for it each time. */
export type Source<T> = T | (() => T | Promise<T>);

export interface Options {
  /** Such as `wss://chat.example.com/chat`. Several are tried in turn. */
  url: Source<string> | readonly string[];
  /** Give a function, so that the client can get a new token before this one expires. */
  token: Source<string>;
  /** An earlier client's `snapshot()`, to go on where that left off. */
  resume?: Snapshot;
  /** For how long a request is tried again. The default is 20,000. */
  patienceMs?: number;
  /** The server's `--frames-per-second`, below which the client stays. The default is 50. */
  framesPerSecond?: number;
  /** For a runtime that has none of its own, such as that of the package `ws`. */
  WebSocket?: new (url: string) => unknown;
}

/** Where a client stands in its rooms. It survives `JSON.stringify`. */
export interface Snapshot {
  user: string;
  positions: [room: string, position: string][];
  /** Empty once there is a cursor. */
  left: [room: string, position: string][];
  /** Says of which leaves the client has been told. */
  cursor?: string;
  /** @deprecated It is no longer written or read. */
  since?: number;
  /** Rooms that were not live yet, and whose old posts are not wanted. */
  pending?: string[];
}

export interface Draft<Data = Json> {
  text?: string;
  data?: Data;
  /** A room publishes one post for each user and key. By default it is random. */
  key?: string;
}

export interface Post<Data = Json> {
  number: number;
  position: string;
  /** Milliseconds since 1970. It never goes back within a room. */
  time: number;
  author: string;
  /** Empty if the post has only data. */
  text: string;
  data?: Data;
  key?: string;
  /** The time of its last edit. */
  edited?: number;
}

/** The place of an edit, a deletion or an erasure in its room's order. */
export interface Place {
  room: string;
  number: number;
  position: string;
  time: number;
}

export interface Accepted {
  number: number;
  position: string;
  /** Whether an earlier try had been published already. */
  repeat: boolean;
}

export interface Members {
  /** At most 1,000 of the total. */
  users: string[];
  total: number;
  /** False during and just after a fault, when some may be missing. */
  complete: boolean;
  /** Whether others follow the last of these. */
  more: boolean;
}

/** How far a user has read. Of two marks, that with the higher number is further. */
export interface Mark {
  user: string;
  number: number;
  /** The position of the last post that it has read. */
  through: string;
}

export interface Conversation<Data = Json> {
  room: string;
  /** How many of the posts that the room keeps follow both the user's mark and its join. */
  unread: number;
  /** That of the room's last post, even if that is gone. */
  time?: number;
  /** The position of the user's mark. */
  read?: string;
  /** The last that is not deleted. Missing if the room keeps none that the user may read. */
  last?: Post<Data>;
}

export interface Conversations<Data = Json> {
  /** The latest first. */
  conversations: Conversation<Data>[];
  /** The `after` of the next page. The last has none. */
  next?: string;
}

export interface History<Data = Json> {
  /** Oldest first. */
  posts: Post<Data>[];
  /** Whether there may be older ones. */
  more: boolean;
  /** Whether posts may be missing for good between these and `before`, as after a restore. */
  lost: boolean;
}

/** Why a connection has ended, or could not be made. */
export interface Ending {
  reason: string;
  /** WebSocket's code, if it was closed. */
  code?: number;
  /** What `url` or `token` has thrown, or the server's message. */
  cause?: unknown;
}

export interface Events<Data = Json> {
  /** The user is a member of these rooms. None is live yet. */
  signed_in: {user: string; node: string; rooms: string[]};
  /** The client has caught up with this room. */
  live: {room: string; position: string};
  post: Post<Data> & {room: string};
  /** The post whose number is `post` now has this text and data. */
  edited: Place & {post: number; author: string; text: string; data?: Data};
  /** The posts with these numbers are gone. With none, it holds the place of something that is. */
  deleted: Place & {posts: number[]};
  /** All the room's earlier posts are gone. */
  erased: Place;
  /** The room is out of reach until its next `live`. If `lost`, posts may be missing here for good. */
  gap: {room: string; reason: string; lost: boolean};
  /** Every room is out of reach until its next `live`. Nothing is lost so far. */
  interrupted: {reason: string};
  /** With `rejoined`, the user has joined again since, at that position, and the room comes back. */
  left: {room: string; rejoined?: string};
  /** Posts may be missing in rooms that the user has left, and that the server can no longer name. */
  stays_forgotten: {cursor?: string};
  presence: {user: string; sessions: number};
  /** Unless it is `forbidden`, the client asks again by itself. */
  watch_refused: {user: string; reason: string};
  signal: {room: string; author: string; data: Json};
  /** Of the user's other devices, and of the members of a small room to which the client listens. */
  read: Mark & {room: string};
  /** There is no connection, and the client will try again. */
  reconnecting: Ending;
  /** The client has ended for good. */
  closed: Ending;
}

/** Any message of the server, with the fields that the client itself reads. */
export interface Message {
  type: string;
  id?: number;
  time?: number;
  user?: string;
  room?: string;
  rooms?: string[];
  lost?: boolean;
  position?: string;
  author?: string;
  key?: string;
  reason?: string;
  message?: string;
  cursor?: string;
  durable?: boolean;
  number?: number;
  posts?: unknown[];
  rejoined?: string;
  retry_after_ms?: number;
}
