// The mark by which `run --once` shows that it has started a job. See docs/checks.md.

import { createHash } from "node:crypto";
import { AgentError, proved } from "./errors.js";
import type { Bytes } from "./fields.js";

const [longID, longestPrefix] = [232, 128];

/** Makes a call for an id with the job's date, and gives back any grant. */
type Ask = (method: "Try" | "Acquire" | "CallOff", id: Bytes) => Promise<void>;

/** Stops a job, and returns only if no run has started it. The agent's word for that does not count. */
export async function callOff(once: Bytes, dated: boolean, ask: Ask): Promise<void> {
  const digest = createHash("sha256").update(once, "latin1").digest("hex");
  const mark = `${once.length < longID ? once : `${once.slice(0, longestPrefix)}#${digest}`}#run-1`;
  await ask("Try", once).catch((error) => {
    // The agent would have no proof of these, since they stop it before it gets to the id.
    if (proved.has(error) && (error.code === "out_of_range" || error.reason === "frozen")) {
      throw error;
    }
  });
  try {
    await ask("CallOff", once);
  } catch (error) {
    const tooOld = error instanceof AgentError && error.reason === "too-old";
    throw tooOld && showsStart(await refusalOf(ask("Acquire", mark))) ? mayHaveRun() : error;
  }
  // Only a call-off is told that an undated id may have been forgotten.
  const cause = (await refusalOf(ask("Acquire", mark))) ?? (dated ? undefined : await refusalOf(ask("CallOff", mark)));
  if (showsStart(cause)) {
    throw mayHaveRun();
  }
  if (cause?.reason === "too-old") {
    throw cause;
  }
  if (cause && cause.reason !== "called-off") {
    throw new AgentError("unknown", `it is stopped, but a run may have started it before: ${cause}`, { cause });
  }
}

/** Returns undefined if the mark was unused. Only a new id needs room. */
async function refusalOf(asking: Promise<void>): Promise<AgentError | undefined> {
  try {
    await asking;
    return undefined;
  } catch (error) {
    if (!(error instanceof AgentError)) {
      throw error;
    }
    return error.code === "out_of_range" && proved.has(error) ? undefined : error;
  }
}

function showsStart(refusal: AgentError | undefined): boolean {
  return refusal?.code === "already_exists" || refusal?.reason === "job-failed" || refusal?.reason === "id-reused";
}

function mayHaveRun(): AgentError {
  const message = "a run has started the job, so it may have been done";
  return new AgentError("deadline_exceeded", message, { reason: "may-have-run" });
}
