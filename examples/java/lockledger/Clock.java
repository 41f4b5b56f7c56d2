package lockledger;

/** The clock that measures leases. */
final class Clock {
  private static final long ORIGIN = System.nanoTime();
  private static long slept, offset = System.currentTimeMillis();

  private Clock() {}

  /**
   * Returns milliseconds that run on while the machine sleeps, as leases do. Java has no such clock, so each jump ahead
   * of the time of day counts as a sleep. One that is set forward can therefore cost a grant.
   */
  static synchronized long now() {
    long awake = (System.nanoTime() - ORIGIN) / 1_000_000, jump = System.currentTimeMillis() - awake - offset;
    if (Math.abs(jump) > 50) { // less is the time between the two readings
      offset += jump;
      slept += Math.max(jump, 0);
    }
    return awake + slept;
  }
}
