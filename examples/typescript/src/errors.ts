/**
 * A call has failed. It has written nothing, unless `code` is "unknown" or "already_exists".
 * After "already_exists" the job is done: by another delivery, or by a try of this call whose reply was lost.
 */
export class AgentError extends Error {
  /** Tells apart errors that share a code, such as "called-off", "job-failed" and "too-old". It may be empty. */
  readonly reason: string;

  constructor(
    readonly code: string,
    message: string,
    options?: ErrorOptions & { reason?: string },
  ) {
    super(`${code}: ${message}`, options);
    this.reason = options?.reason ?? "";
  }

  /** Whether the job was called off, and so was never done. */
  get calledOff(): boolean {
    return this.reason === "called-off";
  }
}

/** An agent has run a job of a batch before the one ahead of it had ended. */
export class OutOfTurn extends AgentError {}

const grantOf = new WeakMap<AgentError, object>();

/** Notes that error came from saving a grant, and so is about that grant's id. */
export function noteGrant(error: unknown, grant: object): void {
  if (error instanceof AgentError) {
    grantOf.set(error, grant);
  }
}

/** Whether error says what became of a job, and comes from another call than the saving of grant. */
export function isAboutAnotherID(error: unknown, grant: object): boolean {
  const reasons = ["called-off", "job-failed", "too-old", "may-have-run", "id-reused"];
  return (
    error instanceof AgentError &&
    (error.code === "already_exists" || reasons.includes(error.reason)) &&
    grantOf.get(error) !== grant
  );
}

/** The errors of calls that have certainly left no grant. An agent keeps a grant that was cut off for a while. */
export const holdsNothing = new WeakSet<AgentError>();

/** The errors that the witnesses have certified. */
export const proved = new WeakSet<AgentError>();

/** Returns what a job is told in place of "busy", if an earlier try of its own may be the cause. */
export const maybeOwnLocks = () =>
  new AgentError("unavailable", "a try has been cut off, and may still hold the records");
