// The clock that measures leases and deadlines.

import { uptime } from "node:os";

let slept = Number.NEGATIVE_INFINITY;
let lastRead = Number.NEGATIVE_INFINITY;

/** Milliseconds that run on while the machine sleeps, as leases do. The uptime counts that, but is too coarse alone. */
export function now(): number {
  const up = uptime() * 1000;
  lastRead = performance.now();
  slept = Math.max(slept, up - lastRead);
  return lastRead + slept;
}

/** Is like now, but can miss a sleep in the last millisecond, and is then early. The uptime is read from a file. */
export function recently(): number {
  const awake = performance.now();
  return awake - lastRead < 1 ? awake + slept : now();
}

/** The moment at which it was made. */
export class Instant {
  readonly #at = performance.now();
  /** Date has only whole milliseconds, and the origin misses any sleep or step since the program began. */
  readonly #timeOfDay = within(Date.now(), performance.timeOrigin + this.#at, Date.now() + 1);

  /** Returns how many milliseconds ago it was. */
  age(): number {
    return performance.now() - this.#at;
  }

  /**
   * Returns its time by another clock: the earliest that a reading allows, so that nothing later is before it.
   * A clock on the same machine is taken to agree with ours, unless the reading shows otherwise.
   */
  async byClock(read: () => Promise<number>, sameMachine: boolean): Promise<number> {
    const least = this.age();
    const theirs = await read();
    const earliest = theirs - this.age();
    const agrees = sameMachine && earliest <= this.#timeOfDay && this.#timeOfDay <= theirs - least;
    return agrees ? this.#timeOfDay : earliest;
  }
}

function within(least: number, value: number, most: number): number {
  return Math.min(Math.max(value, least), most);
}
