package lockledger;

import java.time.Instant;
import java.util.Objects;
import lockledger.checks.Bytes;
import lockledger.checks.Form;

/** A job's id, and when the job was made. A job that gives the same two in every delivery is never done twice. */
public record Once(String id, Instant issued) {
  public Once {
    Wire.utf8(id);
    Objects.requireNonNull(issued, "issued");
    if (issued.isBefore(Instant.parse("2000-01-01T00:00:00Z"))
        || issued.isAfter(Instant.parse("2100-01-01T00:00:00Z"))) {
      throw new IllegalArgumentException("issued is before the year 2000, or after 2100");
    }
  }

  long nanoseconds() {
    return issued.getEpochSecond() * 1_000_000_000 + issued.getNano();
  }

  Form.Claim claim() {
    return new Form.Claim(Bytes.of("\0" + id), Form.EXCLUSIVE, nanoseconds(), null);
  }
}
