// The marks by which `run --once` shows that it has started a job and left no ending. See docs/checks.md.

import { createHash } from "node:crypto";
import { AgentError, proved } from "./errors.js";
import type { Bytes } from "./fields.js";

const [longID, longestPrefix] = [232, 128];

/** Takes a mark's id and gives it back, or throws an AgentError. */
type Ask = (mark: Bytes) => Promise<void>;

/** Is for a job that has been called off. */
export async function refuseIfStarted(once: Bytes, ask: Ask): Promise<void> {
  const digest = createHash("sha256").update(once, "latin1").digest("hex");
  const stem = once.length < longID ? once : `${once.slice(0, longestPrefix)}#${digest}`;
  let [last, started] = [0, false];
  // The step doubles, since a job may have failed thousands of times.
  for (let step = 1; step > 0; ) {
    const found = await stateOf(`${stem}#run-${last + step}`, ask);
    if (found) {
      [last, started, step] = [last + step, found === "started", 2 * step];
    } else {
      step = Number(step > 1);
    }
  }
  if (started) {
    throw new AgentError("deadline_exceeded", "a run has started the job, and left no ending", {
      reason: "may-have-run",
    });
  }
}

async function stateOf(mark: Bytes, ask: Ask): Promise<"started" | "failed" | undefined> {
  try {
    await ask(mark);
  } catch (cause) {
    if (!(cause instanceof AgentError) || cause.reason === "too-old") {
      throw cause;
    }
    if (cause.code === "already_exists" || cause.reason === "job-failed") {
      return cause.code === "already_exists" ? "started" : "failed";
    }
    // Only a new id needs room, and no run gets past a name that another job has used.
    if (!["id-reused", "called-off"].includes(cause.reason) && !(cause.code === "out_of_range" && proved.has(cause))) {
      throw new AgentError("unknown", `it is called off, but a run may have started it before: ${cause}`, { cause });
    }
  }
  return undefined;
}
