export {Tidewire} from "./client.js";
export {RequestError} from "./requests.js";

/** @typedef {import("./protocol.js").Json} Json */
/** @typedef {import("./protocol.js").Options} Options */
/** @typedef {import("./protocol.js").Snapshot} Snapshot */
/** @typedef {import("./protocol.js").Accepted} Accepted */
/** @typedef {import("./protocol.js").Members} Members */
/** @typedef {import("./protocol.js").Mark} Mark */
/** @typedef {import("./protocol.js").Ending} Ending */
/**
 * @template [Data=Json]
 * @typedef {import("./protocol.js").Draft<Data>} Draft
 */
/**
 * @template [Data=Json]
 * @typedef {import("./protocol.js").Post<Data>} Post
 */
/**
 * @template [Data=Json]
 * @typedef {import("./protocol.js").History<Data>} History
 */
/**
 * @template [Data=Json]
 * @typedef {import("./protocol.js").Events<Data>} Events
 */
/**
 * @template [Data=Json]
 * @typedef {import("./protocol.js").Conversation<Data>} Conversation
 */
/**
 * @template [Data=Json]
 * @typedef {import("./protocol.js").Conversations<Data>} Conversations
 */
