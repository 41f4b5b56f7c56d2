package lockledger;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import lockledger.AgentException.Code;

/** Says when a job may be tried again. */
final class Attempts {
  /** After these, a job has written nothing and may succeed if it is run again. */
  private static final Set<Code> PASSING = Set.of(Code.ABORTED, Code.UNAVAILABLE, Code.NOT_FOUND);
  /** Pauses double, or hundreds of refused callers would leave no time for the jobs that were let in. */
  private static final long FIRST_PAUSE_MS = 100, LONGEST_PAUSE_MS = 2000;

  final long deadline;
  private final boolean hasId;
  private final Duration retryFor;
  private Long lastRetry; // it counts from the first failure
  private long longest = FIRST_PAUSE_MS;
  /** The outcome of a write that may have been saved. */
  private AgentException doubt;
  private boolean mayHold;

  Attempts(boolean hasId, long deadline, Duration retryFor) {
    this.hasId = hasId;
    this.deadline = deadline;
    this.retryFor = retryFor;
  }

  void forgetDoubt() {
    doubt = null;
  }

  /** Returns when it is time for the next try, or throws the job's outcome. */
  void pauseAfter(AgentException error) throws AgentException {
    if (error.settlesJob()) {
      throw error;
    }
    if (mayHold && error.reason().equals("busy")) {
      throw doubt == null ? AgentException.maybeOwnLocks() : doubt;
    }
    mayHold |= !error.holdsNothing;
    doubt = error.code() == Code.UNKNOWN ? error : doubt;
    AgentException outcome = doubt == null ? error : doubt; // any other would say that nothing was written
    lastRetry = lastRetry == null ? Agent.deadlineAfter(retryFor) : lastRetry;
    long now = System.nanoTime(), leftMs = (deadline - now) / 1_000_000;
    boolean again = error.code() == Code.UNKNOWN ? hasId : PASSING.contains(error.code());
    if (!again || now - lastRetry >= 0 || leftMs < 2 * FIRST_PAUSE_MS) {
      throw outcome;
    }
    try {
      Thread.sleep(Math.min(ThreadLocalRandom.current().nextLong(longest / 2, longest), leftMs / 2));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw outcome;
    }
    longest = Math.min(2 * longest, LONGEST_PAUSE_MS);
  }
}
