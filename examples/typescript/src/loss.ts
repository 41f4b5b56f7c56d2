// Keeps a grant alive, and tells its holder when it is lost.

import { now } from "./clock.js";
import type { AgentError } from "./errors.js";
import type { Call } from "./requests.js";

export class Loss {
  private readonly losing = new AbortController();
  /** It aborts with `losing`, and is the job's: only the job's looks at the clock make a loss known. */
  private readonly told = new AbortController();
  private watching = false;
  private stopAt = 0;
  /** When the latest Renew that has succeeded was sent. The late answer to an earlier one promises less. */
  private renewed = 0;
  private renewal?: NodeJS.Timeout;
  private expiry?: NodeJS.Timeout;

  /** Watches and renews the grant until it is lost. */
  constructor(
    private readonly call: Call,
    private readonly grant: string,
    validUntil: number,
  ) {
    for (const key of ["aborted", "reason", "throwIfAborted"]) {
      // A job may keep the signal, and must then still get an answer by the clock.
      Object.defineProperty(this.told.signal, key, { get: () => Reflect.get(AbortSignal.prototype, key, this.signal) });
    }
    this.watch();
    this.trust(validUntil);
  }

  /** Aborts before anyone else can have the records, or once the grant has ended. */
  get signal(): AbortSignal {
    if (!this.known && now() >= this.stopAt) {
      this.lose(); // a busy event loop has not yet run the timer
    }
    return this.told.signal;
  }

  /** Whether the job may have seen the loss. Unlike signal, it does not read the clock. */
  get known(): boolean {
    return this.losing.signal.aborted;
  }

  lose(): void {
    clearTimeout(this.renewal);
    clearTimeout(this.expiry);
    this.losing.abort();
    this.told.abort();
  }

  private watch(): void {
    this.watching = true;
    this.call("Watch", { grant: this.grant }, this.losing.signal).then(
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

  // The timer covers an agent that hangs, and so never answers Watch.
  private trust(until: number): void {
    const left = until - now();
    clearTimeout(this.expiry);
    if (!this.known) {
      this.stopAt = until - left / 10;
      this.expiry = setTimeout(() => this.lose(), left * 0.9);
      this.renewIn(left / 3, until);
    }
  }

  private renewIn(ms: number, promised: number): void {
    clearTimeout(this.renewal);
    this.renewal = setTimeout(() => this.renew(promised), ms);
  }

  private renew(promised: number): void {
    if (!this.watching) {
      this.watch();
    }
    const sent = now();
    // Another follows unless this one succeeds. It is left to run, since it may only be slow.
    this.renewIn((promised - sent) / 2, promised);
    this.call("Renew", { grant: this.grant }, this.losing.signal).then(
      ({ validMs }) => {
        if (sent > this.renewed) {
          this.renewed = sent;
          this.trust(sent + Number(validMs));
        }
      },
      () => {}, // what was promised still stands
    );
  }
}
