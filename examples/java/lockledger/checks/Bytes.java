package lockledger.checks;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/** Bytes that never change, with the encoding and the digests of docs/formats.md. */
public final class Bytes implements Comparable<Bytes> {
  public static final Bytes EMPTY = zeros(0);
  private static final ThreadLocal<MessageDigest> SHA_256 = ThreadLocal.withInitial(() -> hasher("SHA-256"));

  private final byte[] data;

  private Bytes(byte[] data) {
    this.data = data;
  }

  public static Bytes copyOf(byte[] data) {
    return new Bytes(data.clone());
  }

  public static Bytes of(String text) {
    return new Bytes(text.getBytes(UTF_8));
  }

  public static Bytes ofHex(String digits) {
    return new Bytes(HexFormat.of().parseHex(digits));
  }

  public static Bytes zeros(int size) {
    return new Bytes(new byte[size]);
  }

  /** Encodes an integer, which wraps around. */
  public static Bytes number(int size, long value) {
    var data = new byte[size];
    for (int i = 0; i < size; i++) {
      data[i] = (byte) (value >> 8 * (size - 1 - i));
    }
    return new Bytes(data);
  }

  public static Bytes join(Bytes... parts) {
    return join(Arrays.asList(parts));
  }

  public static Bytes join(List<Bytes> parts) {
    int size = 0;
    for (Bytes part : parts) {
      size = Math.addExact(size, part.data.length);
    }
    var all = ByteBuffer.allocate(size);
    for (Bytes part : parts) {
      all.put(part.data);
    }
    return new Bytes(all.array());
  }

  public static Bytes hash(Bytes... parts) {
    return hashWith(SHA_256.get(), parts);
  }

  static Bytes hashWith(MessageDigest digest, Bytes... parts) {
    for (Bytes part : parts) {
      digest.update(part.data);
    }
    return new Bytes(digest.digest());
  }

  static MessageDigest hasher(String algorithm) {
    try {
      return MessageDigest.getInstance(algorithm);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has it", e);
    }
  }

  /** Returns what is signed for a message. */
  public static Bytes digest(int version, String domain, Bytes cluster, Bytes... message) {
    return hash(of("lockledger/" + version + "/" + domain + "\0"), cluster, join(message));
  }

  /** Returns these bytes after their length, which takes so many. */
  public Bytes counted(int size) {
    return join(number(size, data.length), this);
  }

  public int size() {
    return data.length;
  }

  public int at(int index) {
    return data[index] & 255;
  }

  public Bytes slice(int from, int to) {
    return new Bytes(Arrays.copyOfRange(data, from, to));
  }

  public Bytes withFirst(int first) {
    return join(number(1, first), slice(1, data.length));
  }

  public byte[] toArray() {
    return data.clone();
  }

  public String hex() {
    return HexFormat.of().formatHex(data);
  }

  @Override
  public String toString() {
    return new String(data, UTF_8);
  }

  @Override
  public int compareTo(Bytes other) {
    return Arrays.compareUnsigned(data, other.data);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Bytes bytes && Arrays.equals(data, bytes.data);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(data);
  }
}
