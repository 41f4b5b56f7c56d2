package lockledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static lockledger.checks.Bytes.join;
import static lockledger.checks.Bytes.number;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import lockledger.AgentException.Code;
import lockledger.checks.Bytes;
import lockledger.checks.Form;
import lockledger.checks.Reader;

/** The bytes of the agent's stream, which docs/stream.md describes. */
final class Wire {
  static final int HELLO = 1, ACQUIRE = 2, RELEASE = 3, COMMIT = 4, MARK_DONE = 5, MARK_FAILED = 6, RENEW = 7, GET = 8;
  static final int APPLY = 9, CALL_OFF = 10, STAMP = 11, CANCEL = 13, HAND_OVER = 14;
  static final int DONE = 128, FAILED = 129, LOST = 130, STOPPING = 131;
  static final Bytes NO_OPTIONS = Bytes.zeros(2);
  private static final SecureRandom NONCES = new SecureRandom();
  /** Each thread draws its nonces in lots, since all share the generator's lock. */
  private static final ThreadLocal<ByteBuffer> DRAWN = ThreadLocal.withInitial(() -> ByteBuffer.allocate(256).flip());
  private static final long NO_VALUE = 0xFFFFFFFFL;

  /** The body of a Failed. */
  record Failure(AgentException error, Bytes proof) {}

  private Wire() {}

  static boolean writes(int kind) {
    return kind == COMMIT || kind == MARK_DONE || kind == MARK_FAILED || kind == APPLY || kind == CALL_OFF;
  }

  /** Unlike getBytes, it never turns two texts into the same bytes. */
  static Bytes utf8(String text) {
    if (!UTF_8.newEncoder().canEncode(text)) {
      throw new IllegalArgumentException("the text is not valid Unicode");
    }
    return Bytes.of(text);
  }

  static Bytes newNonce() {
    ByteBuffer drawn = DRAWN.get();
    if (!drawn.hasRemaining()) {
      NONCES.nextBytes(drawn.clear().array());
    }
    var nonce = new byte[16];
    drawn.get(nonce);
    return Bytes.copyOf(nonce);
  }

  /** Returns the options of a call with a nonce. Only an Acquire has locks. */
  static Bytes options(Bytes nonce, Form.Claim id, Bytes label, Locks locks, boolean repeatable) {
    int bits = 2 | (repeatable ? 256 : 0);
    var arguments = new ArrayList<>(List.of(nonce));
    if (id != null) {
      bits |= 4;
      arguments.add(join(number(2, 1), id.name().slice(1, id.name().size()).counted(2), number(8, id.issued())));
    }
    long[] times = locks == null ? new long[0] : new long[] {locks.holdMs, locks.leaseMs, locks.maxAgeMs};
    for (int i = 0; i < times.length; i++) {
      if (times[i] != 0) {
        bits |= 8 << i;
        arguments.add(number(i < 2 ? 4 : 8, times[i]));
      }
    }
    if (label.size() > 0) {
      bits |= 64;
      arguments.add(label.counted(2));
    }
    return join(number(2, locks != null && locks.noWait ? bits | 128 : bits), join(arguments));
  }

  /** Adds a turn, which is the last option. */
  static Bytes withTurn(Bytes options, Bytes turn) {
    return join(options.withFirst(options.at(0) | 8192 >> 8), turn);
  }

  static Bytes withPeek(Bytes options) {
    return options.withFirst(options.at(0) | 16384 >> 8);
  }

  /** Returns the list of an Acquire, a Get or an Apply. */
  static Bytes records(int kind, List<Form.Claim> claims) {
    return kind == CALL_OFF ? Bytes.EMPTY : list(claims.stream().filter(claim -> claim.issued() == null).map(claim -> {
      Bytes name = claim.name().counted(2);
      return kind == GET ? name : kind == ACQUIRE ? join(number(1, claim.mode()), name) : change(name, claim.change());
    }).toList());
  }

  static Bytes writes(Map<Bytes, Bytes> values) {
    return list(
        values.entrySet().stream().map(write -> join(write.getKey().counted(2), value(write.getValue()))).toList());
  }

  static Failure failure(Bytes body) {
    var r = new Reader(body);
    int code = (int) r.number(1);
    boolean known = r.number(1) == 0 && code > 0 && code <= Code.values().length;
    String reason = r.take(r.number(2)).toString(), message = r.take(r.number(2)).toString();
    for (long unmet = r.number(2); unmet > 0; unmet--) {
      r.take(r.number(2) + 16);
      r.take(r.number(4) % NO_VALUE);
    }
    return new Failure(new AgentException(known ? Code.values()[code - 1] : Code.UNKNOWN, reason, message), r.rest());
  }

  private static Bytes change(Bytes name, Form.Step step) {
    Bytes floor = step.floor() == Form.NO_FLOOR ? Bytes.EMPTY : number(8, step.floor());
    Bytes version = step.ifVersion() == null ? Bytes.EMPTY : number(8, step.ifVersion());
    int conditions = floor.size() / 8 | version.size() / 4 | (step.ifExists() ? 4 : 0);
    Bytes argument = step.add() == null ? value(step.value()) : number(8, step.add().longValueExact());
    return join(number(1, step.add() == null ? 2 : 1), number(1, conditions), name, argument, floor, version);
  }

  private static Bytes value(Bytes value) {
    return value == null ? number(4, NO_VALUE) : value.counted(4);
  }

  private static Bytes list(List<Bytes> items) {
    return join(number(2, items.size()), join(items));
  }
}
