package lockledger;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import lockledger.checks.Form;

/** What {@link Agent#acquire} and {@link Agent#update} wait for. Each method returns a new object. */
public final class Locks {
  final List<Form.Claim> records = new ArrayList<>();
  Once once;
  boolean noWait;
  long holdMs, leaseMs, maxAgeMs;

  private Locks() {}

  public static Locks exclusive(String... names) {
    return new Locks().andExclusive(names);
  }

  public static Locks shared(String... names) {
    return new Locks().andShared(names);
  }

  public Locks andExclusive(String... names) {
    return and(Form.EXCLUSIVE, names);
  }

  public Locks andShared(String... names) {
    return and(Form.SHARED, names);
  }

  /** Fails the call if a job with this id has ended. */
  public Locks once(Once job) {
    Locks copy = copy();
    copy.once = Objects.requireNonNull(job);
    return copy;
  }

  /** Fails with the reason "busy", and takes nothing, rather than wait. */
  public Locks noWait() {
    Locks copy = copy();
    copy.noWait = true;
    return copy;
  }

  /** Sets how long the agent keeps the locks without a renewal: up to a minute, and by default 5 s. */
  public Locks hold(Duration time) {
    Locks copy = copy();
    copy.holdMs = milliseconds(time);
    return copy;
  }

  /** Sets how long the locks outlast a dead agent at least: up to 5 minutes, and by default its --lease. */
  public Locks lease(Duration time) {
    Locks copy = copy();
    copy.leaseMs = milliseconds(time);
    return copy;
  }

  /** Sets when the grant is lost, however often it is renewed: by default the agent's --max-age. */
  public Locks maxAge(Duration time) {
    Locks copy = copy();
    copy.maxAgeMs = milliseconds(time);
    return copy;
  }

  private static long milliseconds(Duration time) {
    if (time.compareTo(Duration.ofMillis(1)) < 0 || time.compareTo(Duration.ofDays(49)) > 0) {
      throw new IllegalArgumentException(time + " is not from 1 ms to 49 days");
    }
    return time.toMillis();
  }

  private Locks and(int mode, String... names) {
    Locks copy = copy();
    for (String name : names) {
      copy.records.add(new Form.Claim(Wire.utf8(name), mode, null, null));
    }
    return copy;
  }

  private Locks copy() {
    var copy = new Locks();
    copy.records.addAll(records);
    copy.once = once;
    copy.noWait = noWait;
    copy.holdMs = holdMs;
    copy.leaseMs = leaseMs;
    copy.maxAgeMs = maxAgeMs;
    return copy;
  }
}
