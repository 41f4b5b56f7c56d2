package lockledger.checks;

import static java.math.BigInteger.ONE;
import static java.math.BigInteger.TWO;
import static java.math.BigInteger.ZERO;

import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;

/** Ed25519 signatures, judged by ZIP-215 as the nodes judge them. */
public final class Signatures {
  /** What X.509 puts before such a key. */
  public static final Bytes KEY_PREFIX = Bytes.ofHex("302a300506032b6570032100");

  private static final BigInteger P = ONE.shiftLeft(255).subtract(BigInteger.valueOf(19));
  private static final BigInteger ORDER =
      ONE.shiftLeft(252).add(new BigInteger("27742317777372353535851937790883648493"));
  private static final BigInteger D =
      BigInteger.valueOf(-121665).multiply(BigInteger.valueOf(121666).modInverse(P)).mod(P);

  private Signatures() {}

  public static boolean verifies(Bytes key, Bytes message, Bytes signature) {
    // The JDK refuses some that the nodes accept. One witness could stop this worker by signing so.
    return key.size() == 32
        && signature.size() == 64
        && (byTheJdk(key, message, signature) || withCofactor(key, message, signature));
  }

  private static boolean byTheJdk(Bytes key, Bytes message, Bytes signature) {
    try {
      var check = Signature.getInstance("Ed25519");
      var encoded = new X509EncodedKeySpec(Bytes.join(KEY_PREFIX, key).toArray());
      check.initVerify(KeyFactory.getInstance("Ed25519").generatePublic(encoded));
      check.update(message.toArray());
      return check.verify(signature.toArray());
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  private static boolean withCofactor(Bytes key, Bytes message, Bytes signature) {
    Point base = Point.decode(Bytes.ofHex("58" + "66".repeat(31)));
    Point signer = Point.decode(key);
    Point nonce = Point.decode(signature.slice(0, 32));
    BigInteger s = littleEndian(signature.slice(32, 64));
    if (signer == null || nonce == null || s.compareTo(ORDER) >= 0) {
      return false;
    }
    BigInteger k = littleEndian(Bytes.hashWith("SHA-512", signature.slice(0, 32), key, message)).mod(ORDER);
    Point left = base.times(s.shiftLeft(3));
    Point right = nonce.plus(signer.times(k)).times(BigInteger.valueOf(8));
    return product(left.x, right.z).equals(product(right.x, left.z))
        && product(left.y, right.z).equals(product(right.y, left.z));
  }

  private static BigInteger littleEndian(Bytes bytes) {
    BigInteger value = ZERO;
    for (int i = bytes.size() - 1; i >= 0; i--) {
      value = value.shiftLeft(8).or(BigInteger.valueOf(bytes.at(i)));
    }
    return value;
  }

  private static BigInteger product(BigInteger a, BigInteger b) {
    return a.multiply(b).mod(P);
  }

  /** It has the extended coordinates of RFC 8032. */
  private record Point(BigInteger x, BigInteger y, BigInteger z, BigInteger t) {
    static Point decode(Bytes encoded) {
      BigInteger y = littleEndian(encoded).clearBit(255);
      BigInteger square = product(y.pow(2).subtract(ONE), D.multiply(y.pow(2)).add(ONE).modInverse(P));
      BigInteger x = square.modPow(P.add(BigInteger.valueOf(3)).shiftRight(3), P);
      if (!product(x, x).equals(square)) {
        x = product(x, TWO.modPow(P.shiftRight(2), P));
      }
      x = x.testBit(0) == encoded.at(31) >= 128 ? x : x.negate();
      return product(x, x).equals(square) ? new Point(x, y, ONE, product(x, y)) : null;
    }

    Point plus(Point q) {
      BigInteger a = product(y.subtract(x), q.y.subtract(q.x));
      BigInteger b = product(y.add(x), q.y.add(q.x));
      BigInteger c = product(product(t, q.t), D.shiftLeft(1));
      BigInteger d = product(z, q.z.shiftLeft(1));
      BigInteger e = b.subtract(a), f = d.subtract(c), g = d.add(c), h = b.add(a);
      return new Point(product(e, f), product(g, h), product(f, g), product(e, h));
    }

    Point times(BigInteger n) {
      var result = new Point(ZERO, ONE, ONE, ZERO);
      for (int bit = n.bitLength() - 1; bit >= 0; bit--) {
        result = result.plus(result);
        result = n.testBit(bit) ? result.plus(this) : result;
      }
      return result;
    }
  }
}
