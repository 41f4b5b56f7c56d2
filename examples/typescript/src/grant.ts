// Locks that are held, and the writes to be made under them.

import { AgentError, noteGrant } from "./errors.js";
import { Loss } from "./loss.js";
import { type Call, type Records, rowOf, textOf, type Write } from "./requests.js";
import type { Hold } from "./stream.js";

type Saving = "Commit" | "MarkDone" | "MarkFailed";

/** The keys of methods that only `update` calls. */
export const beginJob = Symbol("beginJob");
export const endJob = Symbol("endJob");
export const isIncomplete = Symbol("isIncomplete");

/** Locks that are held. Its state is private, so a copy that is sent to another thread or process can do nothing. */
export class Grant {
  readonly #call: Call;
  readonly #hold: Hold;
  readonly #records: Records;
  readonly #loss: Loss;
  /** A list, so that the agent sees and refuses a record that is set twice. */
  readonly #writes: Write[] = [];
  /** A record that the job has asked for in vain. That step has failed, even if the job hides it. */
  #missed: string | undefined;
  readonly #kept = new Set<string>();
  /** The exclusive records of a job of `update`. */
  #toAccountFor: string[] = [];
  /** Why commit has refused that job. */
  #incomplete: TypeError | undefined;
  #jobOver = false;
  #ended = false;
  /** The call that saves the grant's outcome: it is on its way, or is or may be saved. */
  #saving: { method: Saving; outcome: Promise<void> } | undefined;
  /** Given back without a commit, before it was lost. */
  released = false;

  constructor(call: Call, hold: Hold, records: Records) {
    this.#call = call;
    this.#hold = hold;
    this.#records = records;
    this.#loss = new Loss(call, hold);
  }

  /** Aborts before anyone else can have the records, or once the grant has ended. */
  get lost(): AbortSignal {
    return this.#loss.signal;
  }

  /** Returns the value as it was granted: undefined for a record that has none. */
  text(name: string): string | undefined {
    return this.#read(textOf, name);
  }

  /** Returns the fencing token: a later holder has a higher one. */
  token(name: string): bigint {
    return BigInt(this.#read(rowOf, name).token);
  }

  /** Returns the version as it was granted. Each write gives a new one. */
  version(name: string): bigint {
    return BigInt(this.#read(rowOf, name).version);
  }

  /** Returns a file for `lockledger verify`, with the grant and any commit. It needs agents on the network. */
  proof(): Uint8Array {
    if (!this.#hold.checks) {
      throw new Error("only agents on the network give each grant a proof");
    }
    return this.#hold.checks.proofFile();
  }

  #read<T>(read: (records: Records, name: string) => T, name: string): T {
    try {
      return read(this.#records, name);
    } catch (error) {
      this.#missed = String(name);
      throw error;
    }
  }

  /** Gives the value that commit will write. If a record is set twice, the commit fails. */
  set(name: string, text: string): void {
    this.#write({ name, text });
  }

  /** Has commit remove the value. */
  delete(name: string): void {
    this.#write({ name, delete: true });
  }

  /**
   * Says that the job leaves a record as it is. If that is also set or deleted, the commit fails.
   * A job of `update` that writes or has an id must set, delete or keep each of its exclusive records.
   */
  keep(name: string): void {
    this.#read(rowOf, name);
    this.#kept.add(name);
  }

  #write(write: Write): void {
    if (this.#ended || this.#saving) {
      throw new Error(`${write.name} is changed after the grant has ended`);
    }
    if (this.#jobOver) {
      throw new Error(`${write.name} is changed after its job has returned`);
    }
    this.#writes.push(write);
  }

  /** Throws if the writes may be only a part of the job, as after a failure that the job has hidden. */
  #requireWhole(): void {
    const written = new Set(this.#writes.map(({ name }) => name));
    const both = [...this.#kept].find((name) => written.has(name));
    if (both !== undefined) {
      throw new AgentError("invalid_argument", `${JSON.stringify(both)} is both kept and written`);
    }
    const omitted = this.#toAccountFor.find((name) => !written.has(name) && !this.#kept.has(name));
    const hasID = this.#hold.asked.fields.once !== undefined;
    if (omitted !== undefined && (hasID || this.#toAccountFor.some((name) => written.has(name)))) {
      this.#incomplete = new TypeError(
        "a job that writes or has an id must set, delete or keep each of its exclusive records," +
          ` and this one has left out ${JSON.stringify(omitted)}, so no record was written`,
      );
      throw this.#incomplete;
    }
  }

  /** Has commit refuse a job that writes or has an id, and leaves out one of these records. */
  [beginJob](exclusive: string[]): void {
    this.#toAccountFor = exclusive;
  }

  /** Reports whether error is that refusal. */
  [isIncomplete](error: unknown): error is TypeError {
    return error !== undefined && error === this.#incomplete;
  }

  /** Refuses all later writes. Reports whether the job has left it to `update` to end the grant. */
  [endJob](): boolean {
    this.#jobOver = true;
    return !this.#saving && !this.released;
  }

  /** Saves all that has been set, or none of it: none once `lost` has aborted. A repeat has the first one's outcome. */
  commit(): Promise<void> {
    return this.#end("Commit");
  }

  /** Saves the `once` id as done, in place of commit. It is for a job whose work is all outside lockledger. */
  markDone(): Promise<void> {
    return this.#end("MarkDone");
  }

  /** Saves the `once` id as failed, and none of what has been set. A repeat of the job gets "job-failed". */
  markFailed(): Promise<void> {
    return this.#end("MarkFailed");
  }

  #end(method: Saving): Promise<void> {
    return this.#saveOnce(method).catch((error) => {
      noteGrant(error, this);
      throw error;
    });
  }

  async #saveOnce(method: Saving): Promise<void> {
    this.#saving ??= {
      method,
      outcome: this.#save(method).catch((error) => {
        if (this[isIncomplete](error) || (error instanceof AgentError && error.code !== "unknown")) {
          this.#saving = undefined;
        }
        throw error;
      }),
    };
    const first = this.#saving;
    await first.outcome;
    if (first.method === "MarkFailed" && method !== "MarkFailed") {
      throw new AgentError("failed_precondition", "the job has been marked as failed", { reason: "job-failed" });
    }
    if (first.method !== "MarkFailed" && method === "MarkFailed") {
      throw new AgentError("already_exists", "the job has been committed");
    }
  }

  async #save(method: Saving): Promise<void> {
    if (this.released) {
      throw new AgentError("not_found", "the grant has been released, so nothing was written");
    }
    // The agent holds on for longer, and would save the part of a job that stopped for the loss.
    // One that has only kept the event loop busy is whole, and the agent knows whether the locks have lasted.
    if (this.#loss.known && method !== "MarkFailed") {
      await this.release();
      throw new AgentError("aborted", "the grant is lost");
    }
    if (this.#missed !== undefined && method !== "MarkFailed") {
      throw new AgentError("invalid_argument", `a step of the job has failed: it cannot read ${this.#missed}`);
    }
    if (method === "MarkDone" && this.#writes.length > 0) {
      throw new AgentError("invalid_argument", "markDone would drop what has been set: call commit");
    }
    if (method === "Commit") {
      this.#requireWhole();
    }
    await this.#call(method, { grant: this.#hold.name, ...(method === "Commit" && { writes: this.#writes }) });
    this.#ended = true;
    this.#loss.lose();
  }

  /** Gives the locks back. It does nothing after a commit, and needs no reply: without renewals they go anyway. */
  async release(): Promise<void> {
    if (!this.#ended) {
      this.#ended = true;
      this.released = !this.#loss.isOver;
      this.#loss.lose();
      await this.#call("Release", { grant: this.#hold.name }).catch(() => {});
    }
  }
}
