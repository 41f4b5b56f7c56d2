package lockledger;

import lockledger.AgentException.Code;
import lockledger.checks.Bytes;

/** The marks by which {@code run --once} shows that it has started a job and left no ending. See docs/checks.md. */
final class Marks {
  private static final int LONG_ID = 232, LONGEST_PREFIX = 128;

  /** Takes a mark's id and gives it back. */
  interface Ask {
    void run(Bytes mark) throws AgentException;
  }

  private enum State { UNUSED, STARTED, FAILED }

  private Marks() {}

  /** Is for a job that has been called off. */
  static void refuseIfStarted(Bytes id, Ask ask) throws AgentException {
    Bytes digest = Bytes.of("#" + Bytes.hash(id).hex());
    Bytes stem = id.size() < LONG_ID ? id : Bytes.join(id.slice(0, LONGEST_PREFIX), digest);
    State state = State.UNUSED;
    // The step doubles, since a job may have failed thousands of times.
    for (long last = 0, step = 1; step > 0; ) {
      State found = stateOf(Bytes.join(stem, Bytes.of("#run-" + (last + step))), ask);
      if (found == State.UNUSED) {
        step = step > 1 ? 1 : 0;
      } else {
        state = found;
        last += step;
        step *= 2;
      }
    }
    if (state == State.STARTED) {
      throw new AgentException(Code.DEADLINE_EXCEEDED, "may-have-run", "a run has started the job, and left no ending");
    }
  }

  private static State stateOf(Bytes mark, Ask ask) throws AgentException {
    try {
      ask.run(mark);
      return State.UNUSED;
    } catch (AgentException e) {
      if (e.code() == Code.ALREADY_EXISTS || e.reason().equals("job-failed")) {
        return e.code() == Code.ALREADY_EXISTS ? State.STARTED : State.FAILED;
      }
      // Only a new id needs room, and no run gets past a name that another job has used.
      if (e.reason().matches("id-reused|called-off") || e.code() == Code.OUT_OF_RANGE && e.proved) {
        return State.UNUSED;
      }
      String why = "it is called off, but a run may have started it before: " + e.getMessage();
      throw e.reason().equals("too-old") ? e : new AgentException(Code.UNKNOWN, why);
    }
  }
}
