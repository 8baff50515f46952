/** @import {Connection} from "./connection.js" */

const SHORTEST_WAIT_MILLIS = 1000;
const LONGEST_WAIT_MILLIS = 86_400_000;
/** For a token that the server has taken although it looks expired, or does not say when it is. */
const BLIND_WAIT_MILLIS = 30_000;

/**
 * Sends a new token whenever half of the last one's time has passed. If that fails until it has
 * expired, the server closes the connection, and the next one begins with a new token.
 * @param {Connection} connection
 * @param {string} current
 * @param {() => string | Promise<string>} getToken
 * @param {() => number} serverTime
 */
export function keepFresh(connection, current, getToken, serverTime) {
  const left = expiryOf(current) - serverTime();
  const wait = left > 0 ? Math.max(SHORTEST_WAIT_MILLIS, left / 2) : BLIND_WAIT_MILLIS;
  connection.after(Math.min(wait, LONGEST_WAIT_MILLIS), async () => {
    const token = await Promise.resolve()
      .then(getToken)
      .catch(() => current);
    const isTaken = token !== current && (await connection.ask({type: "refresh", token})).type === "done";
    keepFresh(connection, isTaken ? token : current, getToken, serverTime);
  });
}

/**
 * The device's own time of day may be wrong by any amount, and may be set meanwhile.
 * @param {number} [now] What the server has just said.
 */
export function serverClock(now = Date.now()) {
  const lead = now - performance.now();
  return () => lead + performance.now();
}

/**
 * In milliseconds since 1970, or NaN if the token does not say.
 * @param {string} token
 */
function expiryOf(token) {
  const [, claims = ""] = token.split(".");
  try {
    return 1000 * JSON.parse(atob(claims.replaceAll("-", "+").replaceAll("_", "/"))).exp;
  } catch {
    return NaN;
  }
}
