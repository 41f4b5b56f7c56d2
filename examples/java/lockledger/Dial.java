package lockledger;

import static lockledger.checks.Bytes.join;
import static lockledger.checks.Bytes.number;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import javax.net.ssl.SSLSocket;
import lockledger.checks.Bytes;
import lockledger.checks.Cluster;
import lockledger.checks.Refusal;

/** Opens one stream, and admits only an agent of the worker's cluster. No step can take more than a few seconds. */
final class Dial {
  /** For the look-up, the connection and the handshake together, and again for Hello. */
  private static final int DIAL_MS = 3000;

  private final Network network;
  private final String address;
  private final Certificate own;
  private Socket plain = new Socket();
  private boolean givenUp;

  private Dial(Network network, String address) {
    this.network = network;
    this.address = address;
    own = network.profile.certificate;
  }

  /** Its error is movable, since whatever has answered there may be a stranger. */
  static Stream to(Network network, String address) throws AgentException {
    return new Dial(network, address).open();
  }

  private Stream open() throws AgentException {
    Stream stream = null;
    try {
      SSLSocket socket = Apart.within(DIAL_MS, this::shakeHands);
      Credential agent = Credential.in((X509Certificate) socket.getSession().getPeerCertificates()[0]);
      stream = new Stream(address, own, plain, socket);
      greet(stream);
      admit(stream, agent);
      return stream;
    } catch (IOException | GeneralSecurityException | Refusal e) {
      throw AgentException.unanswered(false, "cannot reach the agent at " + address + ": " + e.getMessage());
    } catch (AgentException e) {
      throw AgentException.unwelcome(e.code(), "cannot reach the agent at " + address + ": " + e.getMessage());
    } finally {
      if (stream == null || stream.peer == null) {
        giveUp();
      }
    }
  }

  private SSLSocket shakeHands() throws IOException {
    int colon = address.lastIndexOf(':'), port = Integer.parseInt(address.substring(colon + 1));
    IOException failure = null;
    for (InetAddress host : InetAddress.getAllByName(address.substring(0, colon))) {
      Socket next = newSocket();
      try {
        next.connect(new InetSocketAddress(host, port));
      } catch (IOException e) {
        failure = e;
        continue;
      }
      next.setTcpNoDelay(true);
      var socket = (SSLSocket) own.tls().getSocketFactory().createSocket(next, null, port, true);
      socket.setEnabledProtocols(new String[] {"TLSv1.3"});
      socket.startHandshake();
      return socket;
    }
    throw failure;
  }

  private synchronized Socket newSocket() throws IOException {
    plain.close();
    return givenUp ? plain : (plain = new Socket());
  }

  /** Only closing a socket ends a read that a slow peer keeps going. */
  private synchronized void giveUp() {
    givenUp = true;
    Stream.closeQuietly(plain);
  }

  private void greet(Stream stream) throws AgentException {
    Bytes program = join(number(2, Cluster.KNOWN_RULES), number(2, 4), Bytes.of("java"));
    long deadline = Agent.deadlineAfter(Duration.ofMillis(DIAL_MS));
    Stream.Answer greeting = stream.call(Wire.HELLO, join(number(2, 1), number(2, 0), program), null, deadline);
    if (greeting.failed()) {
      throw Wire.failure(greeting.body()).error();
    }
  }

  private void admit(Stream stream, Credential agent) throws CertificateException {
    try {
      while (!agent.isFrom(network.profile.newest())) { // only a later file may name its owner
        network.follow(stream, 0);
      }
    } catch (Refusal | AgentException e) {
      throw new CertificateException("its certificate is not from this cluster's owner", e);
    }
    if (!agent.hasAgentsName() && network.profile.newest().namesAgents()) {
      throw new CertificateException(
          "its certificate has no agent's name: \"agent\", or one that begins with \"agent-\"");
    }
    stream.peer = agent.key();
  }
}
