// Makes each call on a stream that works.

import { Choice } from "./choice.js";
import { recently } from "./clock.js";
import { AgentError, holdsNothing, maybeOwnLocks } from "./errors.js";
import { callOff } from "./marks.js";
import type { Route } from "./route.js";
import { type Call, Elsewhere, type Hold, type Stream } from "./stream.js";
import { kinds, Request } from "./wire.js";

/** The reply of Acquire. */
export class Granted {
  readonly grant: string;
  readonly records: unknown;
  readonly proof: unknown;
  readonly #hold: Hold;

  constructor(
    { records, proof }: { records?: unknown; proof?: unknown },
    hold: Hold,
    readonly validMs: string,
  ) {
    this.grant = hold.name;
    this.records = records;
    this.proof = proof;
    this.#hold = hold;
  }

  get hold(): Hold {
    return this.#hold;
  }
}

const links = new Map<string, Link>();

/** This thread's streams along one route. */
export class Link {
  readonly #route: Route;
  readonly #holds = new Map<string, Hold>();
  readonly #choice: Choice;

  private constructor(route: Route) {
    route.open?.();
    this.#route = route;
    this.#choice = new Choice(route, this.#holds);
  }

  static of(route: Route): Link {
    const link = links.get(route.key) ?? new Link(route);
    links.set(route.key, link);
    return link;
  }

  /** Returns the reply, or throws an AgentError. It moves to another stream only if that can repeat no write. */
  call(request: Request, signal: AbortSignal | undefined): Promise<object> {
    const checksMarks = request.kind === kinds.CallOff && this.#route.admit;
    return checksMarks ? this.#callOff(request, signal) : this.#call(request, signal);
  }

  async #callOff(request: Request, signal: AbortSignal | undefined): Promise<object> {
    await callOff(request.fields.once ?? "", !!request.fields.issued, async (method, id) => {
      const reply = await this.#call(request.aboutID(method, id), signal);
      if (reply instanceof Granted) {
        reply.hold.stream.discard(reply.hold);
      }
    });
    return {};
  }

  async #call(request: Request, signal: AbortSignal | undefined): Promise<object> {
    const began = recently();
    const hold = request.grant === undefined ? undefined : this.#holds.get(request.grant);
    if (request.grant !== undefined && !hold) {
      throw new AgentError("not_found", "the grant has ended");
    }
    if (hold && request.method === "Watch") {
      return watch(hold, signal);
    }
    for (let movesLeft = this.#route.dials.length, sentBefore = false; ; movesLeft--) {
      if (signal?.aborted) {
        throw gaveUp(signal);
      }
      const exchange = this.#route.exchange(request, hold);
      const stream = hold?.stream ?? this.#choice.stream();
      const call = stream.submit(request, hold, exchange.nonce);
      const forget = signal && onAbort(signal, () => giveUp(stream, call, signal));
      try {
        const body = await call.answer();
        const outcome = exchange.outcome(stream, call, body);
        const reply = outcome instanceof Promise ? await outcome : outcome;
        if (request.kind === kinds.Acquire && call.hold?.stale) {
          await this.#renewBeforeUse(call.hold, signal);
        }
        return withGrant(call, reply, body, began);
      } catch (error) {
        if (!(error instanceof Elsewhere)) {
          stream.discard(request.kind === kinds.Acquire ? call.hold : undefined);
          const reason = error instanceof AgentError && error.reason;
          if (!sentBefore && (reason === "full" || reason === "frozen")) {
            holdsNothing.add(error as AgentError);
          }
          throw sentBefore && reason === "busy" ? maybeOwnLocks() : error;
        }
        sentBefore ||= call.sent > 0;
        if (movesLeft === 0) {
          if (!sentBefore) {
            holdsNothing.add(error.error);
          }
          throw error.error;
        }
      } finally {
        forget?.();
        if (exchange.nonce && call.sent && !hold) {
          this.#choice.note(stream, exchange.served === true);
        }
      }
    }
  }

  async #renewBeforeUse(hold: Hold, signal: AbortSignal | undefined): Promise<void> {
    try {
      await this.#call(new Request("Renew", { grant: hold.name }), signal);
    } catch (cause) {
      hold.stream.discard(hold);
      const why = `the grant could not be renewed after its wait: ${cause}`;
      throw new Elsewhere(new AgentError("unavailable", why, { cause }));
    }
  }
}

/** Adds the agent's promise, which the caller counts from before the call was sent. */
function withGrant({ request, hold, sent }: Call, reply: object, body: Buffer, began: number): object {
  if (request.kind === kinds.Acquire && hold) {
    return new Granted(reply, hold, String(Math.floor(hold.until - began)));
  }
  return request.kind === kinds.Renew ? { validMs: String(body.readUInt32BE() + Math.floor(sent - began)) } : reply;
}

/** Gives a call up and picks its error in one step, so that a call which is said to be unsent stays so. */
function giveUp(stream: Stream, call: Call, signal: AbortSignal): void {
  const { waiter } = call;
  if (waiter && stream.awaits(call)) {
    stream.abandon(call);
    waiter.reject(call.unanswered(signal.reason));
  }
}

/** Makes a call that writes nothing, and returns undefined if that has no answer in time. */
export async function within<T>(
  ms: number,
  signal: AbortSignal | undefined,
  call: (limit: AbortSignal) => Promise<T>,
): Promise<T | undefined> {
  if (signal?.aborted) {
    throw gaveUp(signal);
  }
  const limit = new AbortController();
  const timer = setTimeout(() => limit.abort(), ms);
  const forget = signal && onAbort(signal, () => limit.abort(signal.reason));
  try {
    return await call(limit.signal);
  } catch (error) {
    if (limit.signal.aborted && !signal?.aborted) {
      return undefined;
    }
    throw error;
  } finally {
    clearTimeout(timer);
    forget?.();
  }
}

const gaveUp = ({ reason }: AbortSignal) =>
  new AgentError("unavailable", `the call was given up: ${reason}`, { cause: reason });

/** Answers Watch, which the stream does not need. */
function watch(hold: Hold, signal: AbortSignal | undefined): Promise<object> {
  return new Promise((resolve, reject) => {
    const forget = signal && onAbort(signal, () => reject(gaveUp(signal)));
    hold.onEnd.push(() => resolve({ lost: hold.lost }), forget ?? (() => {}));
    if (signal?.aborted) {
      reject(gaveUp(signal));
    }
  });
}

const reactions = new WeakMap<AbortSignal, Set<() => void>>();

/** Gives a signal only one listener, since Node warns of many. It returns how to undo this. */
function onAbort(signal: AbortSignal, react: () => void): () => void {
  const all = reactions.get(signal) ?? new Set();
  if (all.add(react).size === 1) {
    reactions.set(signal, all);
    signal.addEventListener("abort", reactTo);
  }
  return () => {
    if (all.delete(react) && all.size === 0) {
      signal.removeEventListener("abort", reactTo);
    }
  };
}

function reactTo({ target }: Event): void {
  for (const react of reactions.get(target as AbortSignal) ?? []) {
    react();
  }
}
