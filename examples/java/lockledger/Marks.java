package lockledger;

import lockledger.AgentException.Code;
import lockledger.checks.Bytes;

/** The mark by which {@code run --once} shows that it has started a job. See docs/checks.md. */
final class Marks {
  private static final int LONG_ID = 232, LONGEST_PREFIX = 128;

  /** Calls the job's id off. */
  interface Stop {
    void run() throws AgentException;
  }

  /** Takes an id and gives it back. */
  interface Ask {
    void run(Bytes id, boolean noWait) throws AgentException;
  }

  private Marks() {}

  /** Stops a dated job, and returns only if no run has started it. The agent's word for that does not count. */
  static void callOff(Bytes id, Stop stop, Ask ask) throws AgentException {
    try {
      ask.run(id, true);
    } catch (AgentException e) { // the agent would have no proof of these, since they stop it before it gets to the id
      if (e.proved && (e.code() == Code.OUT_OF_RANGE || e.reason().equals("frozen"))) {
        throw e;
      }
    }
    try {
      stop.run();
    } catch (AgentException e) {
      throw e.reason().equals("too-old") && showsStart(refusalOfMark(id, ask)) ? mayHaveRun() : e;
    }
    AgentException refusal = refusalOfMark(id, ask);
    if (showsStart(refusal)) {
      throw mayHaveRun();
    }
    if (refusal != null && !refusal.reason().equals("called-off")) {
      String why = "it is stopped, but a run may have started it before: " + refusal.getMessage();
      throw refusal.reason().equals("too-old") ? refusal : new AgentException(Code.UNKNOWN, why);
    }
  }

  /** Returns null if the job's first mark is unused. Only a new id needs room. */
  private static AgentException refusalOfMark(Bytes id, Ask ask) {
    Bytes digest = Bytes.of("#" + Bytes.hash(id).hex());
    Bytes stem = id.size() < LONG_ID ? id : Bytes.join(id.slice(0, LONGEST_PREFIX), digest);
    try {
      ask.run(Bytes.join(stem, Bytes.of("#run-1")), false);
      return null;
    } catch (AgentException e) {
      return e.code() == Code.OUT_OF_RANGE && e.proved ? null : e;
    }
  }

  private static boolean showsStart(AgentException refusal) {
    return refusal != null
        && (refusal.code() == Code.ALREADY_EXISTS || refusal.reason().matches("job-failed|id-reused"));
  }

  private static AgentException mayHaveRun() {
    String why = "a run has started the job, so it may have been done";
    return new AgentException(Code.DEADLINE_EXCEEDED, "may-have-run", why);
  }
}
