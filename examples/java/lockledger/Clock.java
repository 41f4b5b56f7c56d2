package lockledger;

/** The clock that measures leases. */
final class Clock {
  private static final long ORIGIN = System.nanoTime();
  /** A smaller jump is the time between the two readings. */
  private static final long JITTER_MS = 50;
  private static volatile long slept, offset = System.currentTimeMillis();

  private Clock() {}

  /**
   * Returns milliseconds that run on while the machine sleeps, as leases do. Java has no such clock, so each jump ahead
   * of the time of day counts as a sleep. One that is set forward can therefore cost a grant.
   */
  static long now() {
    long awake = (System.nanoTime() - ORIGIN) / 1_000_000;
    return Math.abs(System.currentTimeMillis() - awake - offset) > JITTER_MS ? afterJump() : awake + slept;
  }

  private static synchronized long afterJump() {
    long awake = (System.nanoTime() - ORIGIN) / 1_000_000, jump = System.currentTimeMillis() - awake - offset;
    if (Math.abs(jump) > JITTER_MS) {
      slept += Math.max(jump, 0); // first, since now reads it last
      offset += jump;
    }
    return awake + slept;
  }
}
