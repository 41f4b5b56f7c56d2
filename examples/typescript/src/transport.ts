// One call to the agent, over HTTP/JSON, on a connection of its own.
//
// It uses none of Node's pools of connections. The program may have limited the global one, and in any pool a
// connection can be dead without showing it, so that a write which never left could not be told from a lost one.

import { once } from "node:events";
import { type IncomingMessage, request } from "node:http";
import { connect, type Socket } from "node:net";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { AgentError } from "./errors.js";
import { type Calls, encode } from "./requests.js";
import { type Room, shares, tryRoom } from "./sockets.js";

/** The path of the agent's socket, or where it listens and its token. */
export type Address = string | { host: string; port: number; token: string };

/** These may have written if they get no reply. */
const writing = ["Apply", "CallOff", "Commit", "MarkDone", "MarkFailed"];
const holding = ["Commit", "MarkDone", "MarkFailed", "Release", "Renew"];

export class Transport {
  readonly #at: { path: string } | { host: string; port: number };
  readonly #token: string = "";
  /** Where the host last answered. Looking up its name needs Node's thread pool, which the program may have filled. */
  #resolved: string | undefined;

  constructor(at: Address) {
    if (typeof at === "string") {
      this.#at = { path: at };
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
    const names = namesIn(body);
    let room: Room | undefined;
    let socket: Socket | undefined;
    let sent = false;
    let response: IncomingMessage;
    let reply: { code?: unknown; message?: string };
    const hangUp = () => socket?.destroy(new Error("the caller has given up"));
    signal?.addEventListener("abort", hangUp);
    try {
      room = await awaitRoom(method, names, signal);
      signal?.throwIfAborted();
      socket = connect({ ...this.#at, ...(this.#resolved && { host: this.#resolved }) });
      socket.on("error", () => {}); // one that follows an early refusal would end the process
      await once(socket, "connect");
      room.opened();
      this.#resolved = socket.remoteAddress;
      signal?.throwIfAborted();
      sent = true;
      response = await this.#post(socket, method, content);
      reply = (await json(response)) as typeof reply;
      if (response.statusCode !== 200 && typeof reply.code !== "string") {
        throw new Error(`HTTP status ${response.statusCode}`);
      }
    } catch (error) {
      if (!sent && !signal?.aborted) {
        this.#resolved = undefined;
      }
      const cause = signal?.aborted ? signal.reason : error;
      const message = `${sent ? "no reply from" : "cannot reach"} the agent: ${error}`;
      throw new AgentError(sent && writing.includes(method) ? "unknown" : "unavailable", message, { cause });
    } finally {
      signal?.removeEventListener("abort", hangUp);
      socket?.destroy();
      room?.free();
    }
    if (response.statusCode !== 200) {
      const reason = String(response.headers["lockledger-reason"] ?? "");
      throw new AgentError(String(reply.code), reply.message ?? "", { reason });
    }
    return reply as Calls[M][1];
  }

  #post(socket: Socket, method: string, content: string): Promise<IncomingMessage> {
    const headers = { Host: "agent", Authorization: `Bearer ${this.#token}`, "Content-Type": "application/json" };
    return new Promise((resolve, reject) => {
      const path = `/lockledger.v1.Agent/${method}`;
      request({ createConnection: () => socket, method: "POST", path, headers }, resolve)
        .on("error", reject)
        .end(content);
    });
  }
}

/** Returns the records that a request may wait for. The agent will refuse any part that is malformed. */
function namesIn(body: object): string[] {
  const { exclusive, shared, names, changes } = body as Record<string, unknown>;
  const parts = [exclusive, shared, names, changes].filter(Array.isArray).flat();
  return parts.map((part) => part?.name ?? part).filter((name) => typeof name === "string");
}

/** Asks again after ever longer pauses, since nothing announces that the process has closed a file. */
async function awaitRoom(method: string, names: string[], signal?: AbortSignal): Promise<Room> {
  const share = holding.includes(method) ? shares.holder : method === "Watch" ? shares.watch : shares.waiter;
  for (let longest = 10; ; longest = share === shares.holder ? longest : Math.min(2 * longest, 1000)) {
    const room = tryRoom(share, names);
    if (room) {
      return room;
    }
    await sleep(Math.random() * longest, undefined, { signal });
  }
}
