// Runs jobs in order. Many are sent at once, and the cluster answers "busy" to each whose turn has not come.

import { randomBytes } from "node:crypto";
import { AgentError, OutOfTurn } from "./errors.js";
import type { Bytes } from "./fields.js";
import type { Change, JobID } from "./requests.js";

/** One job of a batch. */
export interface BatchJob extends JobID {
  once: string;
  changes: Change[];
}

type Values = Map<string, string | undefined>;

/** What apply has returned or thrown for one job. */
export type Outcome = { values: Values; error?: undefined } | { values?: undefined; error: AgentError };

/** The error of the first job that has no ending. The later ones have the reason "skipped", unless they were sent. */
export class BatchStopped extends AgentError {
  constructor(
    readonly outcomes: Outcome[],
    at: number,
    cause: AgentError,
  ) {
    super(cause.code, `job ${at + 1} of ${outcomes.length}: ${cause.message}`, { reason: cause.reason, cause });
  }
}

const hasEnded = ({ error }: Outcome) =>
  !error || error.code === "already_exists" || ["condition", "called-off", "job-failed"].includes(error.reason);

function failed(error: unknown): Outcome {
  if (!(error instanceof AgentError)) {
    throw error;
  }
  return { error };
}

// A job that waits for a record wastes those behind it, so the window is about twice as long as the last line was.
const [firstWindow, longestWindow] = [64, 2048];

/** `apply` sends a job once if it is given a turn, and otherwise tries again as Agent.apply does. */
export async function runBatch(
  jobs: BatchJob[],
  apply: (job: BatchJob, turn?: [line: Bytes, place: number]) => Promise<Values>,
): Promise<Outcome[]> {
  const skipped = new AgentError("aborted", "an earlier job has no ending", { reason: "skipped" });
  const outcomes: Outcome[] = jobs.map(() => ({ error: skipped }));
  const run = (job: BatchJob, turn?: [Bytes, number]) =>
    apply(job, turn).then((values): Outcome => ({ values }), failed);
  // Only an ending ends a doubt, since any other error would say that nothing was written.
  const note = (at: number, now: Outcome) => {
    const was = outcomes[at] as Outcome;
    if (!hasEnded(was) && (hasEnded(now) || (was.error?.code !== "unknown" && now.error?.reason !== "busy"))) {
      outcomes[at] = now;
    }
    return outcomes[at] as Outcome;
  };
  for (let first = 0, window = firstWindow; first < jobs.length; ) {
    const line = `\x01${randomBytes(7).toString("latin1")}`;
    const tries = await Promise.all(jobs.slice(first, first + window).map((job, place) => run(job, [line, place])));
    const stop = tries.map((outcome, place) => note(first + place, outcome)).findIndex((noted) => !hasEnded(noted));
    for (const [place, { error }] of tries.entries()) {
      if (error instanceof OutOfTurn) {
        outcomes[first + place] = { error };
        throw new BatchStopped(outcomes, first + place, error); // another try would hide it
      }
    }
    const ended = stop < 0 ? tries.length : stop;
    [first, window] = [first + ended, Math.min(2 * ended + 2, longestWindow)];
    if (stop === 0 || (stop > 0 && tries[stop]?.error?.reason !== "busy")) {
      const outcome = note(first, await run(jobs[first] as BatchJob));
      if (outcome.error && !hasEnded(outcome)) {
        throw new BatchStopped(outcomes, first, outcome.error);
      }
      first++;
    }
  }
  return outcomes;
}
