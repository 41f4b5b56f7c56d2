// Where a worker's agents are, how it connects to them, and how it takes their answers.

import { connect, type Socket } from "node:net";
import { resolve } from "node:path";
import type { AgentError } from "./errors.js";
import type { Bytes } from "./fields.js";
import { type Call, Elsewhere, type Hold, type Stream } from "./stream.js";
import { failure, type Request } from "./wire.js";

/** The path of the agent's socket, or where it listens and its token. */
export type Address = string | { host: string; port: number; token: string };

export interface Route {
  /** Clients with equal keys share a stream, so a program may make one for each request. */
  readonly key: string;
  readonly token: string;
  /** Whether a silent agent is left. */
  readonly canMove?: boolean;
  /** One for each agent. */
  readonly dials: (() => Socket)[];
  /** Throws if the route is of no use. */
  open?(): void;
  /** Returns the latest rules by which it checks proofs. */
  knownRules?(): number;
  /** Fails unless an agent has answered there. */
  admit?(stream: Stream, socket: Socket): Promise<void>;
  /** Returns the error of the calls that waited for a Hello which has failed, if that is not the agent's own. */
  refusal?(said: AgentError): AgentError;
  /** Returns a value that changes when the worker must show another certificate. */
  identity?(): unknown;
  /** Starts a try of a call. It throws an AgentError for one that must not be sent. */
  exchange(request: Request, hold: Hold | undefined): Exchange;
}

/** One try of a call. */
export interface Exchange {
  readonly nonce: Bytes;
  /** It has proved an answer that an agent whose key is revoked could not. */
  readonly served?: boolean;
  /** Returns the reply, or throws an AgentError or Elsewhere. */
  outcome(stream: Stream, call: Call, body: Buffer): object | Promise<object>;
}

/** Returns the exchange of a call with no proof. `errorOf` is given each failure that the agent reports. */
export function withoutProof(errorOf: (said: AgentError, call: Call) => AgentError | Elsewhere): Exchange {
  const outcome = (_: Stream, call: Call, body: Buffer) => {
    let said: AgentError;
    try {
      if (!call.failed) {
        return call.request.reply(body);
      }
      said = failure(body).error;
    } catch (damage) {
      throw call.unanswered(damage);
    }
    throw errorOf(said, call);
  };
  return { nonce: "", outcome };
}

const believing = withoutProof((said, { hold }) =>
  said.reason === "stopping" && said.code !== "unknown" && !hold ? new Elsewhere(said) : said,
);

/** Returns the way to the agent on this machine, which is believed. */
export function localRoute(at: Address): Route {
  const exchange = () => believing;
  if (typeof at === "string") {
    return { key: resolve(at), token: "", dials: [() => connect({ path: at })], exchange };
  }
  const { host, port } = at;
  const token = at.token.trim(); // the token's file ends in a newline
  if (!/^[ -~]{0,1000}$/.test(token)) {
    throw new TypeError("the token must be one line of ASCII: give the content of the agent's token file");
  }
  const dials = [() => connect({ host, port, noDelay: true })];
  return { key: JSON.stringify([host, port, token]), token, dials, exchange };
}
