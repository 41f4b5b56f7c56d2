// When a job may be tried again.

import { setTimeout as sleep } from "node:timers/promises";
import { now } from "./clock.js";
import { AgentError, holdsNothing, maybeOwnLocks } from "./errors.js";

/** After these codes, a job has written nothing and may succeed if it is run again. */
const passing = ["aborted", "unavailable", "not_found"];
/** These reasons, like the code already_exists, give the outcome of every attempt under one id. */
const settled = ["called-off", "job-failed", "condition", "may-have-run"];
/** Pauses double, or hundreds of refused callers would leave their process no time for the jobs that were let in. */
const [firstPauseMs, longestPauseMs] = [100, 2000];

/** Repeats a job for as long as that is safe. */
export class Attempts {
  /** The outcome of a write that may have been saved. */
  doubt: AgentError | undefined;
  /** An error is the caller's own. */
  inJob = false;

  constructor(
    private readonly hasID: boolean,
    private readonly retryForMs: number,
    private readonly signal: AbortSignal | undefined,
  ) {}

  /** Returns the result of the first attempt that succeeds. */
  async run<T>(attempt: () => Promise<T>): Promise<T> {
    let firstFailure: number | undefined;
    let mayHold = false;
    for (let longest = firstPauseMs; ; longest = Math.min(2 * longest, longestPauseMs)) {
      try {
        return await attempt();
      } catch (error) {
        if (this.inJob || !(error instanceof AgentError)) {
          throw error;
        }
        if (error.code === "already_exists" || settled.includes(error.reason)) {
          throw error;
        }
        if (mayHold && error.reason === "busy") {
          throw this.doubt ?? maybeOwnLocks();
        }
        mayHold ||= !holdsNothing.has(error);
        this.doubt = error.code === "unknown" ? error : this.doubt;
        const again = error.code === "unknown" ? this.hasID : passing.includes(error.code);
        firstFailure ??= now();
        if (!again || now() - firstFailure >= this.retryForMs || this.signal?.aborted) {
          throw this.doubt ?? error; // any other error would say that nothing was written
        }
      }
      // If the signal ends the pause, the next attempt reports that.
      await sleep((longest * (1 + Math.random())) / 2, undefined, { signal: this.signal }).catch(() => {});
    }
  }
}
