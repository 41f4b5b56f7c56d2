package lockledger;

import java.math.BigInteger;
import lockledger.checks.Bytes;
import lockledger.checks.Form;

/** One change of {@link Agent#apply}. Each condition returns a new change. */
public final class Change {
  final Form.Claim claim;

  private Change(Bytes name, BigInteger add, Bytes value, long floor, Long version, boolean exists) {
    claim = new Form.Claim(name, Form.EXCLUSIVE, null, new Form.Step(add, value, floor, version, exists));
  }

  /** Adds to a value that is a decimal integer. A record without a value counts as 0. */
  public static Change add(String name, long amount) {
    return new Change(Wire.utf8(name), BigInteger.valueOf(amount), null, Form.NO_FLOOR, null, false);
  }

  public static Change put(String name, String text) {
    return put(name, Wire.utf8(text).toArray());
  }

  public static Change put(String name, byte[] value) {
    return new Change(Wire.utf8(name), null, Bytes.copyOf(value), Form.NO_FLOOR, null, false);
  }

  public static Change delete(String name) {
    return new Change(Wire.utf8(name), null, null, Form.NO_FLOOR, null, false);
  }

  /** Requires that an add leaves at least so much. */
  public Change atLeast(long floor) {
    Form.Step s = claim.change();
    if (s.add() == null) {
      throw new IllegalArgumentException("atLeast goes only with add");
    }
    return new Change(claim.name(), s.add(), null, Math.max(floor, s.floor()), s.ifVersion(), s.ifExists());
  }

  /** Requires that nobody has written the record since this version was read. Zero means a new record. */
  public Change ifVersion(long version) {
    Form.Step s = claim.change();
    if (s.ifVersion() != null && s.ifVersion() != version) {
      throw new IllegalArgumentException("two versions are expected of one record");
    }
    return new Change(claim.name(), s.add(), s.value(), s.floor(), version, s.ifExists());
  }

  /** Requires that the record has a value. */
  public Change ifExists() {
    Form.Step s = claim.change();
    return new Change(claim.name(), s.add(), s.value(), s.floor(), s.ifVersion(), true);
  }
}
