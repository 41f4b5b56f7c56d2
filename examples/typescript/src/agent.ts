// A client of `lockledger agent`, over HTTP/JSON. It needs only Node: copy this file into your worker.

import { once } from "node:events";
import { type IncomingMessage, type RequestOptions, request } from "node:http";
import { uptime } from "node:os";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { types } from "node:util";

export interface Locks {
  exclusive?: string[];
  shared?: string[];
  once?: string;
  noWait?: boolean;
  holdMs?: number;
  leaseMs?: number;
  maxAgeMs?: number;
}

/** One change of Apply, with any conditions. */
export type Change = { name: string; ifVersion?: bigint; ifExists?: boolean } & (
  | { add: bigint; atLeast?: bigint }
  | { text: string }
  | { delete: true }
);

// JSON carries 64-bit numbers as strings.
interface Row {
  text?: string;
  bytes?: string;
  version: string;
  token: string;
}
type Records = Record<string, Row>;
type Write = { name: string } & ({ text: string } | { delete: true });

interface Age {
  firstTried?: { stamp: string; ageMs: number };
}

interface Calls {
  Acquire: [Locks & Age & { text: true }, { grant: string; records: Records; validMs: string }];
  Get: [{ names: string[]; text: true }, { records: Records }];
  Apply: [Age & { changes: Change[]; once: string | undefined; text: true }, { records: Records }];
  List: [{ prefix: string; after: string }, { names: string[]; binaryNames: string[]; next: string }];
  Commit: [{ grant: string; writes: Write[] }, object];
  Release: [{ grant: string }, object];
  Renew: [{ grant: string }, { validMs: string }];
  Watch: [{ grant: string }, { lost: boolean }];
  Stamp: [object, { stamp: string }];
}

export class AgentError extends Error {
  /** With already_exists: the id was committed alone, and no record written under it. */
  calledOff = false;

  constructor(
    readonly code: string,
    message: string,
    options?: ErrorOptions,
  ) {
    super(`${code}: ${message}`, options);
  }
}

/** After these, a job has written nothing and may succeed if it is run again. */
const passing = ["aborted", "unavailable", "not_found"];

let slept = Number.NEGATIVE_INFINITY;

/** Milliseconds that run on while the machine sleeps, as leases do. The uptime counts that, but is too coarse alone. */
function now(): number {
  const up = uptime() * 1000;
  const awake = performance.now();
  slept = Math.max(slept, up - awake);
  return awake + slept;
}

export class Agent {
  private readonly target: RequestOptions;

  /** Takes the path of the agent's socket, or where it listens and its token. */
  constructor(at: string | { host: string; port: number; token: string }) {
    this.target =
      typeof at === "string"
        ? { socketPath: at }
        : { host: at.host, port: at.port, headers: { Authorization: `Bearer ${at.token}` } };
  }

  async call<M extends keyof Calls>(method: M, body: Calls[M][0], signal?: AbortSignal): Promise<Calls[M][1]> {
    const sent = request({
      ...this.target,
      method: "POST",
      path: `/lockledger.v1.Agent/${method}`,
      headers: { ...this.target.headers, "Content-Type": "application/json" },
      signal,
    }).end(JSON.stringify(body, (_, value) => (typeof value === "bigint" ? String(value) : value)));
    sent.on("error", () => {}); // one that follows an early refusal would end the process
    let response: IncomingMessage;
    let reply: unknown;
    try {
      [response] = await once(sent, "response");
      reply = await json(response);
    } catch (error) {
      const code = method === "Commit" || method === "Apply" ? "unknown" : "unavailable";
      throw new AgentError(code, String(error), { cause: error });
    }
    if (response.statusCode !== 200) {
      const { code, message } = reply as { code: string; message: string };
      const error = new AgentError(code, message);
      error.calledOff = response.headers["lockledger-called-off"] === "yes";
      throw error;
    }
    return reply as Calls[M][1];
  }

  /** Reads records at one moment. One that has no value is undefined. */
  async get(names: string[], signal?: AbortSignal): Promise<(string | undefined)[]> {
    const { records } = await this.call("Get", { names, text: true }, signal);
    return names.map((name) => textOf(records, name));
  }

  /** Makes all the changes or none, in one round, and returns the new values. It retries as update does. */
  apply(changes: Change[], once?: string, retryForMs = 60_000): Promise<Map<string, string | undefined>> {
    return repeat(once, retryForMs, ["already_exists", "failed_precondition"], async ({ since }) => {
      const age = await this.age(once, since);
      const { records } = await this.call("Apply", { changes, once, ...age, text: true });
      return new Map(Object.keys(records).map((name) => [name, textOf(records, name)]));
    });
  }

  /** Yields the names that start with prefix and have a value, in order. */
  async *names(prefix: string, signal?: AbortSignal): AsyncGenerator<string> {
    let after = "";
    do {
      const page = await this.call("List", { prefix, after }, signal);
      if (page.binaryNames.length > 0) {
        throw new Error(`a name that starts with ${prefix} is not text`);
      }
      yield* page.names;
      after = page.next;
    } while (after !== "");
  }

  /** Waits for the locks. The grant renews itself until it is committed, released or lost. */
  acquire(locks: Locks, signal?: AbortSignal): Promise<Grant> {
    return this.take(locks, now(), signal);
  }

  /** Lets the agent refuse an attempt whose id may have lapsed, however long it is on its way. */
  private async age(id: string | undefined, since: number, signal?: AbortSignal): Promise<Age> {
    if (!isID(id)) {
      return {};
    }
    const { stamp } = await this.call("Stamp", {}, signal); // before the age is measured
    return { firstTried: { stamp, ageMs: Math.ceil(now() - since) } };
  }

  private async take(locks: Locks, since: number, signal?: AbortSignal): Promise<Grant> {
    const age = await this.age(locks.once, since, signal);
    const sent = now();
    const { grant, records, validMs } = await this.call("Acquire", { ...locks, ...age, text: true }, signal);
    return new Grant(this, grant, records, sent + Number(validMs));
  }

  /**
   * Runs job under the locks and commits what it has set, or nothing if it throws. After a passing failure it
   * starts again, so job may run more than once, unless it has itself committed or released. A commit that may have
   * been saved is retried only with `once`, and within the cluster's retention.
   *
   * If job has set nothing and returns a generator, that is the rest of the job, unless it is from `names`. It is
   * read to its end under the locks, its promises are awaited, and the caller gets a generator of what it gave.
   */
  update<T>(locks: Locks, job: (grant: Grant) => T | Promise<T>, retryForMs = 60_000): Promise<T> {
    return repeat(locks.once, retryForMs, ["already_exists"], async (attempts) => {
      if (types.isGeneratorFunction(job as unknown)) {
        throw new TypeError("job must not be a generator: this one has not run, and nothing was committed");
      }
      const sent = now();
      const grant = await this.take(locks, attempts.since);
      try {
        attempts.doubt = undefined; // the id is still free, so no earlier commit was saved
        attempts.since = sent;
        attempts.inJob = true;
        const returned = await job(grant);
        const result = grant.untouched ? await finish(returned, grant) : returned;
        attempts.inJob = grant.released;
        await grant.commit();
        return result;
      } finally {
        await grant.release();
      }
    });
  }
}

/** Runs a lazy result. Nothing shows whether the job's work came before it or is in it, and this suits both. */
async function finish<T>(result: T, grant: Grant): Promise<T> {
  if (!types.isGeneratorObject(result) || Object.getPrototypeOf(result) === Agent.prototype.names.prototype) {
    return result;
  }
  const items: unknown[] = [];
  let step = await result.next();
  for (; !step.done; step = await result.next()) {
    items.push(step.value);
  }
  // A plain generator does not wait for the work that it has begun. If that sets nothing, its failure is the caller's.
  const outcomes = await Promise.allSettled([...items, step.value].filter(types.isPromise));
  const failure = outcomes.find((outcome) => outcome.status === "rejected");
  if (failure && !grant.untouched) {
    throw failure.reason;
  }
  function* replay() {
    yield* items;
    return step.value;
  }
  async function* replayAsync() {
    return yield* replay();
  }
  return (Symbol.asyncIterator in result ? replayAsync() : replay()) as T;
}

interface Attempts {
  /** The outcome of a write that may have been saved. */
  doubt: AgentError | undefined;
  /** A commit with the id may have been saved from then on. */
  since: number;
  /** An error is the caller's own. */
  inJob: boolean;
}

/** The agent takes a null, as from JSON, for no id. */
const isID = (id: unknown) => typeof id === "string";

/** Repeats a job for as long as that is safe. The settled codes hold for every attempt under one id. */
async function repeat<T>(
  id: string | undefined,
  forMs: number,
  settled: string[],
  attempt: (a: Attempts) => Promise<T>,
): Promise<T> {
  const start = now();
  const attempts: Attempts = { doubt: undefined, since: start, inJob: false };
  for (;;) {
    try {
      return await attempt(attempts);
    } catch (error) {
      if (attempts.inJob || !(error instanceof AgentError) || settled.includes(error.code)) {
        throw error;
      }
      attempts.doubt = error.code === "unknown" ? error : attempts.doubt;
      const retry = error.code === "unknown" ? isID(id) : passing.includes(error.code);
      if (!retry || now() - start > forMs) {
        throw attempts.doubt ?? error; // any other error would say that nothing was written
      }
    }
    await sleep(100);
  }
}

function rowOf(records: Records, name: string): Row {
  const row = Object.hasOwn(records, name) ? records[name] : undefined;
  if (row === undefined) {
    throw new Error(`the grant does not hold ${name}`);
  }
  return row;
}

function textOf(records: Records, name: string): string | undefined {
  const row = rowOf(records, name);
  if (row.bytes !== undefined) {
    throw new Error(`the value of ${name} is not text`);
  }
  return row.text;
}

export class Grant {
  private readonly losing = new AbortController();
  // A list, so that the agent sees and refuses a record that is set twice.
  private readonly writes: Write[] = [];
  private ended = false;
  private watching = false;
  /** The commit that is on its way, or is or may be saved. */
  private committing: Promise<void> | undefined;
  /** Given back without a commit, before it was lost. */
  released = false;
  private stopAt = 0;
  private renewal?: NodeJS.Timeout;
  private expiry?: NodeJS.Timeout;

  constructor(
    private readonly agent: Agent,
    private readonly grant: string,
    private readonly records: Records,
    validUntil: number,
  ) {
    this.watch();
    this.trust(validUntil);
  }

  private watch(): void {
    this.watching = true;
    this.agent.call("Watch", { grant: this.grant }, this.losing.signal).then(
      () => this.lose(),
      (error: AgentError) => {
        this.watching = false;
        // An agent that is full still holds the locks. One that gives no answer has died.
        if (error.code !== "unavailable" || error.cause !== undefined) {
          this.lose();
        }
      },
    );
  }

  /** Aborts before anyone else can have the records, or once the grant has ended. */
  get lost(): AbortSignal {
    if (now() >= this.stopAt) {
      this.lose(); // a busy event loop has not yet run the timer
    }
    return this.losing.signal;
  }

  // The timer covers an agent that hangs, and so never answers Watch.
  private trust(until: number): void {
    const left = until - now();
    clearTimeout(this.expiry);
    if (!this.losing.signal.aborted) {
      this.stopAt = until - left / 10;
      this.expiry = setTimeout(() => this.lose(), left * 0.9);
      this.renewal = setTimeout(() => this.renew(until), left / 3);
    }
  }

  private renew(promised: number): void {
    if (!this.watching) {
      this.watch();
    }
    const sent = now();
    this.agent.call("Renew", { grant: this.grant }, this.losing.signal).then(
      ({ validMs }) => this.trust(sent + Number(validMs)),
      () => this.trust(promised), // which still stands, so there is time to try again
    );
  }

  private lose(): void {
    clearTimeout(this.renewal);
    clearTimeout(this.expiry);
    this.losing.abort();
  }

  /** Returns the value as it was granted: undefined for a record that has none. */
  text(name: string): string | undefined {
    return textOf(this.records, name);
  }

  /** Returns the fencing token: a later holder has a higher one. */
  token(name: string): bigint {
    return BigInt(rowOf(this.records, name).token);
  }

  /** Gives the value that commit will write. If a record is set twice, the commit fails. */
  set(name: string, text: string): void {
    this.write({ name, text });
  }

  /** Has commit remove the value. */
  delete(name: string): void {
    this.write({ name, delete: true });
  }

  /** Nothing has been set, deleted, committed or released. */
  get untouched(): boolean {
    return this.writes.length === 0 && !this.ended && !this.committing;
  }

  private write(write: Write): void {
    if (this.ended || this.committing) {
      throw new Error(`${write.name} is changed after the grant has ended`);
    }
    this.writes.push(write);
  }

  /** Saves all that has been set, or none of it: none once `lost` has aborted. A repeat has the first one's outcome. */
  commit(): Promise<void> {
    this.committing ??= this.save().catch((error) => {
      if (error instanceof AgentError && error.code !== "unknown") {
        this.committing = undefined;
      }
      throw error;
    });
    return this.committing;
  }

  private async save(): Promise<void> {
    if (this.released) {
      throw new AgentError("not_found", "the grant has been released, so nothing was written");
    }
    // The agent holds on for longer, and would save the part of a job that stopped for the loss.
    // One that has only kept the event loop busy is whole, and the agent knows whether the locks have lasted.
    if (this.losing.signal.aborted) {
      await this.release();
      throw new AgentError("aborted", "the grant is lost");
    }
    await this.agent.call("Commit", { grant: this.grant, writes: this.writes });
    this.ended = true;
    this.lose();
  }

  /** Does nothing after a commit, and never fails: without renewals the locks go anyway. */
  async release(): Promise<void> {
    if (!this.ended) {
      this.ended = true;
      this.released = !this.lost.aborted;
      this.lose();
      await this.agent.call("Release", { grant: this.grant }, AbortSignal.timeout(5000)).catch(() => {});
    }
  }
}
