// Keeps a grant alive, and tells its holder when it is lost.

import { now, recently } from "./clock.js";
import type { Call } from "./requests.js";
import type { Hold } from "./stream.js";

export class Loss {
  /** Whether the job may have seen the loss. Unlike signal, it does not read the clock. */
  known = false;
  /** Both are costly, and are made only when needed. Only the job's looks at the clock make a loss known. */
  private told?: AbortController;
  private renewing?: AbortController;
  private promised = 0;
  private renewal?: NodeJS.Timeout;
  private expiry?: NodeJS.Timeout;

  /** Renews the grant until it is lost. */
  constructor(
    private readonly call: Call,
    private readonly hold: Hold,
  ) {
    this.known = hold.lost !== undefined;
    hold.onEnd.push(() => this.lose());
    this.trust();
  }

  /** Aborts before anyone else can have the records, or once the grant has ended. */
  get signal(): AbortSignal {
    if (!this.told) {
      this.told = new AbortController();
      for (const key of ["aborted", "reason", "throwIfAborted"]) {
        // A job may keep the signal, and must then still get an answer by the clock.
        const get = () => Reflect.get(AbortSignal.prototype, key, this.signal);
        Object.defineProperty(this.told.signal, key, { get });
      }
      if (this.known) {
        this.told.abort();
      }
    }
    if (!this.known && now() >= this.promised) {
      this.lose(); // a busy event loop has not yet run the timer
    }
    return this.told.signal;
  }

  /** Whether the grant is lost, by a cheap clock that is too coarse to promise anything. */
  get isOver(): boolean {
    return this.known || recently() >= this.promised;
  }

  lose(): void {
    this.known = true;
    clearTimeout(this.renewal);
    clearTimeout(this.expiry);
    this.renewing?.abort();
    this.told?.abort();
  }

  private trust(): void {
    if (!this.known && this.hold.until > this.promised) {
      this.promised = this.hold.until;
      clearTimeout(this.expiry);
      this.expiry = undefined;
      this.renewIn((this.promised - recently()) / 4);
    }
  }

  private renewIn(ms: number): void {
    clearTimeout(this.renewal);
    this.renewal = setTimeout(() => this.renew(), Math.max(1, Math.floor(ms)));
  }

  private renew(): void {
    const at = recently();
    // The timer covers an agent that hangs. Most grants end before they need one.
    this.expiry ??= setTimeout(() => this.lose(), Math.max(1, this.promised - at));
    // Another follows unless this one succeeds. It is left to run, since it may only be slow.
    this.renewIn((this.promised - at) / 2);
    this.renewing ??= new AbortController();
    this.call("Renew", { grant: this.hold.name }, this.renewing.signal).then(
      () => this.trust(),
      () => {}, // what was promised still stands
    );
  }
}
