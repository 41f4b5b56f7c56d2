package lockledger;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import lockledger.AgentException.Code;
import lockledger.checks.Bytes;

/** Runs jobs in order. Many are sent at once, and the cluster answers "busy" to each whose turn has not come. */
public final class Batch {
  /** A job that waits for a record wastes those behind it, so the window is about twice as long as the last line. */
  private static final int FIRST_WINDOW = 64, LONGEST_WINDOW = 2048;

  /** One job of a batch. */
  public record Job(Once once, List<Change> changes) {
    public Job {
      Objects.requireNonNull(once);
      changes = List.copyOf(changes);
    }

    public Job(Once once, Change... changes) {
      this(once, List.of(changes));
    }
  }

  /** What apply has returned or thrown for one job. One of the two is null. */
  public record Outcome(Map<String, Found> records, AgentException error) {
    /** Whether the job is done, now or before, or is refused by a condition, failed or called off. */
    public boolean ended() {
      return error == null || error.settlesJob();
    }
  }

  /** Its cause is the error of the first job that has no ending. Later ones are "skipped", unless they were sent. */
  public static final class Stopped extends Exception {
    private static final long serialVersionUID = 1;
    private final transient List<Outcome> outcomes;

    private Stopped(List<Outcome> outcomes, int at) {
      super("job " + (at + 1) + " of " + outcomes.size() + ": " + outcomes.get(at).error, outcomes.get(at).error);
      this.outcomes = outcomes;
    }

    public List<Outcome> outcomes() {
      return outcomes;
    }
  }

  /** Waits for the end of an Apply. */
  interface Reply {
    Map<String, Found> await() throws AgentException;
  }

  /** Sends a job once. */
  interface Sender {
    Reply send(Job job, Bytes line, int place) throws AgentException;
  }

  /** Tries a job again as apply does. */
  interface Repeater {
    Map<String, Found> apply(Job job) throws AgentException;
  }

  private final List<Outcome> outcomes;

  private Batch(int jobs) {
    var skipped = new AgentException(Code.ABORTED, "skipped", "an earlier job has no ending");
    outcomes = new ArrayList<>(Collections.nCopies(jobs, new Outcome(null, skipped)));
  }

  static List<Outcome> run(List<Job> jobs, Sender sender, Repeater repeater) throws Stopped {
    var batch = new Batch(jobs.size());
    for (int first = 0, window = FIRST_WINDOW; first < jobs.size();) {
      List<Outcome> tries = sendLine(jobs.subList(first, Math.min(first + window, jobs.size())), sender);
      int ended = 0;
      for (int place = 0; place < tries.size(); place++) {
        ended += batch.note(first + place, tries.get(place)) && ended == place ? 1 : 0;
      }
      for (int place = 0; place < tries.size(); place++) {
        if (tries.get(place).error != null && tries.get(place).error.outOfTurn) { // another try would hide it
          batch.outcomes.set(first + place, tries.get(place));
          throw new Stopped(batch.outcomes, first + place);
        }
      }
      first += ended;
      window = Math.min(2 * ended + 2, LONGEST_WINDOW);
      if (ended < tries.size() && (ended == 0 || !isBusy(tries.get(ended)))) {
        Job job = jobs.get(first);
        if (!batch.note(first, outcomeOf(() -> repeater.apply(job)))) {
          throw new Stopped(batch.outcomes, first);
        }
        first++;
      }
    }
    return batch.outcomes;
  }

  private static List<Outcome> sendLine(List<Job> jobs, Sender sender) {
    Bytes line = Wire.newNonce().slice(0, 8).withFirst(1);
    var replies = new ArrayList<Reply>();
    try {
      for (Job job : jobs) {
        replies.add(sender.send(job, line, replies.size()));
      }
    } catch (AgentException unsent) {
      replies.add(() -> { throw unsent; });
    }
    return replies.stream().map(Batch::outcomeOf).toList();
  }

  private static Outcome outcomeOf(Reply reply) {
    try {
      return new Outcome(reply.await(), null);
    } catch (AgentException e) {
      return new Outcome(null, e);
    }
  }

  private static boolean isBusy(Outcome outcome) {
    return outcome.error != null && outcome.error.reason().equals("busy");
  }

  /** Returns whether the job has ended. Only that ends a doubt: any other error would say that nothing was written. */
  private boolean note(int at, Outcome now) {
    Outcome was = outcomes.get(at);
    if (!was.ended() && (now.ended() || was.error.code() != Code.UNKNOWN && !isBusy(now))) {
      outcomes.set(at, now);
    }
    return outcomes.get(at).ended();
  }
}
