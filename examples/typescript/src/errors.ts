/** A call has failed. Unless `code` is "unknown", it has written nothing. */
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
