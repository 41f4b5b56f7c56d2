package lockledger;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static lockledger.checks.Bytes.join;
import static lockledger.checks.Bytes.number;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.attribute.FileTime;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;
import lockledger.AgentException.Code;
import lockledger.checks.Bytes;
import lockledger.checks.Cluster;
import lockledger.checks.Refusal;

/** A worker's streams to its agents. New calls go to one of them. See journal/choosing-an-agent.md. */
final class Network {
  private static final int DIAL_MS = 3000, FIRST_DOUBT_MS = 2000, LONGEST_DOUBT_MS = 60_000, SHUN_MS = 3_600_000;
  static volatile int returnAfterMs = 60_000;

  final Profile profile;
  final List<String> addresses;
  private final ReentrantLock dialling = new ReentrantLock();
  private final List<Stream> streams = new ArrayList<>();
  private final Future<?> watch;
  private volatile Stream current;
  private volatile FileTime certificateAge;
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
    watch = Stream.TIMER.scheduleWithFixedDelay(() -> {
      if (current != null && !profile.certificateAge().equals(certificateAge)) {
        current.retired = true; // the next dial shows the new certificate
      }
    }, 1, 1, SECONDS);
  }

  /** Returns the stream for new calls. Its error is movable if another agent may answer. */
  Stream stream(long deadline) throws AgentException {
    Stream usual = current;
    if (usual != null && !usual.retired) {
      long due = returnAt.get();
      if (at > 0 && Clock.now() >= due && returnAt.compareAndSet(due, nextReturn())) {
        Stream.daemon(() -> tryReturn(usual)).start();
      }
      return usual;
    }
    try {
      if (!dialling.tryLock(deadline - System.nanoTime(), NANOSECONDS)) {
        throw new AgentException(Code.UNAVAILABLE, "no agent has answered in time");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new AgentException(Code.CANCELED, "the thread was interrupted");
    }
    try {
      if (closed) {
        throw new AgentException(Code.CANCELED, "the client is closed");
      }
      if (current == null || current.retired) {
        leaveFor((at + 1) % addresses.size());
        take(dial(addresses.get(at), deadline));
      }
      return current;
    } finally {
      dialling.unlock();
    }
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
      stream = dial(addresses.get(to), Agent.deadlineAfter(Duration.ofMillis(DIAL_MS)));
    } catch (AgentException stillDown) {
      return;
    }
    dialling.lock();
    try {
      if (current == from && !from.retired) {
        leaveFor(to);
        take(stream);
      } else {
        stream.close();
      }
    } finally {
      dialling.unlock();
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

  private Stream dial(String address, long deadline) throws AgentException {
    int colon = address.lastIndexOf(':'), port = Integer.parseInt(address.substring(colon + 1));
    int patience = (int) Math.max(1, Math.min(DIAL_MS, (deadline - System.nanoTime()) / 1_000_000));
    var plain = new Socket();
    Stream stream = null;
    try {
      FileTime shown = profile.certificateAge();
      plain.setTcpNoDelay(true);
      plain.connect(new InetSocketAddress(address.substring(0, colon), port), patience);
      var socket = (SSLSocket) tls().getSocketFactory().createSocket(plain, null, port, true);
      socket.setEnabledProtocols(new String[] {"TLSv1.3"});
      socket.setSoTimeout(patience);
      socket.startHandshake();
      socket.setSoTimeout(0);
      Credential agent = Credential.in((X509Certificate) socket.getSession().getPeerCertificates()[0]);
      stream = new Stream(address, plain, socket);
      Bytes program = join(number(2, Cluster.KNOWN_RULES), number(2, 4), Bytes.of("java"));
      Stream.Answer greeting = stream.call(Wire.HELLO, join(number(2, 1), number(2, 0), program), null, deadline);
      if (greeting.failed()) {
        AgentException refusal = Wire.failure(greeting.body()).error();
        throw refusal.code() == Code.PERMISSION_DENIED ? refusal
                                                       : AgentException.unanswered(false, refusal.getMessage());
      }
      admit(stream, agent);
      certificateAge = shown;
      return stream;
    } catch (IOException | GeneralSecurityException | Refusal e) {
      throw AgentException.unanswered(false, "cannot reach the agent at " + address + ": " + e.getMessage());
    } finally {
      if (stream == null || stream.peer == null) {
        Stream.closeQuietly(plain);
      }
    }
  }

  private void admit(Stream stream, Credential agent) throws CertificateException {
    try {
      while (!agent.isFrom(profile.newest())) { // only a later file may name its owner
        follow(stream, 0);
      }
    } catch (Refusal | AgentException e) {
      throw new CertificateException("its certificate is not from this cluster's owner", e);
    }
    stream.peer = agent.key();
  }

  /** Takes one step towards a later cluster file in a shard. */
  void follow(Stream stream, int shard) throws AgentException {
    Cluster trusted = profile.trust.files().get(shard);
    Bytes body = join(Wire.NO_OPTIONS, number(2, shard), number(4, trusted.set));
    Stream.Answer answer = stream.call(Wire.HAND_OVER, body, null, System.nanoTime() + Stream.BRIEF_NS);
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
    closed = true;
    watch.cancel(false);
    dialling.lock();
    try {
      streams.forEach(Stream::close);
    } finally {
      dialling.unlock();
    }
  }

  SSLContext tls() throws IOException, GeneralSecurityException {
    var keys = KeyStore.getInstance("JKS");
    keys.load(null, null);
    keys.setKeyEntry("own", profile.key(), new char[0], new X509Certificate[] {profile.certificate()});
    var managers = KeyManagerFactory.getInstance("SunX509");
    managers.init(keys, new char[0]);
    var context = SSLContext.getInstance("TLSv1.3");
    context.init(managers.getKeyManagers(), new TrustManager[] {new AnyClient()}, null);
    return context;
  }

  /** Lets the handshake finish. Whether the owner has made the certificate is for admit to say. */
  private static final class AnyClient implements X509TrustManager {
    @Override
    public void checkServerTrusted(X509Certificate[] chain, String kind) throws CertificateException {
      Credential.in(chain[0]);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String kind) throws CertificateException {
      throw new CertificateException("a worker serves nobody");
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return new X509Certificate[0];
    }
  }
}
