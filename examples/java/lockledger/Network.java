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
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.locks.ReentrantLock;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;
import lockledger.AgentException.Code;
import lockledger.checks.Bytes;
import lockledger.checks.Cluster;
import lockledger.checks.Refusal;

/** A worker's streams to its agents. New calls go to one of them, until that fails. */
final class Network {
  private static final int DIAL_MS = 3000;

  final Profile profile;
  final List<String> addresses;
  private final ReentrantLock dialling = new ReentrantLock();
  private final List<Stream> streams = new ArrayList<>();
  private final Future<?> watch;
  private volatile Stream current;
  private volatile FileTime certificateAge;
  private volatile boolean closed;
  private int next;

  /** It tries the agents in this order. */
  Network(Profile profile, List<String> addresses) {
    this.profile = profile;
    this.addresses = addresses;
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
        next %= addresses.size();
        current = dial(addresses.get(next++), deadline);
        streams.removeIf(Stream::hasEnded);
        streams.add(current);
      }
      return current;
    } finally {
      dialling.unlock();
    }
  }

  private Stream dial(String address, long deadline) throws AgentException {
    int colon = address.lastIndexOf(':'), port = Integer.parseInt(address.substring(colon + 1));
    int patience = (int) Math.max(1, Math.min(DIAL_MS, (deadline - System.nanoTime()) / 1_000_000));
    var plain = new Socket();
    Stream stream = null;
    try {
      certificateAge = profile.certificateAge();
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
