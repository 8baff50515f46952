// The demo's own server, which stands in for a login service and a load balancer.

export function call(action, body) {
  return fetch(`/api/${action}`, {method: "POST", body: JSON.stringify(body)});
}

/** A node's URL, a token, and the rooms that the demo suggests. */
export async function ticket(user) {
  const response = await call("ticket", {user});
  if (!response.ok) throw new Error(response.statusText);
  return response.json();
}
