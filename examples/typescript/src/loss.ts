// Keeps a grant alive, and tells its holder when it is lost.

import { now } from "./clock.js";
import type { AgentError } from "./errors.js";
import type { Call } from "./requests.js";

export class Loss {
  private readonly losing = new AbortController();
  private watching = false;
  private stopAt = 0;
  private renewal?: NodeJS.Timeout;
  private expiry?: NodeJS.Timeout;

  /** Watches and renews the grant until it is lost. */
  constructor(
    private readonly call: Call,
    private readonly grant: string,
    validUntil: number,
  ) {
    this.watch();
    this.trust(validUntil);
  }

  /** Aborts before anyone else can have the records, or once the grant has ended. */
  get signal(): AbortSignal {
    if (now() >= this.stopAt) {
      this.lose(); // a busy event loop has not yet run the timer
    }
    return this.losing.signal;
  }

  /** Whether the job may have seen the loss. Unlike signal, it does not read the clock. */
  get known(): boolean {
    return this.losing.signal.aborted;
  }

  lose(): void {
    clearTimeout(this.renewal);
    clearTimeout(this.expiry);
    this.losing.abort();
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
      this.renewal = setTimeout(() => this.renew(until), left / 3);
    }
  }

  private renew(promised: number): void {
    if (!this.watching) {
      this.watch();
    }
    const sent = now();
    this.call("Renew", { grant: this.grant }, this.losing.signal).then(
      ({ validMs }) => this.trust(sent + Number(validMs)),
      () => this.trust(promised), // which still stands, so there is time to try again
    );
  }
}
