package lockledger.checks;

import static lockledger.checks.Bytes.join;
import static lockledger.checks.Bytes.number;
import static lockledger.checks.Refusal.must;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A call in the form that the log has. It refuses what the cluster would, as "invalid" or "too-large", since an agent's
 * refusal of a write proves nothing and leaves its outcome unknown.
 */
public final class Form {
  public static final int SHARED = 1, EXCLUSIVE = 2;
  public static final long NO_FLOOR = Long.MIN_VALUE;
  static final int MAX_COMMIT = 1 << 20;
  static final Bytes CALLED_OFF = Bytes.zeros(12).withFirst(3);
  /** What an id remembers if it was called off when it may have been forgotten. */
  static final Bytes UNCLEAR = join(Bytes.zeros(1), shortDigest(Bytes.EMPTY, 6), Bytes.zeros(5));
  private static final int MAX_VALUE = 64 << 10, MAX_NAME = 256, MAX_ASKED = 3 << 19;

  public enum Kind { ACQUIRE, TRY, GET, PEEK, APPLY }

  /** A change to a record. One that has neither `add` nor `value` deletes. */
  public record Step(BigInteger add, Bytes value, long floor, Long ifVersion, boolean ifExists) {
    Bytes encode() {
      int action = add != null ? (add.signum() < 0 ? 2 : 1) : value != null ? 3 : 4;
      Bytes version = ifVersion == null ? number(1, 0) : join(number(1, 1), number(8, ifVersion));
      Bytes put = value == null ? Bytes.EMPTY : value.counted(4);
      Bytes rest = add == null ? put : join(number(8, add.abs().longValue()), number(8, floor));
      return join(number(1, action), number(1, ifExists ? 1 : 0), version, rest);
    }

    Step with(Step other) {
      must(add != null && other.add != null, "invalid", "a record is put or deleted beside another change");
      Long version = ifVersion == null ? other.ifVersion : ifVersion;
      boolean fits = (other.ifVersion == null || other.ifVersion.equals(version))
          && add.add(other.add).abs().bitLength() <= 64;
      must(fits, "invalid", "two versions are expected of a record, or its adds overflow");
      return new Step(add.add(other.add), null, Math.max(floor, other.floor), version, ifExists || other.ifExists);
    }
  }

  /** A lock. Only an id has a date, which is zero for none. Only an Apply's record has a change. */
  public record Claim(Bytes name, int mode, Long issued, Step change) {
    boolean isId() {
      return issued != null;
    }

    Claim with(Claim other) {
      return new Claim(name, Math.max(mode, other.mode), null, change == null ? null : change.with(other.change));
    }
  }

  public final List<Claim> claims;
  private final SortedMap<Bytes, Claim> sorted = new TreeMap<>();
  /** What it asks about its ids with. */
  public final Bytes job;
  final Kind kind;
  /** What its ids will remember. */
  final Bytes memo;

  /** Takes the claims in any order. An Apply of an id alone is a call-off. */
  public Form(Kind kind, List<Claim> given) {
    this.kind = kind;
    for (Claim claim : given) {
      boolean named = claim.isId() ? claim.name.size() > 1 : claim.name.size() > 0 && claim.name.at(0) != 0;
      must(named, "invalid", "a name or id is empty, or a name starts with a zero byte");
      must(claim.name.size() <= MAX_NAME, "too-large", "a name may have " + MAX_NAME + " bytes, and an id one less");
      sorted.merge(claim.name, claim, Claim::with);
    }
    int most = kind == Kind.GET ? 4096 : 16_384;
    must(!given.isEmpty(), "invalid", "no record is named");
    must(given.size() <= most, "too-large", "the call may have " + most + " names and ids");
    claims = List.copyOf(sorted.values());
    requireRoom(claims.stream().filter(claim -> claim.change != null).map(claim -> claim.change.value));
    long asked = 0;
    for (Claim claim : claims) {
      Bytes value = claim.change == null ? null : claim.change.value;
      asked += 32 + claim.name.size() + (value == null ? 0 : value.size());
    }
    must(asked <= MAX_ASKED, "too-large", "names and values, with 32 bytes a record, may have " + MAX_ASKED + " bytes");
    List<Claim> records = claims.stream().filter(claim -> !claim.isId()).toList();
    if (records.isEmpty()) {
      job = memo = kind == Kind.APPLY ? CALLED_OFF : UNCLEAR.withFirst(5);
    } else if (records.size() == claims.size()) {
      job = memo = Bytes.EMPTY;
    } else {
      Bytes names = join(records.stream().map(claim -> claim.name.counted(4)).toList());
      Bytes held = join(Bytes.of("held"), join(records.stream().map(claim -> number(1, claim.mode)).toList()));
      memo = join(Bytes.zeros(1), shortDigest(names, 6), shortDigest(kind == Kind.APPLY ? changes(records) : held, 5));
      job = kind == Kind.APPLY ? memo.withFirst(255) : memo;
    }
  }

  boolean hasLongValues() {
    var values = claims.stream().filter(claim -> claim.change != null && claim.change.value != null);
    return values.mapToInt(claim -> claim.change.value.size()).sum() >= 512;
  }

  public boolean has(Claim claim) {
    return claim.equals(sorted.get(claim.name));
  }

  /** Refuses values that one commit cannot have. A deletion is null. */
  void requireRoom(Stream<Bytes> values) {
    var sizes = values.mapToInt(value -> value == null ? 0 : value.size()).summaryStatistics();
    boolean fits = sizes.getMax() <= MAX_VALUE
        && sizes.getSum() + 12 * claims.stream().filter(Claim::isId).count() <= MAX_COMMIT;
    must(fits, "too-large", "a value may have " + MAX_VALUE + " bytes, and all together " + MAX_COMMIT);
  }

  static Bytes changes(List<Claim> claims) {
    return join(claims.stream().map(claim -> claim.isId() ? number(1, 5) : claim.change.encode()).toList());
  }

  /** Returns the tag of a request or a look. */
  static Bytes tag(int kind, Bytes nonce, List<Claim> claims, Bytes middle) {
    return tag(kind, nonce, claims, middle, Bytes.EMPTY);
  }

  static Bytes tag(int kind, Bytes nonce, List<Claim> claims, Bytes middle, Bytes turn) {
    Bytes names = join(claims.stream().map(claim -> join(number(1, claim.mode), claim.name.counted(4))).toList());
    Bytes dates = join(claims.stream().filter(Claim::isId).map(claim -> number(8, claim.issued)).toList());
    return Bytes.hash(number(1, kind), nonce, number(2, claims.size()), names, middle, dates, turn).slice(0, 16);
  }

  static Bytes commitTag(Bytes nonce, SortedMap<Integer, Bytes> writes) {
    var parts = new ArrayList<>(List.of(number(1, 4), nonce, number(2, writes.size())));
    writes.forEach((at, value) ->
        parts.add(value == null ? number(2, at + 32768) : join(number(2, at), value.counted(4))));
    return Bytes.hash(join(parts)).slice(0, 16);
  }

  private static Bytes shortDigest(Bytes data, int size) {
    Bytes digest = Bytes.hash(data).slice(0, size);
    return digest.withFirst(Math.max(digest.at(0), 1));
  }
}
