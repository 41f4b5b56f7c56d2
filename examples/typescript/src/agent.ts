// Takes locks and changes records through `lockledger agent`. Only agents on the network need another package.

import { join } from "node:path";
import { types } from "node:util";
import { Attempts } from "./attempts.js";
import { type BatchJob, BatchStopped, type Outcome, runBatch } from "./batch.js";
import { type Booked, bookedOf, type Job, jobOf } from "./books.js";
import {
  type ChangesOptions,
  type Commit,
  commitsIn,
  contentOf,
  type RawWrite,
  type Written,
  writtenOf,
} from "./changes.js";
import { Instant } from "./clock.js";
import { AgentError, isAboutAnotherID } from "./errors.js";
import type { Bytes } from "./fields.js";
import { beginJob, endJob, Grant, isIncomplete } from "./grant.js";
import { requireValidJob } from "./limits.js";
import { type Granted, Link, within } from "./link.js";
import { type Agents, Network } from "./network.js";
import { firstNotPlain } from "./plain.js";
import {
  type Call,
  type Calls,
  type Change,
  copyOf,
  hasID,
  type Issued,
  type JobID,
  type Locks,
  type Read,
  type Records,
  rowOf,
  textOf,
  withOwnFields,
} from "./requests.js";
import { type Address, localRoute } from "./route.js";
import { Request } from "./wire.js";

export type { Agents, BatchJob, Booked, ChangesOptions, Commit, Job, Outcome, Read, Written };
export { type Address, AgentError, BatchStopped, type Change, Grant, type Issued, type JobID, type Locks };

/** A watch waits so long for each answer of an agent on the network, and makes so many peeks before it gives up. */
const [watchWaitMs, watchPeeks] = [5000, 6];

/** A client of `lockledger agent`. Thousands of its calls can be under way at once. */
export class Agent {
  readonly #link: Link;
  readonly #label: string | undefined;
  readonly #sameMachine: boolean;
  /** Whether the agent is on the network, and must prove what it says. */
  readonly #proof: boolean;
  readonly #grantsCall: Call = (method, body, signal) => this.call(method, body, signal);

  /**
   * Takes the path of the agent's socket, or where it listens and its token.
   *
   * In their place it takes agents on the network and the worker's profile. It then checks every answer. The defaults
   * are LOCKLEDGER_AGENTS and LOCKLEDGER_PROFILE. With no agents, it uses the socket in the profile.
   *
   * `lockledger locks` shows the label beside this client's locks, in place of the agent's own.
   */
  constructor(at: Address | Agents = {}, { label }: { label?: string } = {}) {
    const way = typeof at === "string" || "port" in at ? at : wayOfProfile(at);
    this.#link = Link.of(way instanceof Network ? way : localRoute(way));
    this.#label = label;
    this.#proof = way instanceof Network;
    this.#sameMachine = typeof way === "string";
  }

  /** Makes one of the calls in agent.proto, once. */
  call<M extends keyof Calls>(method: M, body: Calls[M][0], signal?: AbortSignal): Promise<Calls[M][1]> {
    try {
      return this.#link.call(this.#request(method, body), signal) as Promise<Calls[M][1]>;
    } catch (error) {
      return Promise.reject(error);
    }
  }

  #request(method: string, body: object): Request {
    const labelled = this.#label && ["Acquire", "Apply", "Get"].includes(method);
    return new Request(method, labelled ? { label: this.#label, ...withOwnFields(body) } : body);
  }

  /** Reads records at one moment. One that has no value is undefined. */
  async get(names: string[], signal?: AbortSignal): Promise<(string | undefined)[]> {
    return (await this.read(names, signal)).map(({ text }) => text);
  }

  /** Is like get, and also gives each record's version. */
  async read(names: string[], signal?: AbortSignal): Promise<Read[]> {
    const asked = copyOf(names);
    const { records } = await this.call("Get", { names: asked, text: true }, signal);
    return asked.map((name) => readOf(records, name));
  }

  /** Reads a record's last committed value, and waits for no holder. Two peeks are of two moments. */
  async peek(name: string, signal?: AbortSignal): Promise<Read> {
    const { records } = await this.call("Get", { names: [name], text: true, peek: true }, signal);
    return readOf(records, name);
  }

  /** Is like peek, and also returns a file for `lockledger verify`. */
  async peekWithProof(name: string, signal?: AbortSignal): Promise<Read & { proof: Buffer }> {
    const { records, proof } = await this.call("Get", { names: [name], text: true, peek: true, proof: true }, signal);
    return { ...readOf(records, name), proof: Buffer.from(proof ?? "", "base64") };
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

  /** Yields a record's present value, and then each new one. A slow loop gets the latest. */
  async *watch(name: string, signal?: AbortSignal): AsyncGenerator<Written> {
    for (let last: Written | undefined; ; ) {
      const after: { after?: string } = last === undefined ? {} : { after: String(last.version) };
      const wait = (limit?: AbortSignal) => this.call("WatchRecord", { name, ...after, text: true }, limit);
      if (this.#proof && last) {
        await within(watchWaitMs, signal, wait); // an agent on the network only says when to look
      }
      const write = this.#proof ? await this.#peeked(name, signal) : (await wait(signal)).write;
      if (write !== undefined && write.version !== after.after) {
        last = { ...writtenOf(write), old: last?.new };
        yield { ...last };
      }
    }
  }

  /** Asks more than once, since the worker leaves an agent at which calls go on failing. */
  async #peeked(name: string, signal: AbortSignal | undefined): Promise<RawWrite> {
    const peek = (limit: AbortSignal) => this.call("Get", { names: [name], text: true, peek: true }, limit);
    for (let peeks = 0; peeks < watchPeeks; peeks++) {
      const reply = await within(watchWaitMs, signal, peek);
      if (reply) {
        const row = rowOf(reply.records, name);
        return { name, binaryName: "", new: row, version: BigInt(row.version) < 1n << 62n ? row.version : "0" };
      }
    }
    throw new AgentError("unavailable", `no agent has answered a peek for ${(watchWaitMs * watchPeeks) / 1000} s`);
  }

  /** Yields a record's writes from one time up to another, from the agent's --books. */
  async *statement(
    name: string,
    { from, to }: { from?: Issued | undefined; to?: Issued | undefined } = {},
    signal?: AbortSignal,
  ): AsyncGenerator<Booked> {
    const stamp = (time: Issued) => (typeof time === "string" ? time : time.toISOString());
    const period = {
      ...(from === undefined ? {} : { fromTime: stamp(from) }),
      ...(to === undefined ? {} : { toTime: stamp(to) }),
    };
    let after = "";
    do {
      const page = await this.call("Statement", { name, ...period, after, text: true, proof: this.#proof }, signal);
      yield* page.lines.map(bookedOf);
      after = page.next;
    } while (after !== "");
  }

  /** Returns how the job with an id ended, when, and what it wrote, from the agent's --books. */
  async job(once: string, signal?: AbortSignal): Promise<Job> {
    const { job, earlier } = await this.call("Job", { once, text: true, proof: this.#proof }, signal);
    return jobOf(job, earlier);
  }

  /** Returns a cursor for changes that follows every commit so far. */
  async cursor(signal?: AbortSignal): Promise<string> {
    // Any moment during the call will do, and with a wrong clock a time of day could be just before it.
    const request = { prefix: "", after: "", untilNow: true, sinceUs: 0, text: true } as const;
    return (await this.#page(request, new Instant(), signal)).cursor;
  }

  /**
   * Yields each commit after cursor that has written under prefix, once, and then waits for more.
   * An empty cursor starts now. It outlasts a restart of the agent.
   */
  changes(prefix: string, cursor = "", options: ChangesOptions = {}): AsyncGenerator<Commit> {
    const called = new Instant();
    const first = { prefix, after: "", untilNow: options.untilNow ?? false, text: true } as const;
    // By the time of the loop, the witnesses may have forgotten where it starts. After a failure it asks for itself.
    const early = cursor ? undefined : this.#page(first, called, options.signal).catch(() => undefined);
    return this.#commits(prefix, cursor, options, called, early);
  }

  async *#commits(
    prefix: string,
    cursor: string,
    options: ChangesOptions,
    called: Instant,
    early?: Promise<Calls["Changes"][1] | undefined>,
  ): AsyncGenerator<Commit> {
    const { untilNow = false, progress = false, retryForMs = 60_000, signal } = options;
    for (let after = cursor, told = "", loop = "", done = false; !done; ) {
      const attempts = new Attempts(false, retryForMs, signal);
      const request = { prefix, after, untilNow, loop, text: true } as const;
      const page = (!after && (await early)) || (await attempts.run(() => this.#page(request, called, signal)));
      yield* commitsIn(page, progress && page.cursor !== told);
      [after, told, loop, done] = [page.cursor, page.cursor, page.loop, page.done];
    }
  }

  /** Makes all the changes or none, in one round, and returns the new values. It retries as update does. */
  async apply(
    changes: Change[],
    id?: string | JobID,
    retryForMs = 60_000,
    signal?: AbortSignal,
  ): Promise<Map<string, string | undefined>> {
    return valuesIn(await this.#repeat("Apply", { ...jobID(id), changes, text: true }, retryForMs, signal));
  }

  /**
   * Applies jobs in order, so that each may depend on those before it, and returns an outcome for each.
   *
   * A job runs once the one before it is done, refused by a condition, failed or called off. Any other error throws
   * BatchStopped: repeat the whole batch then. If any job is invalid or has no id, none runs.
   */
  async batch(jobs: BatchJob[], retryForMs = 60_000, signal?: AbortSignal): Promise<Outcome[]> {
    const bodyOf = (job: BatchJob) => ({ ...job, text: true }) as const;
    jobs = copyOf(jobs);
    for (const job of jobs) {
      requireValidJob(this.#request("Apply", bodyOf(job)).fields);
    }
    let last: { request: Request; reply: Promise<unknown> } | undefined; // the latest job of the line
    const inTurn = async (job: BatchJob, line: Bytes, place: number) => {
      const [before, request] = [place > 0 ? last : undefined, this.#request("Apply", bodyOf(job))];
      const reply = this.#link.call(request.takeTurn(line, place), signal);
      last = { request, reply };
      await Promise.allSettled([before?.reply, reply]);
      if (before?.request.proved) {
        await request.proved?.checkTurn(before.request.proved);
      }
      return await reply;
    };
    return await runBatch(jobs, async (job, turn) => {
      const reply = turn ? inTurn(job, ...turn) : this.#repeat("Apply", bodyOf(job), retryForMs, signal);
      return valuesIn((await reply) as Calls["Apply"][1]);
    });
  }

  /**
   * Makes sure that a job will never run. It may be repeated. It throws already_exists if the job is done, and the
   * reason may-have-run if `run --once` has started it.
   */
  async callOff(id: string | JobID, retryForMs = 60_000, signal?: AbortSignal): Promise<void> {
    await this.#repeat("CallOff", jobID(id), retryForMs, signal);
  }

  /** Waits for the locks. The grant renews itself until it is committed, released or lost. */
  async acquire(locks: Locks, signal?: AbortSignal): Promise<Grant> {
    return await this.#acquire(copyOf(locks), signal);
  }

  /**
   * Runs job under the locks and commits what it has set, or nothing if it throws. Returns job's result.
   *
   * The job is over when it returns, or when the promise that it returns has settled. Its result must be plain
   * data, and if it writes or has an id, it must set, delete or keep each of its exclusive records. Otherwise nothing
   * is written, its `once` id is marked as failed, and update throws a TypeError. The signal ends the wait for the locks.
   *
   * After a passing failure it starts again, so job may run more than once, unless it has itself ended the grant.
   * A commit that may have been saved is retried only with `once`.
   */
  async update<T>(
    locks: Locks,
    job: (grant: Grant) => T | Promise<T>,
    retryForMs = 60_000,
    signal?: AbortSignal,
  ): Promise<T> {
    if (types.isGeneratorFunction(job as unknown)) {
      throw new TypeError("job must not be a generator function, since calling one would not run it");
    }
    locks = copyOf(locks);
    if (hasID(locks) && !locks.exclusive?.length && !locks.shared?.length) {
      throw new AgentError("invalid_argument", "update needs a record: for an id alone, use callOff or markDone");
    }
    const attempts = new Attempts(hasID(locks), retryForMs, signal);
    let refusal: TypeError | undefined; // once it is set, further attempts only mark the id

    const attempt = async (): Promise<T> => {
      const grant = await this.#acquire(locks, signal, true);
      try {
        attempts.doubt = undefined; // the id is still free, so no earlier commit was saved
        grant[beginJob](locks.exclusive ?? []);
        try {
          if (!refusal) {
            attempts.inJob = true;
            const returned = job(grant);
            const result = (types.isPromise(returned) ? await returned : returned) as T; // await would run any `then`
            refusal = grant[endJob]() ? refusalOf(result) : undefined;
            attempts.inJob = grant.released;
            if (!refusal) {
              await grant.commit();
              return result;
            }
          }
        } catch (error) {
          // That refusal comes from this commit, or from the job's own.
          if (!grant[isIncomplete](error)) {
            throw error;
          }
          [refusal, attempts.inJob] = [error, false];
        }
        if (hasID(locks)) {
          await grant.markFailed();
        }
        throw refusal;
      } catch (error) {
        // The caller would take an answer such as already_exists for this job's own.
        if (hasID(locks) && isAboutAnotherID(error, grant)) {
          throw new Error(`the job has failed on an answer about another id: ${error}`, { cause: error });
        }
        throw error;
      } finally {
        await grant.release();
      }
    };

    try {
      return await attempts.run(attempt);
    } catch (error) {
      if (!refusal || !(error instanceof AgentError)) {
        throw error;
      }
      if (error.reason === "job-failed") {
        throw refusal; // an attempt without a reply has marked it
      }
      throw new TypeError(`${refusal.message}. Its id may not be marked as failed: ${error.message}`, { cause: error });
    }
  }

  #repeat<M extends "Apply" | "CallOff">(method: M, body: Calls[M][0], retryForMs: number, signal?: AbortSignal) {
    body = copyOf(body);
    const attempts = new Attempts(hasID(body), retryForMs, signal);
    return attempts.run(() => this.call(method, body, signal));
  }

  /** Without a cursor, the page has that of when its reader was called, however long the agent has been away since. */
  async #page(request: Calls["Changes"][0], called: Instant, signal?: AbortSignal) {
    if (request.after) {
      return this.call("Changes", request, signal);
    }
    const readClock = async () => Number((await this.call("Stamp", {}, signal)).nowUs) / 1000;
    const since = await called.byClock(readClock, this.#sameMachine);
    const start = { sinceUs: Math.floor(1000 * since), ageMs: Math.floor(called.age()) };
    return this.call("Changes", { ...start, ...request }, signal);
  }

  async #acquire(locks: Locks, signal?: AbortSignal, repeatable = false): Promise<Grant> {
    const reply = await this.call("Acquire", Object.assign({}, locks, { text: true, repeatable } as const), signal);
    return new Grant(this.#grantsCall, (reply as Granted).hold, reply.records);
  }
}

/** The changes are saved, so nothing may throw now. Only a field that Change lacks can have made a value bytes. */
const valuesIn = ({ records }: Calls["Apply"][1]) =>
  new Map(Object.entries(records).map(([name, row]) => [name, contentOf(row) as string | undefined]));

/** Returns the way to the agents, or else the path of the profile's socket. */
function wayOfProfile({ agents, profile = process.env.LOCKLEDGER_PROFILE, ...others }: Agents): Network | string {
  if (!profile || Object.keys(others).length > 0) {
    throw new TypeError("give the agent's address, or agents and a profile, or set LOCKLEDGER_PROFILE");
  }
  const listed = agents ?? process.env.LOCKLEDGER_AGENTS?.match(/[^,\s]+/g);
  return listed ? new Network(listed, profile) : join(profile, "agent.sock");
}

/** Takes an id that is given alone or with its date. Anything else, such as a misspelt date, is for the agent to refuse. */
function jobID(id: string | JobID | undefined): JobID {
  const isPair = typeof id === "object" && id !== null && ("once" in id || "issued" in id);
  return isPair ? withOwnFields(id) : { once: id as string | undefined };
}

/** Returns why a job that has returned may not be whole, or undefined if it can be committed. */
function refusalOf(result: unknown): TypeError | undefined {
  const kind = firstNotPlain(result);
  return kind === undefined
    ? undefined
    : new TypeError(`a job must return plain data, not a value of type ${kind}, so no record was written`);
}

function readOf(records: Records, name: string): Read {
  return { text: textOf(records, name), version: BigInt(rowOf(records, name).version) };
}
