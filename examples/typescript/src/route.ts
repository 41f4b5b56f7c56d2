// Where a worker's agents are, and how it connects to them.

import { connect, type Socket } from "node:net";
import { resolve } from "node:path";

/** The path of the agent's socket, or where it listens and its token. */
export type Address = string | { host: string; port: number; token: string };

export interface Route {
  /** Clients with equal keys share a stream, so a program may make one for each request. */
  readonly key: string;
  readonly token: string;
  /** One for each agent. */
  readonly dials: (() => Socket)[];
}

/** Returns the way to the agent on this machine, which is believed. */
export function localRoute(at: Address): Route {
  if (typeof at === "string") {
    return { key: resolve(at), token: "", dials: [() => connect({ path: at })] };
  }
  const { host, port } = at;
  const token = at.token.trim(); // the token's file ends in a newline
  if (!/^[ -~]{0,1000}$/.test(token)) {
    throw new TypeError("the token must be one line of ASCII: give the content of the agent's token file");
  }
  return { key: JSON.stringify([host, port, token]), token, dials: [() => connect({ host, port, noDelay: true })] };
}
