package lockledger;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static lockledger.checks.Bytes.join;
import static lockledger.checks.Bytes.number;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import lockledger.AgentException.Code;
import lockledger.checks.Bytes;
import lockledger.checks.Reader;
import lockledger.checks.Refusal;

/** One connection to an agent, with its calls and grants. It has one thread that reads, and one that writes. */
final class Stream {
  /**
   * A connection that has been quiet for longer may be dead without showing it, and a write into it would have an
   * unknown outcome although it never arrived. So a Stamp goes first. A busy worker's is never that quiet.
   */
  private static final long FRESH_MS = 20;
  /** Ticks are counted, since time also passes while this process is paused. */
  private static final int TICK_MS = 500, SILENT_TICKS = 6;
  /**
   * So many new calls may be ahead of a renewal, commit or release. A Stamp's answer shows that the agent has read
   * them. To count calls until their own answers would count those that wait for locks.
   */
  private static final int WINDOW = 512;
  /** The agent refuses requests while so many bytes of them wait, and a refusal leaves a write's outcome unknown. */
  private static final int MAX_UNDER_WAY = 32 << 20;
  /** For the calls that their callers cannot limit. */
  static final long BRIEF_MS = 5000;
  static final ScheduledThreadPoolExecutor TIMER = new ScheduledThreadPoolExecutor(1, Apart::daemon);

  static {
    TIMER.setRemoveOnCancelPolicy(true);
  }

  /** The agent's answer. That of an Acquire which is done has its grant. */
  record Answer(boolean failed, Bytes body, Hold hold) {}

  /** An open grant. */
  final class Hold {
    final int number;
    final CompletableFuture<Void> ended = new CompletableFuture<>();
    /** When the agent's promise runs out. */
    volatile long until = Long.MIN_VALUE;
    /** That is not believed until it has been renewed. */
    volatile boolean stale;
    /** It has an id, and its job may have acted elsewhere. */
    volatile boolean actsElsewhere;

    Hold(int number) {
      this.number = number;
    }

    /** Returns the body of its Renew or Release. */
    Bytes reference() {
      return join(Wire.NO_OPTIONS, number(4, number));
    }

    Stream stream() {
      return Stream.this;
    }
  }

  /** A call under way. */
  private static final class Call extends CompletableFuture<Answer> {
    final int kind, number;
    final Hold hold;
    Bytes body; // until it is sent
    long sent;
    /** What a new call adds to the bytes under way. */
    int weight;
    Hold granted;

    Call(int kind, int number, Bytes body, Hold hold) {
      this.kind = kind;
      this.number = number;
      this.body = body;
      this.hold = hold;
    }

    boolean isSent() {
      return body == null;
    }
  }

  final String address;
  /** The worker's, in the handshake. */
  final Certificate shown;
  /** The agent's key, once it is admitted. */
  volatile Bytes peer;
  /** New calls go to another. */
  volatile boolean retired;
  /** And they stay away, since it has lied or got nothing done. */
  volatile boolean shunned;
  private final Socket plain, socket;
  private final LinkedBlockingQueue<Bytes> outbox = new LinkedBlockingQueue<>();
  private final Map<Integer, Call> calls = new HashMap<>();
  /** New calls that wait for room. */
  private final Set<Call> line = new LinkedHashSet<>();
  /** The Stamp that shows whether a quiet connection still works, and the endings that wait for it. */
  private Call probe;
  private final Set<Call> endings = new LinkedHashSet<>();
  private final Map<Integer, Hold> holds = new HashMap<>();
  private final Thread writer = Apart.daemon(this::write);
  private final Future<?> ticker;
  private volatile long heard = Clock.now();
  private final AtomicInteger quietTicks = new AtomicInteger();
  private int number, room = WINDOW, underWay;
  /** The room that the answer of a Stamp will give back, or zero. */
  private int marked;
  private String ending;

  /** Takes a TLS socket, and the one under it. */
  Stream(String address, Certificate shown, Socket plain, Socket socket) {
    this.address = address;
    this.shown = shown;
    this.plain = plain;
    this.socket = socket;
    ticker = TIMER.scheduleWithFixedDelay(this::tick, TICK_MS, TICK_MS, MILLISECONDS);
    writer.start();
    Apart.daemon(this::read).start();
  }

  /** Makes a call, and waits until a time by System.nanoTime. One that is given up gets no grant. */
  Answer call(int kind, Bytes body, Hold hold, long deadline) throws AgentException {
    return await(start(kind, body, hold, 0), deadline);
  }

  /** Is the first half of call. It takes how many records a new call has. */
  CompletableFuture<Answer> start(int kind, Bytes body, Hold hold, int records) throws AgentException {
    if (Thread.currentThread().isInterrupted() && !insists(kind, hold)) {
      throw new AgentException(Code.CANCELED, "the thread is interrupted");
    }
    return submit(kind, body, hold, records);
  }

  /** Is the second. */
  Answer await(CompletableFuture<Answer> answer, long deadline) throws AgentException {
    try {
      try {
        return answer.get(deadline - System.nanoTime(), NANOSECONDS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        if (answer instanceof Call call && insists(call.kind, call.hold)) {
          return Apart.resultOf(call, BRIEF_MS);
        }
        throw giveUp(answer, Code.CANCELED, "the thread was interrupted");
      }
    } catch (ExecutionException e) {
      throw (AgentException) e.getCause();
    } catch (TimeoutException e) {
      throw giveUp(answer, Code.UNAVAILABLE, "no reply from the agent in time");
    }
  }

  /** Whether a call is sent even if its caller gives up: a release, or an ending that keeps an id from reuse. */
  private static boolean insists(int kind, Hold hold) {
    return kind == Wire.RELEASE || kind == Wire.MARK_DONE || kind == Wire.MARK_FAILED
        || kind == Wire.COMMIT && hold.actsElsewhere;
  }

  /** Starts a call. It takes the grant that the call is about, or null. */
  CompletableFuture<Answer> submit(int kind, Bytes body, Hold hold) {
    return submit(kind, body, hold, 0);
  }

  private synchronized CompletableFuture<Answer> submit(int kind, Bytes body, Hold hold, int records) {
    if (ending != null) {
      return CompletableFuture.failedFuture(AgentException.unanswered(false, "cannot reach the agent: " + ending));
    }
    if (hold != null && holds.get(hold.number) != hold) {
      return CompletableFuture.failedFuture(new AgentException(Code.NOT_FOUND, "the grant has ended"));
    }
    if (Wire.writes(kind) && probe == null && Clock.now() - heard > FRESH_MS) {
      send(probe = newCall(Wire.STAMP, Wire.NO_OPTIONS, null));
    }
    Call call = newCall(kind, body, hold);
    if (kind == Wire.RELEASE) {
      forget(hold); // its holder is told before the locks can pass on
      sendEndingOf(hold);
      send(call);
    } else if (hold != null && Wire.writes(kind) && probe != null) {
      endings.add(call);
    } else if (hold != null || kind == Wire.HELLO || kind == Wire.STAMP || kind == Wire.HAND_OVER) {
      send(call);
    } else {
      call.weight = body.size() + 128 * (2 + records); // for itself, an id and each record
      line.add(call);
      fillWindow();
    }
    return call;
  }

  private Call newCall(int kind, Bytes body, Hold hold) {
    do {
      number = number % Integer.MAX_VALUE + 1;
    } while (calls.containsKey(number) || holds.containsKey(number));
    var call = new Call(kind, number, body, hold);
    calls.put(number, call);
    return call;
  }

  /** Sends a grant's ending that waits for the probe. */
  private void sendEndingOf(Hold hold) {
    for (Call call : List.copyOf(endings)) {
      if (call.hold == hold && endings.remove(call)) {
        send(call);
      }
    }
  }

  private void resume() {
    probe = null;
    endings.forEach(this::send);
    endings.clear();
    fillWindow();
  }

  private synchronized void fillWindow() {
    for (var waiting = line.iterator(); probe == null && room > 0 && waiting.hasNext(); room--) {
      Call next = waiting.next();
      if (underWay > 0 && underWay + next.weight > MAX_UNDER_WAY) {
        break;
      }
      underWay += next.weight;
      send(next);
      waiting.remove();
    }
    if (marked == 0 && room <= WINDOW / 2) {
      marked = WINDOW - room;
      submit(Wire.STAMP, Wire.NO_OPTIONS, null).thenRun(this::regainRoom);
    }
  }

  private synchronized void regainRoom() {
    room += marked;
    marked = 0;
    fillWindow();
  }

  /** Releases a grant, if it is still open. */
  CompletableFuture<Answer> release(Hold hold) {
    return submit(Wire.RELEASE, hold.reference(), hold);
  }

  /**
   * Gives a call up and picks its error in one step, so that a call which is said to be unsent stays so. A grant that
   * it has had, or still gets, is released.
   */
  private synchronized AgentException giveUp(CompletableFuture<Answer> answer, Code code, String why) {
    if (!(answer instanceof Call call)) { // it was never started
      return new AgentException(code, why);
    }
    call.thenAccept(late -> {
      if (late.hold != null) {
        release(late.hold);
      }
    });
    if (calls.get(call.number) == call) {
      withdraw(call);
    }
    return new AgentException(Wire.writes(call.kind) && call.isSent() ? Code.UNKNOWN : code, why);
  }

  private void withdraw(Call call) {
    if (insists(call.kind, call.hold)) {
      sendEndingOf(call.hold);
    } else if (line.remove(call) || endings.remove(call)) {
      calls.remove(call.number);
      fillWindow(); // smaller calls may have waited behind it
    } else if (call.hold == null) {
      send(Wire.CANCEL, call.number, Bytes.EMPTY);
    }
  }

  private void send(Call call) {
    call.sent = Clock.now();
    send(call.kind, call.number, call.body);
    call.body = null;
  }

  private void send(int kind, int own, Bytes body) {
    outbox.add(join(number(1, kind), number(4, own), body).counted(4));
  }

  private void write() {
    try {
      while (true) {
        var ready = new ArrayList<>(List.of(outbox.take()));
        outbox.drainTo(ready, 1000);
        socket.getOutputStream().write(join(ready).toArray());
      }
    } catch (IOException | InterruptedException e) {
      // The reader says why, since it also gets the agent's last words.
    }
  }

  private void read() {
    try {
      var in = new DataInputStream(new BufferedInputStream(new Arrivals(socket.getInputStream()), 1 << 16));
      while (true) {
        int length = in.readInt() - 5, kind = in.readUnsignedByte(), own = in.readInt();
        byte[] body = in.readNBytes(Math.max(length, 0));
        if (body.length != length) {
          throw new IOException("a message is cut short");
        }
        receive(kind, own, Bytes.copyOf(body));
      }
    } catch (IOException | Refusal e) {
      end(e.toString(), e.toString().matches(".*alert.*certificate.*") ? Code.PERMISSION_DENIED : null);
    } finally {
      end("its reader has failed", null);
    }
  }

  /** Counts any bytes as a sign of life, since a long answer may take many seconds to arrive. */
  private final class Arrivals extends FilterInputStream {
    Arrivals(InputStream in) {
      super(in);
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      int count = in.read(into, offset, length);
      heard = Clock.now();
      quietTicks.set(0);
      return count;
    }
  }

  private void receive(int kind, int own, Bytes body) {
    Call call = note(kind, own, body);
    // Outside the monitor, since the thread that this wakes may take the reader's core.
    if (call != null && !call.complete(new Answer(kind == Wire.FAILED, body, call.granted)) && call.granted != null) {
      release(call.granted);
    }
  }

  /** Returns the call that a message answers, or null. */
  private synchronized Call note(int kind, int own, Bytes body) {
    boolean failed = kind == Wire.FAILED;
    Call call = failed || kind == Wire.DONE ? calls.get(own) : null;
    if (call != null) {
      Refusal.must(call.isSent(), "call", "it answers a call that has not been sent");
      if (!failed) {
        noteDone(call, body);
      }
      calls.remove(own);
      underWay -= call.weight;
      if (call == probe) {
        resume();
      } else if (!line.isEmpty()) {
        fillWindow();
      }
    } else if (failed) {
      AgentException refusal = Wire.failure(body).error();
      end(refusal.getMessage(), refusal.code() == Code.PERMISSION_DENIED ? Code.PERMISSION_DENIED : null);
    } else if (kind == Wire.LOST && holds.containsKey(own)) {
      forget(holds.get(own));
      for (Call waiting : List.copyOf(endings)) {
        if (waiting.hold.number == own && endings.remove(waiting)) {
          calls.remove(waiting.number);
          waiting.completeExceptionally(new AgentException(Code.NOT_FOUND, "the grant has ended"));
        }
      }
    } else if (kind == Wire.STOPPING) {
      retired = true;
    }
    return call;
  }

  private void noteDone(Call call, Bytes body) {
    if (call.kind == Wire.ACQUIRE) {
      long validMs = believedOf(body);
      var hold = new Hold(call.number);
      hold.until = call.sent + validMs;
      // The promise includes the wait, by the agent's clock. Over a long one, the clocks drift past its margin.
      hold.stale = Clock.now() - call.sent > validMs / 3;
      holds.put(call.number, call.granted = hold);
    } else if (call.kind == Wire.RENEW) {
      long until = call.sent + believedOf(body);
      call.hold.until = call.hold.stale ? until : Math.max(call.hold.until, until);
      call.hold.stale = false;
    } else if (call.hold != null) {
      forget(call.hold);
    }
  }

  /** Nine tenths of a promise count, since a time daemon can slow this clock, or speed the agent's, by a twelfth. */
  private static long believedOf(Bytes answer) {
    return new Reader(answer).number(4) * 9 / 10;
  }

  private void forget(Hold hold) {
    holds.remove(hold.number, hold);
    hold.ended.complete(null);
  }

  private synchronized void tick() {
    int quiet = quietTicks.updateAndGet(ticks -> calls.isEmpty() ? 0 : ticks + 1);
    if (quiet == 2) {
      submit(Wire.STAMP, Wire.NO_OPTIONS, null);
    } else if (quiet >= SILENT_TICKS) {
      leave();
    } else if (retired && calls.isEmpty() && holds.isEmpty()) {
      end("the stream is closed", null);
    }
  }

  /** Gives up on a silent agent, but not on what it has promised. */
  private void leave() {
    retired = true;
    if (holds.values().stream().noneMatch(hold -> hold.until > Clock.now())) {
      end("it is silent", null);
    }
    for (Call call : List.copyOf(calls.values())) {
      if (call.hold == null && call.completeExceptionally(unanswered(call, "it is silent"))) {
        withdraw(call);
      }
    }
  }

  /** Releases each grant, and closes the stream once the agent has answered each ending, or after a few seconds. */
  void close() {
    CompletableFuture<?>[] aboutGrants;
    synchronized (this) {
      retired = true;
      List.copyOf(holds.values()).forEach(this::release);
      aboutGrants = calls.values().stream().filter(call -> call.hold != null).toArray(CompletableFuture<?>[]::new);
    }
    var confirmed = CompletableFuture.allOf(aboutGrants).exceptionally(ended -> null);
    confirmed.completeOnTimeout(null, BRIEF_MS, MILLISECONDS).join();
    end("the client is closed", null);
  }

  synchronized boolean hasEnded() {
    return ending != null;
  }

  /** Fails each call and loses each grant. The code is for a Hello, if the agent has refused this worker. */
  synchronized void end(String why, Code refusal) {
    if (ending != null) {
      return;
    }
    ending = why;
    retired = true;
    for (Call call : calls.values()) {
      boolean refused = refusal != null && call.kind == Wire.HELLO;
      call.completeExceptionally(refused ? new AgentException(refusal, why) : unanswered(call, why));
    }
    calls.clear();
    line.clear();
    endings.clear();
    List.copyOf(holds.values()).forEach(this::forget);
    ticker.cancel(false);
    writer.interrupt();
    closeQuietly(plain); // closing the TLS socket could wait for the writer
  }

  static void closeQuietly(Socket socket) {
    try {
      socket.close();
    } catch (IOException e) {
      // It is of no use either way.
    }
  }

  private AgentException unanswered(Call call, String why) {
    boolean mayHaveWritten = Wire.writes(call.kind) && call.isSent();
    return AgentException.unanswered(mayHaveWritten, "no reply from the agent at " + address + ": " + why);
  }
}
