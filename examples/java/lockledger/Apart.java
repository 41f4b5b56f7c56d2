package lockledger;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;

/** Runs work that can hang, such as a read of a network volume, away from callers and from the renewals of grants. */
final class Apart {
  private Apart() {}

  /** Waits for work on a thread of its own, which goes on if it takes too long. */
  static <T> T within(long ms, Callable<T> work) throws IOException {
    var task = new FutureTask<>(work);
    daemon(task).start();
    try {
      return resultOf(task, ms);
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    } catch (TimeoutException e) {
      throw new IOException("it has taken over " + ms + " ms");
    }
  }

  /** Waits through an interrupt, and leaves the thread interrupted. It has no timer, whose queue all threads share. */
  static <T> T resultOf(Future<T> future, long ms) throws ExecutionException, TimeoutException {
    boolean interrupted = false;
    try {
      for (long began = System.nanoTime(); ; ) {
        try {
          return future.get(ms - (System.nanoTime() - began) / 1_000_000, MILLISECONDS);
        } catch (InterruptedException e) {
          interrupted = true;
        }
      }
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  static Thread daemon(Runnable work) {
    var thread = new Thread(work, "lockledger");
    thread.setDaemon(true);
    return thread;
  }
}
