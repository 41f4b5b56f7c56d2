package lockledger.checks;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What an Apply writes, given its granted records. */
public final class Plan {
  public static final int DONE = 1, MISSING = 3, OTHER_VERSION = 4, BELOW_FLOOR = 5, NOT_A_NUMBER = 6, OVERFLOW = 7;
  static final long UNWRITTEN = 1L << 62;

  /** A record. `version` is as callers see it, and `value` is null if it has none. */
  public record State(long version, long token, Bytes value) {}

  /** Each claim's position and new value. Null deletes. */
  final Map<Integer, Bytes> writes = new HashMap<>();
  private int verdict = DONE;
  private Bytes stoppedBy;

  Plan(List<Form.Claim> claims, Bytes memo, List<State> records) {
    for (int at = 0; at < claims.size() && verdict == DONE; at++) {
      if (claims.get(at).isId()) {
        writes.put(at, memo);
      } else {
        stoppedBy = claims.get(at).name();
        verdict = change(at, claims.get(at).change(), records.get(at));
      }
    }
    if (verdict != DONE) { // only a condition is remembered
      writes.keySet().removeIf(at -> verdict > BELOW_FLOOR || !claims.get(at).isId());
      writes.replaceAll((at, value) -> memo.withFirst(1));
    }
  }

  public int verdict() {
    return verdict;
  }

  /** Returns the name of the record that gave a verdict other than DONE. */
  public Bytes stoppedBy() {
    return stoppedBy;
  }

  private int change(int at, Form.Step step, State found) {
    Long version = step.ifVersion();
    if (step.ifExists() && found.value == null) {
      return MISSING;
    }
    if (version != null && version != found.version && (version != 0 || found.version < UNWRITTEN)) {
      return OTHER_VERSION;
    }
    if (step.add() == null) {
      if (step.value() != null || found.value != null) {
        writes.put(at, step.value());
      }
      return DONE;
    }
    String digits = found.value == null ? "0" : found.value.toString();
    if (digits.length() > 64 || !digits.matches("[+-]?[0-9]+(\r?\n)?")
        || new BigInteger(digits.strip()).bitLength() > 63) {
      return NOT_A_NUMBER;
    }
    BigInteger sum = new BigInteger(digits.strip()).add(step.add());
    if (sum.bitLength() > 63) {
      return sum.signum() > 0 || step.floor() == Form.NO_FLOOR ? OVERFLOW : BELOW_FLOOR;
    }
    writes.put(at, Bytes.of(sum.toString()));
    return sum.longValue() < step.floor() ? BELOW_FLOOR : DONE;
  }
}
