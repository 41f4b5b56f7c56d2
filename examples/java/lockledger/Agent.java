package lockledger;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import lockledger.AgentException.Code;
import lockledger.checks.Bytes;
import lockledger.checks.Checked;
import lockledger.checks.Cluster;
import lockledger.checks.Form;
import lockledger.checks.Refusal;

/**
 * A worker's client of its agents. It checks every answer against the cluster file in its profile. Threads may share
 * one. Interrupting a thread gives its call up, and a write may then have been saved. The ending of a grant from
 * acquire that holds an id is sent all the same.
 */
public final class Agent implements AutoCloseable {
  private static final Duration FOR_EVER = Duration.ofDays(36_500);

  /** Works under a grant's locks. It must be over when it returns, and may be run more than once. */
  @FunctionalInterface
  public interface Job<T, E extends Exception> {
    T run(Grant grant) throws E, AgentException;
  }

  private record Done(Checked checked, Stream.Hold hold) {}

  private final Network network;
  private final Bytes label;
  private final Duration timeout, retryFor;

  Agent(Network network) {
    this(network, Bytes.EMPTY, null, Duration.ofMinutes(1));
  }

  private Agent(Network network, Bytes label, Duration timeout, Duration retryFor) {
    this.network = network;
    this.label = label;
    this.timeout = timeout;
    this.retryFor = retryFor;
  }

  /** Uses the profile in LOCKLEDGER_PROFILE, and the agents in LOCKLEDGER_AGENTS. */
  public static Agent open() throws IOException {
    String profile = System.getenv("LOCKLEDGER_PROFILE"), agents = System.getenv("LOCKLEDGER_AGENTS");
    if (profile == null || agents == null) {
      throw new IOException("set LOCKLEDGER_PROFILE and LOCKLEDGER_AGENTS");
    }
    return open(Path.of(profile), agents.split("[,\\s]"));
  }

  /** Takes the worker's profile, and each agent as HOST:PORT. It connects at the first call. */
  public static Agent open(Path profile, String... agents) throws IOException {
    var listed = Arrays.stream(agents).map(String::strip).filter(agent -> !agent.isEmpty()).distinct().toList();
    var addresses = new ArrayList<>(listed.isEmpty() ? List.of("") : listed);
    for (String address : addresses) {
      if (!address.matches(".+:[1-9][0-9]{0,4}") || Integer.parseInt(address.replaceAll(".*:", "")) > 65_535) {
        throw new IllegalArgumentException("an agent's address must be HOST:PORT, and not \"" + address + '"');
      }
    }
    Collections.shuffle(addresses);
    return new Agent(new Network(new Profile(profile), addresses));
  }

  /** Returns a view whose calls give up after so long. For update, that bounds only the wait for the locks. */
  public Agent withTimeout(Duration limit) {
    return new Agent(network, label, Objects.requireNonNull(limit), retryFor);
  }

  /** Returns a view that tries again for so long after a first failure, in place of a minute. */
  public Agent withRetryFor(Duration limit) {
    return new Agent(network, label, timeout, Objects.requireNonNull(limit));
  }

  /** Returns a view whose locks `lockledger locks` shows with this text, of up to 100 bytes. */
  public Agent withLabel(String text) {
    if (Wire.utf8(text).size() > 100) {
      throw new IllegalArgumentException("a label may have 100 bytes");
    }
    return new Agent(network, Bytes.of(text), timeout, retryFor);
  }

  /** Reads records at one moment. */
  public Map<String, Found> read(String... names) throws AgentException {
    List<Form.Claim> claims = Locks.shared(names).records;
    Done done = call(Wire.GET, Form.Kind.GET, claims, null, options(null, null, false), deadlineAfter(timeout));
    return recordsOf(done, claims);
  }

  /** Reads a record's last committed value, and waits for no holder. Two peeks are of two moments. It has no token. */
  public Found peek(String name) throws AgentException {
    List<Form.Claim> claims = Locks.shared(name).records;
    var options = options(null, null, false).andThen(Wire::withPeek);
    return recordsOf(call(Wire.GET, Form.Kind.PEEK, claims, null, options, deadlineAfter(timeout)), claims).get(name);
  }

  /** Makes all the changes or none, and returns the records as they left them. After UNKNOWN it does not try again. */
  public Map<String, Found> apply(Change... changes) throws AgentException {
    return applyAs(null, changes);
  }

  /** Is like apply, for a job that is never done twice. It also tries again after UNKNOWN. */
  public Map<String, Found> apply(Once once, Change... changes) throws AgentException {
    return applyAs(Objects.requireNonNull(once), changes);
  }

  private Map<String, Found> applyAs(Once once, Change... changes) throws AgentException {
    List<Form.Claim> claims = claimsOf(Arrays.asList(changes));
    return recordsOf(repeat(Wire.APPLY, claims, once, options(once, null, false)), claims);
  }

  private static List<Form.Claim> claimsOf(List<Change> changes) throws AgentException {
    if (changes.isEmpty()) {
      throw new AgentException(Code.INVALID_ARGUMENT, "there are no changes");
    }
    return changes.stream().map(change -> change.claim).toList();
  }

  /**
   * Applies jobs in order, so that each may depend on those before it, and returns an outcome for each.
   *
   * <p>A job runs once the one before it has ended. Any other error stops the batch: repeat all of it then. If a job is
   * invalid or too large, none runs, and that is an AgentException.
   */
  public List<Batch.Outcome> batch(List<Batch.Job> jobs) throws AgentException, Batch.Stopped {
    for (Batch.Job job : jobs) {
      formOf(Form.Kind.APPLY, claimsOf(job.changes()), job.once());
    }
    long deadline = deadlineAfter(timeout);
    var last = new AtomicReference<Checked>(); // replies are awaited in their order
    return Batch.run(List.copyOf(jobs), (job, line, place) -> sendInTurn(job, line, place, deadline, last), job -> {
      Agent view = withTimeout(Duration.ofNanos(deadline - System.nanoTime()));
      return view.applyAs(job.once(), job.changes().toArray(Change[]::new));
    });
  }

  /** `last` has the job of the line whose reply was awaited last, if that was proved. */
  private Batch.Reply sendInTurn(Batch.Job job, Bytes line, int place, long deadline, AtomicReference<Checked> last)
      throws AgentException {
    List<Form.Claim> claims = claimsOf(job.changes());
    Bytes nonce = Wire.newNonce(), turn = Bytes.join(line, Bytes.number(4, place));
    var checked = new Checked(network.profile.trust, formOf(Form.Kind.APPLY, claims, job.once()), nonce);
    if (!checked.takeTurn(turn) && place > 0) {
      throw new AgentException(Code.FAILED_PRECONDITION, "busy", "it must wait for the job before it");
    }
    Stream stream = network.stream(deadline);
    List<Cluster> then = network.profile.trust.files();
    Bytes options = Wire.withTurn(options(job.once(), null, false).apply(nonce), turn);
    var sent = stream.start(Wire.APPLY, Bytes.join(options, Wire.records(Wire.APPLY, claims)), null, claims.size());
    return () -> {
      Checked before = last.getAndSet(null);
      Stream.Answer answer = stream.await(sent, deadline);
      var judge = new Judge(network, stream, Wire.APPLY, checked, nonce);
      AgentException refusal = null;
      try {
        judge.require(answer, proof -> checked.check(then, proof));
      } catch (AgentException e) {
        if (!e.proved) {
          throw e;
        }
        refusal = e;
      }
      last.set(checked);
      if (before != null && place > 0) {
        judge.checkTurn(before, answer);
      }
      if (refusal != null) {
        throw refusal;
      }
      return recordsOf(new Done(checked, null), claims);
    };
  }

  private static Form formOf(Form.Kind asks, List<Form.Claim> records, Once once) throws AgentException {
    var claims = new ArrayList<>(records);
    if (once != null) {
      claims.add(once.claim());
    }
    try {
      return new Form(asks, claims);
    } catch (Refusal refusal) {
      throw Judge.errorOf(refusal);
    }
  }

  /**
   * Makes sure that a job will never run. It may be repeated. It throws ALREADY_EXISTS if the job is done, and the
   * reason may-have-run if {@code run --once} has started it.
   */
  public void callOff(Once once) throws AgentException {
    Objects.requireNonNull(once);
    var attempts = new Attempts(true, deadlineAfter(timeout), retryFor);
    Function<Bytes, Bytes> off = nonce -> Wire.options(nonce, once.claim(), Bytes.EMPTY, null, false);
    Marks.Stop stop = () -> call(Wire.CALL_OFF, Form.Kind.APPLY, List.of(), once, off, attempts.deadline);
    while (true) {
      try {
        Marks.callOff(Bytes.of(once.id()), stop, (id, noWait) -> askAbout(id, once, noWait, attempts.deadline));
        return;
      } catch (AgentException e) {
        attempts.pauseAfter(e);
      }
    }
  }

  /** Takes an id with a job's date, and gives it back. */
  private void askAbout(Bytes id, Once job, boolean noWait, long deadline) throws AgentException {
    var claim = new Form.Claim(Bytes.join(Bytes.zeros(1), id), Form.EXCLUSIVE, job.nanoseconds(), null);
    Locks how = noWait ? Locks.exclusive().noWait() : null;
    Function<Bytes, Bytes> options = nonce -> Wire.options(nonce, claim, Bytes.EMPTY, how, true);
    Form.Kind form = noWait ? Form.Kind.TRY : Form.Kind.ACQUIRE;
    Stream.Hold hold = call(Wire.ACQUIRE, form, List.of(claim), null, options, deadline).hold;
    hold.stream().release(hold);
  }

  /** Waits for the locks. */
  public Grant acquire(Locks locks) throws AgentException {
    return acquire(locks, false, deadlineAfter(timeout));
  }

  /**
   * Runs job under the locks and commits what it has set, or nothing if it throws. Returns the job's result.
   *
   * <p>A job that writes or has an id must set, delete or keep each of its exclusive records. Otherwise nothing is
   * written, its id is marked as failed, and update throws an IllegalStateException.
   *
   * <p>After a passing failure it starts again, unless the job has itself ended the grant. A commit that may have been
   * saved is tried again only if the locks have an id.
   */
  public <T, E extends Exception> T update(Locks locks, Job<T, E> job) throws E, AgentException {
    if (locks.records.isEmpty()) {
      throw new AgentException(Code.INVALID_ARGUMENT, "update needs a record: for an id alone, use callOff");
    }
    var attempts = new Attempts(locks.once != null, deadlineAfter(timeout), retryFor);
    while (true) {
      boolean isJobsOwn = false;
      try (Grant grant = acquire(locks, true, attempts.deadline)) {
        attempts.forgetDoubt(); // the id is still free, so no earlier commit was saved
        grant.beginJob();
        try {
          isJobsOwn = true;
          T result = run(job, grant, locks.once != null);
          isJobsOwn = !grant.endJob();
          grant.commit();
          return result;
        } catch (IllegalStateException e) {
          // That refusal comes from this commit, or from the job's own.
          throw grant.isIncomplete(e) && locks.once != null ? markFailed(locks, grant, e, attempts) : e;
        }
      } catch (AgentException e) {
        if (isJobsOwn) {
          throw e;
        }
        attempts.pauseAfter(e);
      }
    }
  }

  /** Marks the id of a job that has run and is not whole, since it may have acted elsewhere. Returns what to throw. */
  private IllegalStateException markFailed(Locks locks, Grant first, IllegalStateException refusal, Attempts attempts) {
    try {
      for (boolean again = false; ; again = true) {
        try (Grant grant = again ? acquire(locks, true, attempts.deadline) : first) {
          grant.markFailed();
          return refusal;
        } catch (AgentException e) {
          attempts.pauseAfter(e);
        }
      }
    } catch (AgentException e) {
      if (e.reason().equals("job-failed")) { // an attempt without a reply has marked it
        return refusal;
      }
      return new IllegalStateException(refusal.getMessage() + ". Its id may not be marked as failed", e);
    }
  }

  /** Releases each grant, and ends each call. This also closes its views. */
  @Override
  public void close() {
    network.close();
  }

  private static <T, E extends Exception> T run(Job<T, E> job, Grant grant, boolean hasId) throws E, AgentException {
    try {
      return job.run(grant);
    } catch (AgentException e) {
      if (hasId && e.isAboutAnId() && e.grant != grant) { // the caller would take it for this job's own
        throw new IllegalStateException("the job has failed on an answer about another id", e);
      }
      throw e;
    }
  }

  private Grant acquire(Locks locks, boolean repeatable, long deadline) throws AgentException {
    Form.Kind form = locks.noWait ? Form.Kind.TRY : Form.Kind.ACQUIRE;
    Done done = call(Wire.ACQUIRE, form, locks.records, locks.once, options(locks.once, locks, repeatable), deadline);
    done.hold.actsElsewhere = locks.once != null && !repeatable;
    return new Grant(network, done.hold, done.checked);
  }

  private Function<Bytes, Bytes> options(Once once, Locks locks, boolean repeatable) {
    return nonce -> Wire.options(nonce, once == null ? null : once.claim(), label, locks, repeatable);
  }

  private Done repeat(int kind, List<Form.Claim> records, Once once, Function<Bytes, Bytes> options)
      throws AgentException {
    var attempts = new Attempts(once != null, deadlineAfter(timeout), retryFor);
    while (true) {
      try {
        return call(kind, Form.Kind.APPLY, records, once, options, attempts.deadline);
      } catch (AgentException e) {
        attempts.pauseAfter(e);
      }
    }
  }

  /** Makes a call once. It moves to another agent only if that can repeat no write. */
  private Done call(
      int kind, Form.Kind asks, List<Form.Claim> records, Once once, Function<Bytes, Bytes> options, long deadline)
      throws AgentException {
    Form form = formOf(asks, records, once);
    Function<Bytes, Bytes> body = options.andThen(bits -> Bytes.join(bits, Wire.records(kind, records)));
    boolean sentBefore = false;
    for (int movesLeft = network.addresses.size(); ; movesLeft--) {
      Stream stream = null;
      try {
        stream = network.stream(deadline);
        Done done = tryAt(stream, kind, form, body, records.size(), deadline);
        network.note(stream, true);
        return done;
      } catch (AgentException e) {
        network.note(stream, e.proved && e.code() != Code.PERMISSION_DENIED); // an agent that is revoked can prove that
        if (sentBefore && e.reason().equals("busy")) {
          throw AgentException.maybeOwnLocks();
        }
        sentBefore |= stream != null && !e.reason().matches("full|frozen");
        if (!e.movable || movesLeft == 0) {
          e.holdsNothing = !sentBefore;
          throw e;
        }
      }
    }
  }

  private Done tryAt(Stream stream, int kind, Form form, Function<Bytes, Bytes> body, int records, long deadline)
      throws AgentException {
    Bytes nonce = Wire.newNonce();
    var checked = new Checked(network.profile.trust, form, nonce);
    List<Cluster> then = network.profile.trust.files();
    Stream.Answer answer = stream.await(stream.start(kind, body.apply(nonce), null, records), deadline);
    try {
      new Judge(network, stream, kind, checked, nonce).require(answer, proof -> checked.check(then, proof));
      if (answer.hold() != null && answer.hold().stale) {
        renewBeforeUse(answer.hold(), deadline);
      }
    } catch (AgentException e) {
      if (answer.hold() != null) {
        stream.release(answer.hold());
      }
      throw e;
    }
    return new Done(checked, answer.hold());
  }

  private static void renewBeforeUse(Stream.Hold hold, long deadline) throws AgentException {
    try {
      hold.stream().call(Wire.RENEW, hold.reference(), hold, deadline);
    } catch (AgentException e) {
      if (e.code() == Code.CANCELED || deadline - System.nanoTime() <= 0) {
        throw e;
      }
    }
    if (hold.stale) {
      throw AgentException.unanswered(false, "the grant could not be renewed after its wait");
    }
  }

  private static Map<String, Found> recordsOf(Done done, List<Form.Claim> claims) {
    var records = new HashMap<String, Found>();
    var left = done.checked.left();
    claims.forEach(claim -> records.put(claim.name().toString(), new Found(left.get(claim.name()))));
    return records;
  }

  /** Returns a time by System.nanoTime. Null is no limit. */
  static long deadlineAfter(Duration limit) {
    return System.nanoTime() + (limit == null || limit.compareTo(FOR_EVER) > 0 ? FOR_EVER : limit).toNanos();
  }
}
