package lockledger.checks;

import static lockledger.checks.Refusal.must;

/** Decodes fields in turn. */
public final class Reader {
  private final Bytes data;
  int at;

  public Reader(Bytes data) {
    this.data = data;
  }

  boolean done() {
    return at == data.size();
  }

  Bytes since(int start) {
    return data.slice(start, at);
  }

  int peek() {
    must(!done(), "malformed", "it ends early");
    return data.at(at);
  }

  public Bytes take(long size) {
    must(size <= data.size() - at, "malformed", "it ends early");
    at += (int) size;
    return since(at - (int) size);
  }

  public Bytes rest() {
    return take(data.size() - at);
  }

  public long number(int size) {
    must(size <= data.size() - at, "malformed", "it ends early");
    long value = 0;
    while (size-- > 0) {
      value = value << 8 | data.at(at++);
    }
    return value;
  }

  int within(int size, int least, int most) {
    long value = number(size);
    must(least <= value && value <= most, "malformed", "a number is out of range");
    return (int) value;
  }

  /** Reads a Path, and returns the root to which it leads. */
  Bytes climb(Bytes hash) {
    for (int n = within(4, 0, 32); n > 0; n--) {
      boolean left = within(1, 0, 1) == 1;
      Bytes sibling = take(32);
      hash = Bytes.hash(Bytes.number(1, 1), left ? sibling : hash, left ? hash : sibling);
    }
    return hash;
  }

  /** Is climb for a WidePath. */
  Bytes climbWide(Bytes hash) {
    int before = within(1, 0, 7);
    int others = within(1, before, 7);
    Bytes group = Bytes.join(Bytes.number(1, 2), take(32 * before), hash, take(32 * (others - before)));
    return climb(others == 0 ? hash : Bytes.hash(group));
  }
}
