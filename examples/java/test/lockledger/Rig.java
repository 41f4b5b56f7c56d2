package lockledger;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import lockledger.AgentException.Code;
import lockledger.checks.Bytes;
import lockledger.checks.Json;

/** A cluster of two shards, with agents that are honest or not. */
final class Rig implements AutoCloseable {
  interface Step {
    void run() throws Exception;
  }

  /** Given the kind of a call, and its message or its answer's, returns the message to pass on, or null to hang up. */
  interface Filter {
    Bytes apply(int asked, Bytes message);
  }

  record Server(Process process, String address) {}

  final Path cluster;
  private final String binary;
  private final Path dir;
  private final List<Process> started = new ArrayList<>();

  Rig(String binary, Path dir) throws IOException {
    this.binary = binary;
    this.dir = Files.createTempDirectory(dir, "");
    cluster = this.dir.resolve("c");
    start("up", "--dir", cluster, "--witnesses", 3, "--shards", 2);
  }

  static void expect(Object what, Object wanted, Object got) {
    if (!Objects.equals(wanted, got)) {
      throw new AssertionError(
          (what instanceof Json v ? v.get("name").text() : what) + ": wanted " + wanted + ", got " + got);
    }
  }

  static void expectFailure(Code code, String reason, Step step) throws Exception {
    try {
      step.run();
      throw new AssertionError("wanted " + code + ", and it has succeeded");
    } catch (AgentException e) {
      expect(e, code + " " + reason, e.code() + " " + e.reason());
    }
  }

  static void expectThrown(Class<? extends Exception> type, Step step) {
    Exception thrown = null;
    try {
      step.run();
    } catch (Exception e) {
      thrown = e;
    }
    expect(thrown, true, type.isInstance(thrown));
  }

  Path fresh() throws IOException {
    return Files.createTempDirectory(dir, "");
  }

  String run(Object... args) throws Exception {
    Process process = launch(args);
    String output = new String(process.getInputStream().readAllBytes());
    expect(List.of(args), 0, process.waitFor());
    return output.strip();
  }

  Path enrolled(String role, String owner) throws Exception {
    return enrolled(role, owner, "bank");
  }

  Path enrolled(String role, String owner, String name) throws Exception {
    Path profile = fresh();
    String key = run("keygen", "--dir", profile);
    run("enrol", "--owner", cluster.resolve(owner), "--role", role, "--key", key, "--out", profile, "--name", name);
    return profile;
  }

  Server serve(String owner) throws Exception {
    return start("agent", "--profile", enrolled("worker", owner, "agent-1"), "--serve", "127.0.0.1:0");
  }

  /** Returns a client that tries the agents in this order. */
  static Agent through(Path profile, String... agents) throws IOException {
    return new Agent(new Network(new Profile(profile), List.of(agents)));
  }

  /** Serves TLS with a profile's certificate, and passes each message on to an honest agent. Returns its address. */
  String liar(Path profile, String honest, Filter filter) throws Exception {
    var loopback = InetAddress.getLoopbackAddress();
    var listener = Certificate.in(profile).tls().getServerSocketFactory().createServerSocket(0, 9, loopback);
    var dialler = Certificate.in(cluster.resolve("worker")).tls().getSocketFactory();
    inBackground(() -> {
      while (true) {
        Socket worker = listener.accept();
        Socket agent = dialler.createSocket(loopback, Integer.parseInt(honest.split(":")[1]));
        Map<Bytes, Integer> asked = new ConcurrentHashMap<>();
        inBackground(() -> passOn(worker, agent, asked, filter));
        inBackground(() -> passOn(agent, worker, asked, filter));
      }
    });
    return loopback.getHostAddress() + ":" + listener.getLocalPort();
  }

  private static void passOn(Socket source, Socket sink, Map<Bytes, Integer> asked, Filter filter) throws IOException {
    try (sink) {
      for (var in = new DataInputStream(source.getInputStream()); ; ) {
        Bytes message = Bytes.copyOf(in.readNBytes(in.readInt()));
        asked.putIfAbsent(message.slice(1, 5), message.at(0));
        if ((message = filter.apply(asked.get(message.slice(1, 5)), message)) == null) {
          return;
        }
        sink.getOutputStream().write(message.counted(4).toArray());
      }
    }
  }

  private static void inBackground(Step step) {
    var thread = new Thread(() -> {
      try {
        step.run();
      } catch (Exception e) {
        // The worker has hung up.
      }
    });
    thread.setDaemon(true);
    thread.start();
  }

  private Server start(Object... args) throws IOException {
    Process process = launch(args);
    started.add(0, process);
    String ready = process.inputReader().readLine();
    return new Server(process, ready.substring(ready.lastIndexOf(' ') + 1));
  }

  private Process launch(Object... args) throws IOException {
    var command = new ArrayList<>(List.of(binary));
    List.of(args).forEach(arg -> command.add(arg.toString()));
    return new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }

  @Override
  public void close() {
    started.subList(0, started.size() - 1).forEach(Process::destroyForcibly);
    started.get(started.size() - 1).destroy(); // up stops its nodes
    started.forEach(process -> process.onExit().join());
  }
}
