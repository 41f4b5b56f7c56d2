package lockledger.checks;

/** A check has failed. */
public final class Refusal extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Its word in the specification. */
  public final String failure;
  /** The check can go on after this shard's next hand-over. It is negative for any other refusal. */
  public final int behind;

  public Refusal(String failure, String why) {
    super(why);
    this.failure = failure;
    behind = -1;
  }

  Refusal(int behind) {
    super("it needs a later cluster file than shard " + behind + " has been shown to have");
    failure = "file";
    this.behind = behind;
  }

  public static void must(boolean condition, String failure, String why) {
    if (!condition) {
      throw new Refusal(failure, why);
    }
  }
}
