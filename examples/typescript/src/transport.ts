// One call to the agent, over HTTP/JSON.

import { type IncomingMessage, Agent as Pool, type RequestOptions, request } from "node:http";
import { json } from "node:stream/consumers";
import { AgentError } from "./errors.js";
import { type Calls, encode } from "./requests.js";
import { shares, withRoom } from "./sockets.js";
import { Turn } from "./turns.js";

/** The path of the agent's socket, or where it listens and its token. */
export type Address = string | { host: string; port: number; token: string };

/** These may have written if they get no reply. */
const writing = ["Apply", "CallOff", "Commit", "MarkDone", "MarkFailed"];
const holding = ["Commit", "MarkDone", "MarkFailed", "Release", "Renew"];

/**
 * For how many milliseconds after a reply connections are used again. One that has idled may be dead without showing
 * it, and a write into it would be unknown although it never arrived. A busy worker's do not idle.
 */
const freshMs = 20;

export class Transport {
  readonly #at: { socketPath: string } | { host: string; port: number };
  /** Its own and unlimited, since a limit that the program has set would queue a holder behind its waiters. */
  readonly #pool = new Pool({ keepAlive: true, timeout: freshMs, maxSockets: Number.POSITIVE_INFINITY });
  #lastReply = Number.NEGATIVE_INFINITY;
  readonly #token: string = "";
  /** Where the host last answered. Looking up its name needs Node's thread pool, which the program may have filled. */
  #resolved: string | undefined;

  constructor(at: Address) {
    if (typeof at === "string") {
      this.#at = { socketPath: at };
      return;
    }
    this.#at = { host: at.host, port: at.port };
    this.#token = at.token.trim(); // the token's file ends in a newline
    if (!/^[ -~]*$/.test(this.#token)) {
      throw new TypeError("the token must be one line of ASCII: give the content of the agent's token file");
    }
  }

  async call<M extends keyof Calls>(method: M, body: Calls[M][0], signal?: AbortSignal): Promise<Calls[M][1]> {
    const content = encode(body);
    const began = performance.now();
    let waited = 0;
    let sent = false;
    let response: IncomingMessage;
    let reply: { code?: unknown; message?: string; validMs?: string };
    try {
      const { noWait, no_wait } = body as Record<string, unknown>;
      const turn = new Turn(shareOf(method), claimsIn(body), (noWait ?? no_wait) === true);
      [response, reply] = await withRoom(turn, signal, async (opened) => {
        waited = performance.now() - began;
        const incoming = await this.#post(method, content, signal, () => {
          opened();
          sent = true;
        });
        return [incoming, (await json(incoming)) as typeof reply] as const;
      });
      this.#lastReply = performance.now();
      if (response.statusCode !== 200 && typeof reply.code !== "string") {
        throw new Error(`HTTP status ${response.statusCode}`);
      }
    } catch (error) {
      if (!sent && !signal?.aborted) {
        if (error instanceof AgentError) {
          throw error;
        }
        this.#resolved = undefined;
      }
      const cause = signal?.aborted ? signal.reason : error;
      const message = `${sent ? "no reply from" : "cannot reach"} the agent: ${error}`;
      throw new AgentError(sent && writing.includes(method) ? "unknown" : "unavailable", message, { cause });
    }
    if (response.statusCode !== 200) {
      const reason = String(response.headers["lockledger-reason"] ?? "");
      throw new AgentError(String(reply.code), reply.message ?? "", { reason });
    }
    if (reply.validMs !== undefined) {
      // The caller counts the agent's promise from before the wait for a socket.
      reply.validMs = String(Number(reply.validMs) + Math.floor(waited));
    }
    return reply as Calls[M][1];
  }

  /** Sends a request, and calls noteSent once it has a connection. No error after that shows what the agent has. */
  #post(method: string, content: string, signal: AbortSignal | undefined, noteSent: () => void) {
    if (performance.now() - this.#lastReply > freshMs) {
      // A busy event loop has not yet run the pool's timers.
      for (const idle of Object.values(this.#pool.freeSockets).flat()) {
        idle?.destroy();
      }
    }
    const options: RequestOptions = {
      ...this.#at,
      ...(this.#resolved && { host: this.#resolved }),
      agent: this.#pool,
      method: "POST",
      path: `/lockledger.v1.Agent/${method}`,
      headers: { Authorization: `Bearer ${this.#token}`, "Content-Type": "application/json" },
      signal,
    };
    return new Promise<IncomingMessage>((resolve, reject) => {
      const outgoing = request(options, resolve).end(content);
      outgoing.once("socket", (socket) => {
        const connected = () => {
          this.#resolved = socket.remoteAddress;
          noteSent();
        };
        if (socket.pending) {
          socket.once("connect", connected);
        } else {
          connected();
        }
      });
      // It listens for good, since an error that follows an early refusal would otherwise end the process.
      outgoing.on("error", reject);
    });
  }
}

/** Returns the records that a request may wait for, and if it wants each alone. The agent refuses a bad part. */
function claimsIn(body: object): Map<string, boolean> {
  const { exclusive, shared, names, changes } = body as Record<string, unknown>;
  const claims = (lists: unknown[], alone: boolean) =>
    lists
      .filter(Array.isArray)
      .flat()
      .map((part): [string, boolean] => [part?.name ?? part, alone])
      .filter(([name]) => typeof name === "string");
  return new Map([...claims([shared, names], false), ...claims([exclusive, changes], true)]);
}

function shareOf(method: string): number {
  if (holding.includes(method)) {
    return shares.holder;
  }
  return { Watch: shares.watch, Acquire: shares.acquire }[method] ?? shares.waiter;
}
