package lockledger;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static lockledger.checks.Bytes.join;
import static lockledger.checks.Bytes.number;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import lockledger.AgentException.Code;
import lockledger.checks.Bytes;
import lockledger.checks.Cluster;
import lockledger.checks.Refusal;

/** A worker's streams to its agents. New calls go to one of them. See journal/choosing-an-agent.md. */
final class Network {
  private static final int FIRST_DOUBT_MS = 2000, LONGEST_DOUBT_MS = 60_000, SHUN_MS = 3_600_000, LOOK_MS = 500;
  static volatile int returnAfterMs = 60_000;

  final Profile profile;
  final List<String> addresses;
  private final List<Stream> streams = new ArrayList<>();
  /** The dial for which new calls wait, or null. It has a thread of its own, so that each can leave at its deadline. */
  private CompletableFuture<Stream> dialling;
  private volatile Stream current;
  private volatile boolean closed;
  /** Where the current one is among the addresses. */
  private volatile int at = -1;
  private final AtomicLong returnAt = new AtomicLong();
  private volatile long failingSince, doubtMs = FIRST_DOUBT_MS;
  /** Each agent, until then. */
  private final long[] shunned;

  /** It tries the agents in this order. */
  Network(Profile profile, List<String> addresses) {
    this.profile = profile;
    this.addresses = addresses;
    shunned = new long[addresses.size()];
    Arrays.fill(shunned, Long.MIN_VALUE);
    Apart.daemon(this::watchCertificate).start();
  }

  /** Has a thread of its own, since the profile's volume can hang. */
  private void watchCertificate() {
    for (; !closed; LockSupport.parkNanos(MILLISECONDS.toNanos(LOOK_MS))) {
      profile.refresh();
      Stream stream = current;
      if (stream != null && stream.shown != profile.certificate) {
        stream.retired = true; // the next dial shows the new one
      }
    }
  }

  /** Returns the stream for new calls. Its error is movable if another agent may answer. */
  Stream stream(long deadline) throws AgentException {
    Stream usual = current;
    if (usual != null && !usual.retired) {
      long due = returnAt.get();
      if (at > 0 && Clock.now() >= due && returnAt.compareAndSet(due, nextReturn())) {
        Apart.daemon(() -> tryReturn(usual)).start();
      }
      return usual;
    }
    try {
      return nextStream().get(deadline - System.nanoTime(), NANOSECONDS);
    } catch (ExecutionException e) {
      throw ((AgentException) e.getCause()).copy();
    } catch (TimeoutException e) {
      throw new AgentException(Code.UNAVAILABLE, "no agent has answered in time");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new AgentException(Code.CANCELED, "the thread was interrupted");
    }
  }

  private synchronized Future<Stream> nextStream() throws AgentException {
    if (closed) {
      throw closedError();
    }
    if (current != null && !current.retired) {
      return CompletableFuture.completedFuture(current);
    }
    if (dialling == null) {
      leaveFor((at + 1) % addresses.size());
      String address = addresses.get(at);
      Apart.daemon(() -> dial(address)).start();
      dialling = new CompletableFuture<>();
    }
    return dialling;
  }

  private void dial(String address) {
    Stream stream = null;
    AgentException failure = AgentException.unanswered(false, "the dial of " + address + " has failed");
    try {
      stream = Dial.to(this, address);
    } catch (AgentException e) {
      failure = e;
    } finally {
      endDial(stream, failure);
    }
  }

  private synchronized void endDial(Stream stream, AgentException failure) {
    if (stream == null) {
      dialling.completeExceptionally(failure);
    } else if (closed) {
      stream.close();
    } else {
      take(stream);
      dialling.complete(stream);
    }
    dialling = null;
  }

  private static AgentException closedError() {
    return new AgentException(Code.CANCELED, "the client is closed");
  }

  private void leaveFor(int next) {
    if (current != null && current.shunned) {
      shunned[at] = Clock.now() + SHUN_MS;
      current.shunned = false;
    }
    at = next;
  }

  private void take(Stream stream) {
    Stream old = current;
    failingSince = 0;
    returnAt.set(nextReturn());
    current = stream;
    if (old != null) {
      old.retired = true;
    }
    streams.removeIf(Stream::hasEnded);
    streams.add(stream);
  }

  private static long nextReturn() {
    return Clock.now() + (long) (returnAfterMs * (0.5 + Math.random()));
  }

  /** Dials an earlier agent beside the calls, so that agents share the load again after a restart. */
  private void tryReturn(Stream from) {
    int[] better = IntStream.range(0, at).filter(n -> shunned[n] <= Clock.now()).toArray();
    if (better.length == 0) {
      return;
    }
    int to = better[(int) (Math.random() * better.length)];
    Stream stream;
    try {
      stream = Dial.to(this, addresses.get(to));
    } catch (AgentException stillDown) {
      return;
    }
    synchronized (this) {
      if (current == from && !from.retired && !closed) {
        leaveFor(to);
        take(stream);
      } else {
        stream.close();
      }
    }
  }

  /** Is told how each request has ended. It leaves an agent at which all fail, whatever that says of them. */
  void note(Stream stream, boolean served) {
    long since = failingSince;
    if (stream == null || stream != current || addresses.size() == 1) {
      return;
    }
    if (served && (since != 0 || doubtMs != FIRST_DOUBT_MS)) {
      failingSince = 0;
      doubtMs = FIRST_DOUBT_MS;
    } else if (!served && since == 0) {
      failingSince = Clock.now();
    } else if (!served && Clock.now() - since > doubtMs && !stream.retired) {
      stream.shunned = true;
      stream.retired = true;
      doubtMs = Math.min(2 * doubtMs, LONGEST_DOUBT_MS); // all agents may fail alike
    }
  }

  /** Takes one step towards a later cluster file in a shard. */
  void follow(Stream stream, int shard) throws AgentException {
    Cluster trusted = profile.trust.files().get(shard);
    Bytes body = join(Wire.NO_OPTIONS, number(2, shard), number(4, trusted.set));
    long deadline = Agent.deadlineAfter(Duration.ofMillis(Stream.BRIEF_MS));
    Stream.Answer answer = stream.call(Wire.HAND_OVER, body, null, deadline);
    Refusal.must(!answer.failed(), "file", "it cites a later cluster file, and shows no hand-over");
    try {
      profile.follow(shard, trusted, answer.body());
    } catch (Refusal refusal) {
      if (refusal.behind < 0) {
        throw refusal;
      }
      follow(stream, refusal.behind);
    }
  }

  void close() {
    List<Stream> open;
    synchronized (this) {
      closed = true;
      open = List.copyOf(streams);
      if (dialling != null) {
        dialling.completeExceptionally(closedError());
      }
    }
    open.forEach(Stream::close);
  }
}
