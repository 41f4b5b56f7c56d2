package lockledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import lockledger.checks.Plan;

/** A record, as a call has found or left it. */
public final class Found {
  private final Plan.State state;

  Found(Plan.State state) {
    this.state = state;
  }

  /** Returns its value, or null if it has none. */
  public byte[] bytes() {
    return state.value() == null ? null : state.value().toArray();
  }

  /** Is like bytes. It throws IllegalStateException for a value that is not UTF-8. */
  public String text() {
    try {
      return state.value() == null ? null : UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes())).toString();
    } catch (CharacterCodingException e) {
      throw new IllegalStateException("the value is not text", e);
    }
  }

  /** Each write gives a new one. It is for {@link Change#ifVersion}. */
  public long version() {
    return state.version();
  }

  /** For fencing: a later holder has a higher one. */
  public long token() {
    return state.token();
  }
}
