package lockledger.checks;

import static lockledger.checks.Bytes.number;
import static lockledger.checks.Refusal.must;

/** One step of a ticket, with the record's lock after it. It is not changed once it has been read. */
final class Entry {
  static final int TAKEN = 2, GRANTED = 3, RELEASED = 4, WRITTEN = 5, READ = 7, APPLIED = 8;
  private static final long IS_FLOOR = 1L << 63, IS_RESTORED = 1L << 62;

  int kind, mode, claim;
  long ticket, op, version, floor;
  Bytes content, hash;
  /** Only a grant has its predecessor, and the name and the value that it found. */
  Entry before;
  Bytes name, value;
  private long next, oldest, oldestExclusive, granted, holders, latestSend;

  /** A grant's entry is worked out from its predecessor, whether or not the rules allow it. */
  static Entry readItem(Reader r) {
    int kind = r.peek() >> 4;
    must(1 <= kind && kind <= APPLIED, "malformed", "an item is of no known kind");
    if (kind != TAKEN && kind != GRANTED && kind < READ) {
      return read(r);
    }
    var e = new Entry();
    e.kind = kind;
    e.mode = (int) r.number(1) & 15;
    e.granted = e.ticket = r.number(8);
    e.op = r.number(8);
    e.claim = (int) r.number(2);
    e.latestSend = r.number(8);
    Entry s = e.before = read(r);
    must(e.latestSend == s.latestSend || kind != GRANTED && e.latestSend > s.latestSend, "malformed", "time runs back");
    e.next = kind == GRANTED ? s.next : s.next + 1;
    e.oldest = e.passes() && e.oldestDrawn() == e.ticket ? 0 : e.oldestDrawn();
    e.oldestExclusive = e.passes() && e.oldestExclusiveDrawn() == e.ticket ? 0 : e.oldestExclusiveDrawn();
    e.holders = e.passes() ? s.holders : s.holders + 1;
    e.content = kind == APPLIED ? r.take(32) : s.content;
    e.version = kind == APPLIED ? s.versionAfterWrite() : s.version;
    e.floor = kind == APPLIED ? 0 : s.floor;
    e.hash = Bytes.hash(e.encode(s.hash));
    e.name = r.take(r.within(4, 1, 256));
    e.value = r.within(1, 0, 1) == 1 ? r.take(r.number(4)) : null;
    return e;
  }

  private static Entry read(Reader r) {
    var e = new Entry();
    int start = r.at, step = r.within(1, 0, 16 * APPLIED + 15);
    e.kind = step >> 4;
    e.mode = step & 15;
    r.take(32);
    e.content = r.take(32);
    long either = r.number(8);
    e.next = r.number(8);
    e.version = either < 0 ? 0 : either & ~IS_RESTORED;
    e.floor = either < 0 ? either - IS_FLOOR : either >= IS_RESTORED ? e.next >>> 48 << 45 : 0;
    must(either == e.version || e.floor != 0 && either != IS_RESTORED, "malformed", "a floor or a version is zero");
    e.ticket = e.readTicket(r);
    e.oldest = e.readTicket(r);
    e.oldestExclusive = e.readTicket(r);
    e.granted = e.readTicket(r);
    e.holders = r.number(4);
    e.op = r.number(8);
    e.claim = (int) r.number(2);
    e.latestSend = r.number(8);
    e.hash = Bytes.hash(r.since(start));
    return e;
  }

  private long readTicket(Reader r) {
    long distance = r.number(4);
    must(below(distance, next), "malformed", "a ticket is below 1");
    return distance == 0 ? 0 : next - distance;
  }

  private Bytes encode(Bytes prev) {
    long either = floor == 0 ? version : version != 0 ? version + IS_RESTORED : floor + IS_FLOOR;
    Bytes tickets = Bytes.join(distance(ticket), distance(oldest), distance(oldestExclusive), distance(granted));
    Bytes rest = Bytes.join(number(4, holders), number(8, op), number(2, claim), number(8, latestSend));
    return Bytes.join(number(1, 16 * kind + mode), prev, content, number(8, either), number(8, next), tickets, rest);
  }

  private Bytes distance(long to) {
    return number(4, to == 0 ? 0 : next - to);
  }

  private long oldestDrawn() {
    return kind != GRANTED && before.oldest == 0 ? before.next : before.oldest;
  }

  private long oldestExclusiveDrawn() {
    return kind != GRANTED && mode == Form.EXCLUSIVE && before.oldestExclusive == 0 ? before.next
                                                                                    : before.oldestExclusive;
  }

  /** Whether it draws, is granted and closes its ticket in one step. */
  boolean passes() {
    return kind == READ || kind == APPLIED;
  }

  long versionAfterWrite() {
    return Math.max(version, floor) + 1;
  }

  /** Refuses a grant that shows another value than its predecessor's, or that the lock rules forbid after that. */
  void checkGrant() {
    boolean current = contentHash(name, value).equals(before.content) && (before.version != 0 || value == null);
    must(current, "value", "the value that it shows is not the record's");
    boolean alone = mode == Form.EXCLUSIVE;
    must(ticket != 0 && (alone || mode == Form.SHARED && kind != APPLIED), "ticket", "no such ticket can exist");
    must(kind == GRANTED || ticket == before.next, "ticket", "its ticket was not the next");
    must(below(before.granted, ticket), "passed-over", "a later ticket had been granted");
    must(!alone || before.holders == 0, "conflict", "the lock was held");
    long blocker = alone ? oldestDrawn() : oldestExclusiveDrawn();
    String charge = below(before.granted, blocker) ? "jumped" : "conflict";
    must(blocker == 0 || !below(blocker, ticket), charge, "an earlier ticket was in its way");
    boolean open = below(ticket, next) && oldestDrawn() != 0 && !below(ticket, oldestDrawn());
    must(open && alone == (oldestExclusiveDrawn() == ticket), "ticket", "its ticket was not open");
  }

  /** Returns the content of an entry that leaves a record so. */
  static Bytes contentHash(Bytes name, Bytes value) {
    return Bytes.hash(value == null ? Bytes.zeros(32) : Bytes.hash(value), name);
  }

  private static boolean below(long a, long b) {
    return Long.compareUnsigned(a, b) < 0;
  }
}
