// Keeps the calls that wait for a socket in the order in which their records would serve them.
//
// No step searches a line. With many thousands of calls that would block the event loop, and so the renewals.

import { AgentError } from "./errors.js";

/** A call's place among the waiting calls that name one record. */
interface Place {
  readonly turn: Turn;
  readonly name: string;
  readonly alone: boolean;
  before: Place | undefined;
  after: Place | undefined;
  /** The nearest earlier call that wants the record alone. It may have left. */
  writer: Place | undefined;
}

/** The last place in each record's line. */
const lines = new Map<string, Place>();

/** A call's places, until `leave`. */
export class Turn {
  share: number;
  left = false;
  readonly claims: Map<string, boolean>;
  readonly noWait: boolean;
  readonly #places: Place[] = [];
  readonly #followers = new Set<() => void>();
  #behind: Turn | undefined;

  /** The claims say of each record whether the call wants it alone. */
  constructor(share: number, claims: Map<string, boolean>, noWait: boolean) {
    this.share = share;
    this.claims = claims;
    this.noWait = noWait;
    for (const [name, alone] of claims) {
      const before = lines.get(name);
      const writer = before?.alone ? before : before?.writer;
      const place = { turn: this, name, alone, before, after: undefined, writer };
      if (before) {
        before.after = place;
      }
      lines.set(name, place);
      this.#places.push(place);
    }
  }

  /** Waits for the earlier calls that must go first. Those get this one's share, or they could keep a holder waiting. */
  async come(signal: AbortSignal | undefined): Promise<void> {
    for (this.#behind = this.ahead(); this.#behind; this.#behind = this.ahead()) {
      signal?.throwIfAborted();
      if (this.noWait) {
        throw new AgentError("failed_precondition", "an earlier call waits for a record", { reason: "busy" });
      }
      for (let next: Turn | undefined = this.#behind; next && next.share < this.share; next = next.#behind) {
        next.share = this.share;
      }
      await this.#behind.#leftOrAborted(signal);
    }
  }

  #leftOrAborted(signal: AbortSignal | undefined): Promise<void> {
    return new Promise((resolve) => {
      const wake = () => {
        this.#followers.delete(wake);
        signal?.removeEventListener("abort", wake);
        resolve();
      };
      this.#followers.add(wake);
      signal?.addEventListener("abort", wake);
    });
  }

  /** Returns an earlier call that must go first. */
  ahead(): Turn | undefined {
    for (const place of this.#places) {
      this.#skipWritersThatLeft(place);
      const earlier = place.alone ? place.before : place.writer;
      if (earlier) {
        return earlier.turn;
      }
    }
    return undefined;
  }

  #skipWritersThatLeft(place: Place): void {
    for (let writer = place.writer; writer?.turn.left; writer = writer.writer) {
      place.writer = writer.writer;
    }
  }

  /** Lets later calls go. It may be called again. */
  leave(): void {
    this.left = true;
    this.#behind = undefined;
    for (const place of this.#places.splice(0)) {
      this.#skipWritersThatLeft(place);
      unlink(place);
    }
    for (const wake of this.#followers) {
      wake();
    }
  }
}

function unlink(place: Place): void {
  const { name, before, after } = place;
  place.before = place.after = undefined;
  if (before) {
    before.after = after;
  }
  if (after) {
    after.before = before;
  } else if (before) {
    lines.set(name, before);
  } else {
    lines.delete(name);
  }
}
