package lockledger;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static lockledger.checks.Bytes.join;
import static lockledger.checks.Bytes.number;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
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
  static final long BRIEF_NS = 5_000_000_000L;
  static final ScheduledThreadPoolExecutor TIMER = new ScheduledThreadPoolExecutor(1, Stream::daemon);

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
    Hold granted;

    Call(int kind, int number, Bytes body, Hold hold) {
      this.kind = kind;
      this.number = number;
      this.body = body;
      this.hold = hold;
    }
  }

  final String address;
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
  private final Map<Integer, Hold> holds = new HashMap<>();
  private final Thread writer = daemon(this::write);
  private final Future<?> ticker;
  private volatile long heard = Clock.now();
  private int number, quietTicks, room = WINDOW;
  /** The room that the answer of a Stamp will give back, or zero. */
  private int marked;
  private String ending;

  /** Takes a TLS socket, and the one under it. */
  Stream(String address, Socket plain, Socket socket) {
    this.address = address;
    this.plain = plain;
    this.socket = socket;
    ticker = TIMER.scheduleWithFixedDelay(this::tick, TICK_MS, TICK_MS, MILLISECONDS);
    writer.start();
    daemon(this::read).start();
  }

  /** Makes a call, and waits until a time by System.nanoTime. One that is given up gets no grant. */
  Answer call(int kind, Bytes body, Hold hold, long deadline) throws AgentException {
    return await(kind, start(kind, body, hold, deadline), deadline);
  }

  /** Is the first half of call. */
  CompletableFuture<Answer> start(int kind, Bytes body, Hold hold, long deadline) throws AgentException {
    if (Wire.writes(kind) && Clock.now() - heard > FRESH_MS) {
      call(Wire.STAMP, Wire.NO_OPTIONS, hold, deadline);
    }
    if (Thread.currentThread().isInterrupted()) {
      throw new AgentException(Code.CANCELED, "the thread is interrupted");
    }
    return submit(kind, body, hold);
  }

  /** Is the second. */
  Answer await(int kind, CompletableFuture<Answer> answer, long deadline) throws AgentException {
    try {
      return answer.get(deadline - System.nanoTime(), NANOSECONDS);
    } catch (ExecutionException e) {
      throw (AgentException) e.getCause();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      abandon(answer);
      throw new AgentException(Wire.writes(kind) ? Code.UNKNOWN : Code.CANCELED, "the thread was interrupted");
    } catch (TimeoutException e) {
      abandon(answer);
      throw new AgentException(Wire.writes(kind) ? Code.UNKNOWN : Code.UNAVAILABLE, "no reply from the agent in time");
    }
  }

  /** Starts a call. It takes the grant that the call is about, or null. */
  synchronized CompletableFuture<Answer> submit(int kind, Bytes body, Hold hold) {
    if (ending != null) {
      return CompletableFuture.failedFuture(AgentException.unanswered(false, "cannot reach the agent: " + ending));
    }
    if (hold != null && holds.get(hold.number) != hold) {
      return CompletableFuture.failedFuture(new AgentException(Code.NOT_FOUND, "the grant has ended"));
    }
    do {
      number = number % Integer.MAX_VALUE + 1;
    } while (calls.containsKey(number) || holds.containsKey(number));
    var call = new Call(kind, number, body, hold);
    calls.put(number, call);
    if (hold != null || kind == Wire.HELLO || kind == Wire.STAMP || kind == Wire.HAND_OVER) {
      send(call);
    } else {
      line.add(call);
      fillWindow();
    }
    return call;
  }

  private synchronized void fillWindow() {
    for (var waiting = line.iterator(); room > 0 && waiting.hasNext(); room--) {
      send(waiting.next());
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

  private synchronized void abandon(CompletableFuture<Answer> answer) {
    answer.thenAccept(late -> {
      if (late.hold != null) {
        release(late.hold);
      }
    });
    if (answer instanceof Call call && call.hold == null && calls.get(call.number) == call) {
      withdraw(call);
    }
  }

  private void withdraw(Call call) {
    if (line.remove(call)) {
      calls.remove(call.number);
    } else {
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
      var in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1 << 16));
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

  private void receive(int kind, int own, Bytes body) {
    Call call = note(kind, own, body);
    // Outside the monitor, since the thread that this wakes may take the reader's core.
    if (call != null && !call.complete(new Answer(kind == Wire.FAILED, body, call.granted)) && call.granted != null) {
      release(call.granted);
    }
  }

  /** Returns the call that a message answers, or null. */
  private synchronized Call note(int kind, int own, Bytes body) {
    heard = Clock.now();
    quietTicks = 0;
    boolean failed = kind == Wire.FAILED;
    Call call = failed || kind == Wire.DONE ? calls.get(own) : null;
    if (call != null) {
      Hold hold = call.kind == Wire.ACQUIRE && !failed ? new Hold(own) : call.hold;
      if (hold != null && (call.kind == Wire.ACQUIRE || call.kind == Wire.RENEW)) {
        hold.until = failed ? hold.until : Math.max(hold.until, call.sent + new Reader(body).number(4));
      } else if (hold != null && call.kind != Wire.STAMP && (!failed || call.kind == Wire.RELEASE)) {
        forget(hold);
      }
      if (hold != call.hold) {
        holds.put(own, call.granted = hold);
      }
      calls.remove(own);
    } else if (failed) {
      AgentException refusal = Wire.failure(body).error();
      end(refusal.getMessage(), refusal.code() == Code.PERMISSION_DENIED ? Code.PERMISSION_DENIED : null);
    } else if (kind == Wire.LOST && holds.containsKey(own)) {
      forget(holds.get(own));
    } else if (kind == Wire.STOPPING) {
      retired = true;
    }
    return call;
  }

  private void forget(Hold hold) {
    holds.remove(hold.number, hold);
    hold.ended.complete(null);
  }

  private synchronized void tick() {
    quietTicks = calls.isEmpty() ? 0 : quietTicks + 1;
    if (quietTicks == 2) {
      submit(Wire.STAMP, Wire.NO_OPTIONS, null);
    } else if (quietTicks >= SILENT_TICKS) {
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

  /** Releases each grant, and closes the stream once the agent has confirmed that, or after a few seconds. */
  void close() {
    CompletableFuture<?>[] releases;
    synchronized (this) {
      retired = true;
      releases = List.copyOf(holds.values()).stream().map(this::release).toArray(CompletableFuture<?>[]::new);
    }
    var confirmed = CompletableFuture.allOf(releases).exceptionally(ended -> null);
    confirmed.completeOnTimeout(null, BRIEF_NS, NANOSECONDS).join();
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
    boolean mayHaveWritten = Wire.writes(call.kind) && call.body == null;
    return AgentException.unanswered(mayHaveWritten, "no reply from the agent at " + address + ": " + why);
  }

  static Thread daemon(Runnable work) {
    var thread = new Thread(work, "lockledger");
    thread.setDaemon(true);
    return thread;
  }
}
