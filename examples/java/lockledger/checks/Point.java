package lockledger.checks;

import static java.math.BigInteger.ONE;
import static java.math.BigInteger.TWO;
import static java.math.BigInteger.ZERO;

import java.math.BigInteger;

/**
 * A point of Ed25519's curve, in the extended coordinates of RFC 8032. Each is five signed limbs of about 51 bits. All
 * takes variable time, so it is for public values only.
 */
record Point(long[] x, long[] y, long[] z, long[] t) {
  private static final long MASK = (1L << 51) - 1;
  private static final BigInteger P = ONE.shiftLeft(255).subtract(BigInteger.valueOf(19));
  private static final BigInteger D =
      BigInteger.valueOf(-121665).multiply(BigInteger.valueOf(121666).modInverse(P)).mod(P);
  private static final BigInteger ROOT_OF_MINUS_ONE = TWO.modPow(P.shiftRight(2), P);
  private static final long[] TWICE_D = limbsOf(D.shiftLeft(1));
  static final Point NEUTRAL = of(ZERO, ONE);

  /** Takes any encoding that ZIP-215 does. Returns null for one that is of no point. */
  static Point decode(BigInteger encoded) {
    BigInteger y = encoded.clearBit(255), u = y.pow(2).subtract(ONE).mod(P), v = D.multiply(y.pow(2)).add(ONE).mod(P);
    BigInteger x = u.multiply(u.multiply(v).modPow(P.shiftRight(3), P)).mod(P);
    if (!isRoot(x, u, v)) {
      x = x.multiply(ROOT_OF_MINUS_ONE).mod(P);
    }
    return isRoot(x, u, v) ? of(x.testBit(0) == encoded.testBit(255) ? x : x.negate(), y) : null;
  }

  private static boolean isRoot(BigInteger x, BigInteger u, BigInteger v) {
    return x.pow(2).multiply(v).mod(P).equals(u);
  }

  private static Point of(BigInteger x, BigInteger y) {
    return new Point(limbsOf(x), limbsOf(y), limbsOf(ONE), times(limbsOf(x), limbsOf(y)));
  }

  /** The formula holds for any two points. */
  Point plus(Point q) {
    long[] a = times(sum(y, -1, x), sum(q.y, -1, q.x)), b = times(sum(y, 1, x), sum(q.y, 1, q.x));
    long[] c = times(times(t, q.t), TWICE_D), d = times(z, sum(q.z, 1, q.z));
    long[] e = sum(b, -1, a), f = sum(d, -1, c), g = sum(d, 1, c), h = sum(b, 1, a);
    return new Point(times(e, f), times(g, h), times(f, g), times(e, h));
  }

  Point timesEight() {
    Point twice = plus(this), fourTimes = twice.plus(twice);
    return fourTimes.plus(fourTimes);
  }

  boolean isSame(Point q) {
    return isZero(sum(times(x, q.z), -1, times(q.x, z))) && isZero(sum(times(y, q.z), -1, times(q.y, z)));
  }

  private static long[] limbsOf(BigInteger number) {
    BigInteger n = number.mod(P);
    var limbs = new long[5];
    for (int i = 0; i < 5; i++) {
      limbs[i] = n.shiftRight(51 * i).longValue() & MASK;
    }
    return limbs;
  }

  private static boolean isZero(long[] limbs) {
    BigInteger n = ZERO;
    for (int i = 4; i >= 0; i--) {
      n = n.shiftLeft(51).add(BigInteger.valueOf(limbs[i]));
    }
    return n.mod(P).signum() == 0;
  }

  private static long[] sum(long[] a, int sign, long[] b) {
    var sum = new long[5];
    for (int i = 0; i < 5; i++) {
      sum[i] = a[i] + sign * b[i];
    }
    return sum;
  }

  /** Takes limbs within 2^53, and gives them within 2^51 and a little. What passes 2^255 comes back 19 times. */
  private static long[] times(long[] a, long[] b) {
    var product = new long[5];
    long high = 0;
    for (int k = 0; k < 5; k++) {
      long low = high;
      high = 0;
      for (int i = 0; i < 5; i++) {
        long factor = i <= k ? b[k - i] : 19 * b[k - i + 5];
        low += (a[i] * factor) & MASK;
        high += Math.multiplyHigh(a[i] << 9, factor << 4);
      }
      product[k] = low & MASK;
      high += low >> 51;
    }
    long lowest = product[0] + 19 * (high & MASK);
    product[0] = lowest & MASK;
    product[1] += (lowest >> 51) + 19 * (high >> 51);
    return product;
  }
}
