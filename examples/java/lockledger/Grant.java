package lockledger;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import lockledger.AgentException.Code;
import lockledger.checks.Bytes;
import lockledger.checks.Checked;
import lockledger.checks.Cluster;
import lockledger.checks.Form;
import lockledger.checks.Plan;
import lockledger.checks.Refusal;

/** Locks that are held. It renews itself until it is committed, closed or lost. Any thread may use it. */
public final class Grant implements AutoCloseable {
  private final Network network;
  private final Stream.Hold hold;
  private final Checked checked;
  private final Map<Bytes, Plan.State> records;
  /** Done once the job may have seen a loss, or the grant has ended. */
  private final CompletableFuture<Void> over = new CompletableFuture<>();
  private volatile Future<?> renewal;
  /** Why a step of the job has failed, even if the job has hidden that. */
  private volatile String missed;

  private final ReentrantLock saving = new ReentrantLock();
  private final Map<Bytes, Bytes> writes = new HashMap<>(); // it guards itself, kept and sealed
  private final Set<Bytes> kept = new HashSet<>();
  private boolean sealed;
  /** It is a job's of update, and so must be saved whole. */
  private volatile boolean inUpdate;
  /** Why commit has refused that job. */
  private volatile IllegalStateException incomplete;
  /** The call that has ended it, and its error. A repeat has the same outcome. */
  private int endedBy;
  private AgentException failure;

  Grant(Network network, Stream.Hold hold, Checked checked) {
    this.network = network;
    this.hold = hold;
    this.checked = checked;
    records = checked.left();
    planRenewal();
    hold.ended.thenRun(() -> over.complete(null));
    over.thenRun(() -> renewal.cancel(false));
  }

  /** Returns the value as it was granted, or null for a record that has none. */
  public String text(String name) {
    return read(name, Found::text);
  }

  /** Returns a record as it was granted, with its version and its fencing token. */
  public Found found(String name) {
    return read(name, found -> found);
  }

  private <T> T read(String name, Function<Found, T> part) {
    try {
      Plan.State state = records.get(Wire.utf8(name));
      if (state == null) {
        throw new IllegalArgumentException("the grant does not hold " + name);
      }
      return part.apply(new Found(state));
    } catch (RuntimeException e) {
      missed = e.toString();
      throw e;
    }
  }

  /** Gives the value that commit will write. Each exclusive record may be set or deleted once. */
  public void set(String name, String text) {
    read(name, held -> write(name, Wire.utf8(text)));
  }

  public void set(String name, byte[] value) {
    read(name, held -> write(name, Bytes.copyOf(value)));
  }

  public void delete(String name) {
    read(name, held -> write(name, null));
  }

  /**
   * Says that the job leaves a record as it is. If that is also set or deleted, the commit fails. A job of update that
   * writes or has an id must set, delete or keep each of its exclusive records.
   */
  public void keep(String name) {
    found(name);
    synchronized (writes) {
      kept.add(Bytes.of(name));
    }
  }

  private Void write(String text, Bytes value) {
    Bytes name = Bytes.of(text);
    boolean alone = checked.form.has(new Form.Claim(name, Form.EXCLUSIVE, null, null));
    synchronized (writes) {
      if (sealed) {
        throw new IllegalStateException(text + " is changed after the grant or its job has ended");
      }
      if (!alone || writes.containsKey(name)) {
        throw new IllegalArgumentException(text + " is written twice, or the grant does not hold it exclusively");
      }
      writes.put(name, value);
      return null;
    }
  }

  /** Returns for how long nobody else can have the records. Once it has said zero, nothing is committed. */
  public Duration remaining() {
    long left = hold.until - Clock.now();
    if (left <= 0) {
      over.complete(null);
    }
    return Duration.ofMillis(over.isDone() ? 0 : left);
  }

  /**
   * Is true before anyone else can have the records, or once the grant has ended. Ask before each step of a long job.
   */
  public boolean isLost() {
    return remaining().isZero();
  }

  /** Returns a future that completes, on another thread, when isLost becomes true. */
  public CompletableFuture<Void> whenLost() {
    return over.thenRunAsync(() -> {}, work -> new Thread(work, "lockledger loss").start());
  }

  /** Returns a file for `lockledger verify`, with the grant and any commit. */
  public byte[] proof() {
    return checked.proofFile().toArray();
  }

  /** Saves all that has been set, or none of it. */
  public void commit() throws AgentException {
    save(Wire.COMMIT);
  }

  /** Saves the id as done, in place of commit. It is for a job whose work is all outside lockledger. */
  public void markDone() throws AgentException {
    save(Wire.MARK_DONE);
  }

  /** Saves the id as failed, and none of what has been set. A repeat of the job gets the reason "job-failed". */
  public void markFailed() throws AgentException {
    save(Wire.MARK_FAILED);
  }

  /** Gives the locks back, unless it has ended. It waits a few seconds at most: without renewals they go anyway. */
  @Override
  public void close() {
    saving.lock();
    try {
      seal();
      endedBy = endedBy == 0 ? Wire.RELEASE : endedBy;
      over.complete(null);
      if (!hold.ended.isDone()) {
        Apart.resultOf(hold.stream().release(hold), Stream.BRIEF_MS);
      }
    } catch (ExecutionException | TimeoutException e) {
      // The locks go when the agent's promise has run out.
    } finally {
      saving.unlock();
    }
  }

  /** Has commit refuse a job that writes or has an id, and leaves out one of its exclusive records. */
  void beginJob() {
    inUpdate = true;
  }

  /** Reports whether error is that refusal. */
  boolean isIncomplete(Exception error) {
    return error == incomplete;
  }

  /** Refuses all later writes. Reports whether the job has left it to update to end the grant. */
  boolean endJob() {
    saving.lock();
    try {
      seal();
      return endedBy == 0;
    } finally {
      saving.unlock();
    }
  }

  private void seal() {
    synchronized (writes) {
      sealed = true;
    }
  }

  private void save(int kind) throws AgentException {
    saving.lock();
    try {
      if (endedBy == 0) {
        seal();
        saveOnce(kind);
      } else if (endedBy == Wire.RELEASE) {
        throw new AgentException(Code.NOT_FOUND, "the grant has been released, so nothing was written");
      } else if (failure != null) {
        throw failure;
      } else if (endedBy == Wire.MARK_FAILED && kind != endedBy) {
        throw new AgentException(Code.FAILED_PRECONDITION, "job-failed", "the job has been marked as failed");
      } else if (kind == Wire.MARK_FAILED && kind != endedBy) {
        throw new AgentException(Code.ALREADY_EXISTS, "the job has been committed");
      }
    } catch (AgentException e) {
      e.grant = this;
      throw e;
    } finally {
      saving.unlock();
    }
  }

  private void saveOnce(int kind) throws AgentException {
    Map<Integer, Bytes> expected = expectedOf(kind);
    if (kind == Wire.COMMIT && !over.isDone()) { // a job that has stopped for the loss is run again
      requireWhole();
    }
    endedBy = kind;
    failure = new AgentException(Code.UNKNOWN, "the commit was interrupted");
    try {
      // The agent holds on for longer, and would save the part of a job that has stopped for the loss.
      if (over.isDone() && kind != Wire.MARK_FAILED) {
        throw new AgentException(Code.ABORTED, "the grant is lost");
      }
      List<Cluster> then = network.profile.trust.files();
      Bytes nonce = Wire.newNonce(), list = kind == Wire.COMMIT ? Wire.writes(writes) : Bytes.EMPTY;
      Bytes body = Bytes.join(Wire.options(nonce, null, Bytes.EMPTY, null, false), Bytes.number(4, hold.number), list);
      Stream.Answer answer = hold.stream().call(kind, body, hold, Agent.deadlineAfter(null));
      var judge = new Judge(network, hold.stream(), kind, checked, nonce);
      judge.require(answer, proof -> checked.checkCommit(then, proof, nonce, expected));
      failure = null;
    } catch (AgentException e) {
      failure = e;
      throw e;
    } finally {
      over.complete(null);
      if (!hold.ended.isDone()) { // a failure has left it open
        hold.stream().release(hold);
      }
    }
  }

  /** Refuses an ending that cannot be right. The grant then stays open, for markFailed. */
  private Map<Integer, Bytes> expectedOf(int kind) throws AgentException {
    long ids = checked.form.claims.stream().filter(claim -> claim.issued() != null).count();
    boolean fits = kind == Wire.COMMIT ? ids < checked.form.claims.size() : ids > 0;
    try {
      Refusal.must(fits, "invalid", "commit needs a record, and markDone and markFailed need an id");
      Refusal.must(missed == null || kind == Wire.MARK_FAILED, "invalid", "a step of the job has failed: " + missed);
      Refusal.must(writes.isEmpty() || kind != Wire.MARK_DONE, "invalid", "markDone would drop what has been set");
      return checked.writesOf(kind == Wire.COMMIT ? writes : new HashMap<>(), kind == Wire.MARK_FAILED);
    } catch (Refusal refusal) {
      throw Judge.errorOf(refusal);
    }
  }

  /** Refuses writes that may be only a part of the job, as after a failure that the job has hidden. */
  private void requireWhole() throws AgentException {
    synchronized (writes) {
      for (Bytes name : kept) {
        if (writes.containsKey(name)) {
          throw new AgentException(Code.INVALID_ARGUMENT, "\"" + name + "\" is both kept and written");
        }
      }
      boolean checks = inUpdate && (!writes.isEmpty() || checked.form.claims.get(0).issued() != null);
      for (Form.Claim claim : checked.form.claims) {
        Bytes name = claim.name();
        boolean due = checks && claim.mode() == Form.EXCLUSIVE && claim.issued() == null;
        if (due && !writes.containsKey(name) && !kept.contains(name)) {
          incomplete = new IllegalStateException("a job that writes or has an id must set, delete or keep each of its"
              + " exclusive records, and this one has left out \"" + name + "\", so no record was written");
          throw incomplete;
        }
      }
    }
  }

  private void planRenewal() {
    renewal = Stream.TIMER.schedule(this::renew, (hold.until - Clock.now()) / 4, MILLISECONDS);
  }

  private void renew() {
    if (remaining().toMillis() < 10) {
      over.complete(null);
      return;
    }
    hold.stream().submit(Wire.RENEW, hold.reference(), hold);
    planRenewal(); // by then its answer has put the end off, or another is due
  }
}
