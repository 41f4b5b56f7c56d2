package lockledger;

/** A call has failed. It has written nothing, unless its code is UNKNOWN or ALREADY_EXISTS. */
public final class AgentException extends Exception {
  private static final long serialVersionUID = 1;

  /** The agent's codes, in the order of their numbers from 1. See docs/agent.md. */
  public enum Code {
    CANCELED,
    UNKNOWN,
    INVALID_ARGUMENT,
    DEADLINE_EXCEEDED,
    NOT_FOUND,
    ALREADY_EXISTS,
    PERMISSION_DENIED,
    RESOURCE_EXHAUSTED,
    FAILED_PRECONDITION,
    ABORTED,
    OUT_OF_RANGE,
    UNIMPLEMENTED,
    INTERNAL,
    UNAVAILABLE,
    DATA_LOSS,
    UNAUTHENTICATED
  }

  private final Code code;
  private final String reason;
  /** Another agent may serve the call, and that can repeat no write. */
  boolean movable;
  /** The call has certainly left no grant. An agent keeps a grant that was cut off for a while. */
  boolean holdsNothing;
  /** An agent has run this job of a batch before the one ahead of it had ended. */
  boolean outOfTurn;
  /** The witnesses have certified it. */
  boolean proved;
  /** The grant whose saving has failed, if that is where it comes from. */
  transient Grant grant;

  AgentException(Code code, String reason, String message) {
    super(code + ": " + message);
    this.code = code;
    this.reason = reason;
  }

  AgentException(Code code, String message) {
    this(code, "", message);
  }

  /** Returns the error of a call that has had no true answer. */
  static AgentException unanswered(boolean mayHaveWritten, String why) {
    var error = new AgentException(mayHaveWritten ? Code.UNKNOWN : Code.UNAVAILABLE, why);
    error.movable = !mayHaveWritten;
    return error;
  }

  /** Returns the error of a Hello that a peer has refused. That may be a stranger, so nothing else is believed. */
  static AgentException unwelcome(Code said, String why) {
    var error = new AgentException(said == Code.PERMISSION_DENIED ? said : Code.UNAVAILABLE, why);
    error.movable = true;
    return error;
  }

  /** Returns what a job is told in place of "busy", if an earlier try of its own may be the cause. */
  static AgentException maybeOwnLocks() {
    return new AgentException(Code.UNAVAILABLE, "a try has been cut off, and may still hold the records");
  }

  /** Returns an equal error, for one of several callers, each of which marks its own. */
  AgentException copy() {
    var error = new AgentException(code, reason, getMessage().substring((code + ": ").length()));
    error.movable = movable;
    return error;
  }

  public Code code() {
    return code;
  }

  /** Tells apart errors that share a code, such as "condition", "called-off" and "busy". It may be empty. */
  public String reason() {
    return reason;
  }

  /** Whether it gives the outcome of every try under one id. */
  boolean settlesJob() {
    return code == Code.ALREADY_EXISTS || reason.matches("called-off|job-failed|condition|may-have-run");
  }

  boolean isAboutAnId() {
    return code == Code.ALREADY_EXISTS || reason.matches("called-off|job-failed|too-old|may-have-run|id-reused");
  }
}
