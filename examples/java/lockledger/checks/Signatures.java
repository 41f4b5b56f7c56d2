package lockledger.checks;

import java.math.BigInteger;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Ed25519 signatures, judged by ZIP-215 as the nodes judge them. The JDK refuses some that they accept, and takes ten
 * times as long.
 */
public final class Signatures {
  /** What X.509 puts before such a key. */
  public static final Bytes KEY_PREFIX = Bytes.ofHex("302a300506032b6570032100");

  private static final BigInteger ORDER =
      BigInteger.ONE.shiftLeft(252).add(new BigInteger("27742317777372353535851937790883648493"));
  private static final Point[][] BASE = multiplesOf(Bytes.ofHex("58" + "66".repeat(31)));
  /** Few keys sign, and each table takes 250 KB. They hold no verdicts. */
  private static final int MAX_TABLES = 128;
  private static final ConcurrentHashMap<Bytes, Point[][]> TABLES = new ConcurrentHashMap<>();

  private Signatures() {}

  public static boolean verifies(Bytes key, Bytes message, Bytes signature) {
    if (key.size() != 32 || signature.size() != 64) {
      return false;
    }
    if (TABLES.size() > MAX_TABLES) {
      TABLES.clear();
    }
    Point[][] signer = TABLES.computeIfAbsent(key, Signatures::multiplesOf);
    Point nonce = Point.decode(littleEndian(signature.slice(0, 32)));
    BigInteger s = littleEndian(signature.slice(32, 64));
    if (signer == null || nonce == null || s.compareTo(ORDER) >= 0) {
      return false;
    }
    Bytes challenge = Bytes.hashWith(Bytes.hasher("SHA-512"), signature.slice(0, 32), key, message);
    BigInteger k = littleEndian(challenge).mod(ORDER);
    return plusTimes(Point.NEUTRAL, BASE, s).timesEight().isSame(plusTimes(nonce, signer, k).timesEight());
  }

  /** Returns a point's multiples by each hex digit in each place, or null if there is no such point. */
  private static Point[][] multiplesOf(Bytes encoded) {
    Point weight = Point.decode(littleEndian(encoded));
    if (weight == null) {
      return null;
    }
    var table = new Point[64][16];
    for (Point[] row : table) {
      row[0] = Point.NEUTRAL;
      for (int digit = 1; digit < 16; digit++) {
        row[digit] = row[digit - 1].plus(weight);
      }
      weight = row[15].plus(weight);
    }
    return table;
  }

  private static Point plusTimes(Point sum, Point[][] multiples, BigInteger n) {
    byte[] bytes = n.toByteArray();
    for (int place = 0; place < 2 * bytes.length; place++) {
      sum = sum.plus(multiples[place][bytes[bytes.length - 1 - place / 2] >> 4 * (place % 2) & 15]);
    }
    return sum;
  }

  private static BigInteger littleEndian(Bytes bytes) {
    var reversed = new byte[bytes.size()];
    for (int i = 0; i < reversed.length; i++) {
      reversed[i] = (byte) bytes.at(reversed.length - 1 - i);
    }
    return new BigInteger(1, reversed);
  }
}
