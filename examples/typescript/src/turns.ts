// Keeps the calls that wait for a socket in the order in which their records would serve them.

import { EventEmitter, once } from "node:events";

/** The waiting calls that name each record, oldest first. */
const lines = new Map<string, Turn[]>();

/** A call's place among those, until `leave`. */
export class Turn {
  share: number;
  readonly #claims: Map<string, boolean>;
  readonly #events = new EventEmitter().setMaxListeners(0);
  #behind: Turn | undefined;

  /** The claims say of each record whether the call wants it alone. */
  constructor(share: number, claims: Map<string, boolean>) {
    this.share = share;
    this.#claims = claims;
    for (const name of claims.keys()) {
      const line = lines.get(name) ?? [];
      line.push(this);
      lines.set(name, line);
    }
  }

  /** Waits for the earlier calls that must go first. Those get this one's share, or they could keep a holder waiting. */
  async come(signal: AbortSignal | undefined): Promise<void> {
    for (this.#behind = this.#conflicting(); this.#behind; this.#behind = this.#conflicting()) {
      for (let next: Turn | undefined = this.#behind; next && next.share < this.share; next = next.#behind) {
        next.share = this.share;
      }
      await once(this.#behind.#events, "left", { signal });
    }
  }

  #conflicting(): Turn | undefined {
    for (const [name, alone] of this.#claims) {
      const line = lines.get(name) ?? [];
      for (let i = line.indexOf(this) - 1; i >= 0; i--) {
        const earlier = line[i];
        if (earlier && (alone || earlier.#claims.get(name))) {
          return earlier;
        }
      }
    }
    return undefined;
  }

  /** Lets later calls go. It may be called again. */
  leave(): void {
    for (const name of this.#claims.keys()) {
      const line = lines.get(name) ?? [];
      if (line.includes(this)) {
        line.splice(line.indexOf(this), 1);
      }
      if (line.length === 0) {
        lines.delete(name);
      }
    }
    this.#events.emit("left");
  }
}
