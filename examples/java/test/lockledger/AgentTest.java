package lockledger;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;
import static lockledger.AgentException.Code.ABORTED;
import static lockledger.AgentException.Code.ALREADY_EXISTS;
import static lockledger.AgentException.Code.CANCELED;
import static lockledger.AgentException.Code.FAILED_PRECONDITION;
import static lockledger.AgentException.Code.INVALID_ARGUMENT;
import static lockledger.AgentException.Code.NOT_FOUND;
import static lockledger.AgentException.Code.RESOURCE_EXHAUSTED;
import static lockledger.AgentException.Code.UNAVAILABLE;
import static lockledger.AgentException.Code.UNKNOWN;
import static lockledger.Change.add;
import static lockledger.Change.delete;
import static lockledger.Change.put;
import static lockledger.Rig.expect;
import static lockledger.Rig.expectFailure;
import static lockledger.Rig.expectThrown;
import static lockledger.Rig.through;

import java.io.IOException;
import java.lang.reflect.Method;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import lockledger.checks.Bytes;

/** Tests the library against a real cluster: AgentTest BINARY DIR. Each method whose name starts with "test" is one. */
final class AgentTest {
  private static final Instant ISSUED = Instant.now();

  private final Rig rig, foreign;
  private final Path profile;
  private final String honest;
  private final Agent agent;

  private AgentTest(Rig rig, Rig foreign) throws Exception {
    this.rig = rig;
    this.foreign = foreign;
    profile = rig.enrolled("worker", "owner");
    honest = rig.serve("owner").address();
    agent = Agent.open(profile, honest);
  }

  public static void main(String[] args) throws Exception {
    java.util.logging.LogManager.getLogManager().reset();
    try (var rig = new Rig(args[0], Path.of(args[1])); var foreign = new Rig(args[0], Path.of(args[1]))) {
      var tests = new AgentTest(rig, foreign);
      for (Method method : AgentTest.class.getDeclaredMethods()) {
        if (method.getName().startsWith("test")) {
          method.invoke(tests);
          System.out.println("ok " + method.getName());
        }
      }
    }
  }

  void testChangesAndTheirConditions() throws Exception {
    var left = agent.apply(add("a", 5), add("a", -2), put("b", "\u00e9"), put("c", new byte[] {-1}), delete("d"));
    expect("values", List.of("3", "\u00e9", 1L),
        List.of(left.get("a").text(), left.get("b").text(), left.get("a").version()));
    expectThrown(IllegalStateException.class, () -> agent.read("c").get("c").text());
    for (Change unmet : List.of(add("a", -4).atLeast(0), put("a", "").ifVersion(0), delete("d").ifExists())) {
      expectFailure(FAILED_PRECONDITION, "condition", () -> agent.apply(put("b", "half"), unmet));
    }
    for (Change bad : List.of(add("b", 1), add("a", Long.MAX_VALUE), add("", 1))) {
      expectFailure(INVALID_ARGUMENT, "", () -> agent.apply(bad));
    }
    expectFailure(RESOURCE_EXHAUSTED, "", () -> agent.apply(put("a", new byte[65_537])));
    expectThrown(IllegalArgumentException.class, () -> put("\ud800", ""));
    agent.apply(delete("b").ifVersion(1), add("d", 0).ifVersion(agent.read("d").get("d").version()));
    expect("deleted", null, valueOf("b"));
  }

  private static Batch.Job pay(int n) {
    return new Batch.Job(once("batch/" + n), add("batch/" + n, -5).atLeast(0), add("batch/" + (n + 1), 5));
  }

  private static String wordsOf(List<Batch.Outcome> outcomes) {
    var letters = outcomes.stream().map(o -> o.error() == null ? "." : (o.error().reason() + "a").substring(0, 1));
    return String.join("", letters.toList());
  }

  void testABatchKeepsItsOrder() throws Exception {
    var jobs = new ArrayList<>(IntStream.range(0, 100).mapToObj(AgentTest::pay).toList());
    agent.apply(add("batch/0", 5));
    jobs.add(50, new Batch.Job(once("batch/0"), put("batch/long", new byte[600])));
    try {
      agent.batch(jobs);
      throw new AssertionError("a reused id has not stopped the batch");
    } catch (Batch.Stopped stopped) {
      expect("outcomes", ".".repeat(50) + "i" + "s".repeat(50), wordsOf(stopped.outcomes()));
    }
    jobs.set(50, pay(200));
    expect("outcomes", "a".repeat(50) + "c" + ".".repeat(50), wordsOf(agent.batch(jobs)));
    expect("the last account", "5", valueOf("batch/100"));
  }

  void testEachEndingOfAJobIsToldApart() throws Exception {
    agent.apply(once("paid"), add("jobs", 1));
    expectFailure(ALREADY_EXISTS, "", () -> agent.apply(once("paid"), add("jobs", 1)));
    expectFailure(INVALID_ARGUMENT, "id-reused", () -> agent.apply(once("paid"), add("jobs", 2)));
    expectFailure(ALREADY_EXISTS, "", () -> agent.callOff(once("paid")));
    for (int i = 0; i < 2; i++) {
      agent.callOff(once("off"));
      expectFailure(FAILED_PRECONDITION, "condition", () -> agent.apply(once("refused"), add("jobs", -9).atLeast(0)));
    }
    expectFailure(FAILED_PRECONDITION, "called-off", () -> agent.apply(once("off"), add("jobs", 1)));
    try (Grant start = agent.acquire(Locks.exclusive().once(once("started#run-1")))) {
      start.markDone();
    }
    for (int i = 0; i < 2; i++) {
      expectFailure(AgentException.Code.DEADLINE_EXCEEDED, "may-have-run", () -> agent.callOff(once("started")));
    }
    Locks failing = Locks.exclusive("jobs").once(once("failed")), outside = Locks.exclusive().once(once("outside"));
    try (Grant first = agent.acquire(failing); Grant second = agent.acquire(outside)) {
      first.set("jobs", "half");
      first.markFailed();
      second.markDone();
    }
    expectFailure(FAILED_PRECONDITION, "job-failed", () -> agent.acquire(failing));
    expectFailure(ALREADY_EXISTS, "", () -> agent.acquire(outside));
    Locks outer = Locks.shared("outer").once(once("outer"));
    expectThrown(
        IllegalStateException.class, () -> agent.update(outer, grant -> agent.apply(once("paid"), add("jobs", 1))));
    expect("paid once", "1", valueOf("jobs"));
  }

  void testThreadsShareAClient() throws Exception {
    var pool = Executors.newFixedThreadPool(50);
    Callable<Long> count = () -> agent.update(Locks.exclusive("count").andShared("rate"), AgentTest::count);
    var tokens = new HashSet<Long>();
    for (var job : pool.invokeAll(Collections.nCopies(300, count))) {
      tokens.add(job.get());
    }
    pool.shutdown();
    expect("jobs", List.of(300, "300"), List.of(tokens.size(), valueOf("count")));
  }

  void testAJobIsSavedWholeOrNotAtAll() throws Exception {
    Locks locks = Locks.exclusive("whole").andShared("shared");
    expectThrown(IOException.class, () -> agent.update(locks, grant -> {
      grant.set("whole", "half");
      throw new IOException("its own");
    }));
    for (String name : List.of("whole", "shared", "not held")) {
      expectFailure(INVALID_ARGUMENT, "", () -> agent.update(locks, grant -> {
        grant.set("whole", "half");
        expectThrown(IllegalArgumentException.class, () -> grant.set(name, "hidden"));
        return null;
      }));
    }
    var runs = new ArrayList<Grant>();
    expectFailure(NOT_FOUND, "", () -> agent.update(locks, grant -> {
      grant.close();
      return runs.add(grant);
    }));
    expectThrown(IllegalStateException.class, () -> runs.get(0).set("whole", "late"));
    expect("unsaved", null, valueOf("whole"));
    agent.update(locks.maxAge(Duration.ofSeconds(2)), grant -> {
      runs.add(grant);
      grant.set("whole", "run " + runs.size());
      return runs.size() == 2 ? grant.whenLost().get(30, SECONDS) : null;
    });
    expect("run again", "run 3", valueOf("whole"));
  }

  void testAPeekWaitsForNoHolder() throws Exception {
    String[] names = IntStream.range(0, 8).mapToObj(n -> "peek/" + n).toArray(String[]::new);
    try (Grant grant = agent.acquire(Locks.exclusive(names))) {
      for (String name : names) {
        grant.set(name, "new");
        expect("while it is held", null, agent.peek(name).text());
      }
      grant.commit();
    }
    for (String name : names) {
      expect("after the commit", "new", agent.peek(name).text());
      expect("version", agent.read(name).get(name).version(), agent.peek(name).version());
    }
  }

  void testAGrantIsRenewedAndAWaiterCanGiveUp() throws Exception {
    try (Grant grant = agent.acquire(Locks.shared("long").hold(Duration.ofSeconds(2)))) {
      Locks alone = Locks.exclusive("long");
      expectFailure(UNAVAILABLE, "", () -> agent.withTimeout(Duration.ofSeconds(3)).acquire(alone));
      expectFailure(FAILED_PRECONDITION, "busy", () -> agent.acquire(alone.noWait()));
      Thread.currentThread().interrupt();
      expectFailure(CANCELED, "", () -> agent.apply(add("long", 1)));
      expect("still interrupted", true, Thread.interrupted());
      expect("nobody waits", null, agent.withTimeout(Duration.ofSeconds(30)).read("long").get("long").text());
      expect("lost", false, grant.isLost());
    }
  }

  void testAProofVerifiesOffline() throws Exception {
    try (Grant grant = agent.acquire(Locks.exclusive("p/1", "p/2", "p/3", "p/4").once(once("proved")))) {
      grant.set("p/1", "written under proof");
      grant.delete("p/2");
      grant.commit();
      expect("shown", true, verify(Files.write(profile.resolve("proof"), grant.proof())).contains("p/4"));
    }
  }

  void testLiesAreRefusedAndReported() throws Exception {
    var first = new HashMap<Integer, Bytes>();
    String replaying = liar((asked, m) -> {
      return m.at(0) == Wire.DONE ? withBody(m, Wire.DONE, first.computeIfAbsent(asked, k -> m.slice(5, m.size()))) : m;
    });
    agent.apply(put("lied about", "stale"));
    through(profile, replaying).read("lied about");
    agent.apply(put("lied about", "genuine"));
    for (String liar : List.of(replaying, liar(replacing("genuine", "altered")))) {
      expectFailure(UNAVAILABLE, "", () -> through(profile, liar).read("lied about"));
      expect("moved", "genuine", through(profile, liar, honest).read("lied about").get("lied about").text());
      expectReported();
    }
    Agent cheated = through(profile, liar(replacing("ten euros", "six euros")));
    expectFailure(UNKNOWN, "", () -> cheated.apply(put("swapped", "ten euros")));
    expectReported();
    expectFailure(UNKNOWN, "", () -> cheated.update(Locks.exclusive("swapped too"), grant -> {
      grant.set("swapped too", "ten euros");
      return null;
    }));
    expectReported();
  }

  void testNoEndingIsBelievedWithoutAProof() throws Exception {
    Bytes alreadyExists = Bytes.ofHex("0600000000000000");
    Agent told = through(profile,
        liar((asked, m) -> asked != Wire.HELLO && m.at(0) == Wire.DONE ? withBody(m, Wire.FAILED, alreadyExists) : m));
    expectFailure(UNAVAILABLE, "", () -> told.acquire(Locks.shared("hearsay").once(once("hearsay"))));
    expectFailure(UNKNOWN, "", () -> told.apply(add("denied", 1)));
    expect("paid once", "1", valueOf("denied"));
  }

  void testAnAgentCannotHideThatARunHasStartedTheJob() throws Exception {
    Agent told = through(profile, liar((asked, m) -> {
      boolean hides = asked == Wire.CALL_OFF && m.at(0) == Wire.FAILED;
      return hides ? withBody(m, Wire.DONE, Wire.failure(m.slice(5, m.size())).proof()) : m;
    }));
    String lengthy = "hi".concat("\u00e9".repeat(120));
    for (String id : List.of("hidden", lengthy)) {
      String stem = id.equals(lengthy) ? id.substring(0, 65) + "#" + Bytes.hash(Bytes.of(id)).hex() : id;
      saveFailedRun(stem);
      expectFailure(AgentException.Code.DEADLINE_EXCEEDED, "may-have-run", () -> told.callOff(once(id)));
    }
    var early = new Once("early", java.time.Instant.parse("2099-01-01T00:00:00Z"));
    expectFailure(AgentException.Code.OUT_OF_RANGE, "too-early", () -> told.callOff(early));
    // A refused job is stopped, as is one that 0.6.0 has called off. Only their marks show a run.
    for (String id : List.of("refused after a run", "only refused")) {
      expectFailure(FAILED_PRECONDITION, "condition", () -> agent.apply(once(id), add("nothing", -1).atLeast(0)));
    }
    saveFailedRun("refused after a run");
    expectFailure(AgentException.Code.DEADLINE_EXCEEDED, "may-have-run", () -> told.callOff(once("refused after a run")));
    told.callOff(once("only refused"));
  }

  private void saveFailedRun(String id) throws Exception {
    try (Grant start = agent.acquire(Locks.exclusive().once(once(id + "#run-1")));
        Grant failure = agent.acquire(Locks.exclusive().once(once(id + "#run-2")))) {
      start.markDone();
      failure.markFailed();
    }
  }

  void testAWorkerLeavesAnAgentThatGetsNothingDoneAndReturnsToOneThatIsBack() throws Exception {
    Bytes denied = Bytes.ofHex("0700000000000000");
    var seen = new java.util.concurrent.atomic.AtomicInteger();
    String refusing = liar((asked, m) -> asked == Wire.GET && m.at(0) == Wire.DONE ? withBody(m, Wire.FAILED, denied) : m);
    String back = liar((asked, m) -> asked == Wire.GET && seen.incrementAndGet() == 1 ? null : m);
    int usual = Network.returnAfterMs;
    Network.returnAfterMs = 200;
    Agent worker = through(profile, refusing, back, honest);
    var outcomes = new StringBuilder();
    for (; seen.get() < 50 && outcomes.length() < 1000; Thread.sleep(30)) {
      try {
        outcomes.append(worker.read("refused").size());
      } catch (AgentException e) {
        outcomes.append('-');
      }
    }
    Network.returnAfterMs = usual;
    expect(outcomes, true, outcomes.toString().matches("-+1+") && seen.get() >= 50);
  }

  void testAMoveRepeatsAWriteOnlyIfItHasAnId() throws Exception {
    String cutting = liar((asked, m) -> asked == Wire.APPLY && m.at(0) == Wire.DONE ? null : m);
    expectFailure(UNKNOWN, "", () -> through(profile, cutting, honest).apply(add("moved", 1)));
    expectFailure(ALREADY_EXISTS, "", () -> through(profile, cutting, honest).apply(once("moved"), add("moved", 1)));
    expect("paid", "2", valueOf("moved"));
  }

  void testATryIsNotToldBusyByItself() throws Exception {
    String cutting = liar((asked, m) -> asked == Wire.ACQUIRE && m.at(0) == Wire.DONE ? null : m);
    Locks tried = Locks.exclusive("tried").noWait().hold(Duration.ofMinutes(1));
    expectFailure(UNAVAILABLE, "", () -> through(profile, cutting, honest).acquire(tried));
    Locks again = Locks.exclusive("tried again").noWait().hold(Duration.ofMinutes(1));
    expectFailure(UNAVAILABLE, "", () -> through(profile, cutting, honest).update(again, grant -> null));
  }

  void testAWorkerLeavesAnAgentThatDiesOrHangs() throws Exception {
    for (String signal : List.of("KILL", "STOP")) {
      Rig.Server first = rig.serve("owner");
      Agent worker = through(profile, first.address(), honest).withRetryFor(Duration.ZERO);
      Grant grant = worker.acquire(Locks.exclusive("left behind " + signal));
      new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + first.process().pid()).start().waitFor();
      Thread.sleep(100); // or the write may leave before the signal has arrived
      expect(signal, "1", worker.apply(add(signal, 1)).get(signal).text());
      grant.whenLost().get(30, SECONDS);
      expectFailure(ABORTED, "", grant::commit);
    }
  }

  void testClosingReleasesEachGrant() throws Exception {
    Agent brief = through(profile, honest);
    Grant grant = brief.acquire(Locks.exclusive("closed").hold(Duration.ofMinutes(1)));
    brief.close();
    agent.acquire(Locks.exclusive("closed").noWait()).close();
    expect("lost", true, grant.isLost());
    expectFailure(CANCELED, "", () -> brief.read("closed"));
  }

  void testClosingTellsAHolderFirstAndSendsAnEndingThatWaits() throws Exception {
    var stamped = new CompletableFuture<Void>();
    var released = new CompletableFuture<Boolean>();
    var held = new CompletableFuture<Grant>();
    Agent closing = through(profile, liar((asked, m) -> {
      if (m.at(0) == Wire.RELEASE) {
        released.complete(held.join().isLost());
      }
      if (asked == Wire.STAMP && m.at(0) == Wire.DONE && held.isDone()) {
        stamped.complete(null);
        released.join();
      }
      return m;
    }));
    Locks letter = Locks.exclusive().once(once("sent while closing"));
    held.complete(closing.acquire(letter));
    Thread.sleep(100); // so that the stream is quiet, and a write waits for a Stamp
    var marking = new FutureTask<>(() -> {
      held.join().markDone();
      return null;
    });
    new Thread(marking).start();
    stamped.get(60, SECONDS);
    closing.close();
    expect("told before the release", true, released.get(60, SECONDS));
    expectFailure(ALREADY_EXISTS, "", () -> agent.acquire(letter));
  }

  void testAHandshakeThatNeverEndsIsLeft() throws Exception {
    try (var slow = new ServerSocket(0, 9, InetAddress.getLoopbackAddress())) {
      Apart.daemon(new FutureTask<>(() -> {
        var out = slow.accept().getOutputStream();
        for (out.write(new byte[] {22, 3, 3, 60, 0}); ; Thread.sleep(200)) {
          out.write(0);
        }
      })).start();
      Agent worker = through(profile, "127.0.0.1:" + slow.getLocalPort(), honest);
      expectFailure(UNAVAILABLE, "", () -> worker.withTimeout(Duration.ofMillis(500)).read("dialled"));
      expect("moved", null, worker.read("dialled").get("dialled").text());
    }
  }

  void testAReleasePassesNewCalls() throws Exception {
    List<Integer> kinds = Collections.synchronizedList(new ArrayList<>());
    String relay = liar((asked, m) -> {
      kinds.add(m.at(0));
      return m;
    });
    long deadline = Agent.deadlineAfter(Duration.ofMinutes(1));
    Stream stream = new Network(new Profile(profile), List.of(relay)).stream(deadline);
    Bytes one = Bytes.join(Wire.NO_OPTIONS, Bytes.number(2, 1)), name = Bytes.of("passing").counted(2);
    Stream.Hold hold = stream.call(Wire.ACQUIRE, Bytes.join(one, Bytes.number(1, 2), name), null, deadline).hold();
    var reads = new ArrayList<CompletableFuture<Stream.Answer>>();
    synchronized (stream) { // so no answer makes room meanwhile
      IntStream.range(0, 3000).forEach(n -> reads.add(stream.submit(Wire.GET, Bytes.join(one, name), null)));
      stream.release(hold);
    }
    for (var read : reads) {
      expect("a read has failed", false, stream.await(read, deadline).failed());
    }
    stream.close();
    List<Integer> sent = List.copyOf(kinds);
    expect("reads ahead of it", 511, Collections.frequency(sent.subList(0, sent.indexOf(Wire.RELEASE)), Wire.GET));
  }

  void testOnlyAnAgentOfThisClusterPassesForOne() throws Exception {
    Path stranger = foreign.enrolled("worker", "owner", "agent");
    var posers = new ArrayList<>(List.of(stranger, rig.cluster.resolve("worker"), rig.enrolled("gateway", "owner", "agent")));
    for (String name : List.of("agents", "an-agent-1", "agent,1")) {
      posers.add(rig.enrolled("worker", "owner", name));
    }
    for (Path poser : posers) {
      Agent worker = through(profile, rig.liar(poser, honest, (asked, m) -> m)).withRetryFor(Duration.ZERO);
      expectFailure(UNAVAILABLE, "", () -> worker.apply(add("posed", 1)));
    }
    expect("unsent", null, valueOf("posed"));
    Files.copy(profile.resolve("cluster.json"), stranger.resolve("cluster.json"), StandardCopyOption.REPLACE_EXISTING);
    expectThrown(AgentException.class, () -> through(stranger, honest).read("posed")); // a reset can overtake the alert
  }

  void testAWorkerFollowsANewOwnerAndRemembersIt() throws Exception {
    Path asleep = foreign.enrolled("worker", "owner"), order = foreign.fresh().resolve("change"),
         home = foreign.cluster;
    foreign.run("keygen", "--dir", home.resolve("owner-2"));
    foreign.run(
        "members", "change", "--owner", home.resolve("owner"), "--out", order, "--new-owner", home.resolve("owner-2"));
    foreign.run("members", "submit", "--profile", home.resolve("operator"), order.resolve("order.json"));
    foreign.run("members", "record", "--owner", home.resolve("owner-2"), home.resolve("operator/cluster.json"));
    Change[] changes = IntStream.range(0, 8).mapToObj(n -> add("changing/" + n, 1)).toArray(Change[] ::new);
    through(asleep, foreign.serve("owner-2").address()).apply(changes);
    expect("sets", List.of(2L, 2L), new Profile(asleep).trust.files().stream().map(file -> file.set).toList());
  }

  private static long count(Grant grant) {
    grant.set("count", Long.toString(grant.text("count") == null ? 1 : Long.parseLong(grant.text("count")) + 1));
    return grant.found("count").token();
  }

  private static Once once(String id) {
    return new Once(id, ISSUED);
  }

  private String valueOf(String name) throws AgentException {
    return agent.read(name).get(name).text();
  }

  private String liar(Rig.Filter filter) throws Exception {
    return rig.liar(rig.enrolled("worker", "owner", "agent"), honest, filter);
  }

  private static Rig.Filter replacing(String from, String to) {
    return (asked, m) -> Bytes.copyOf(new String(m.toArray(), ISO_8859_1).replace(from, to).getBytes(ISO_8859_1));
  }

  private static Bytes withBody(Bytes message, int kind, Bytes body) {
    return Bytes.join(Bytes.number(1, kind), message.slice(1, 5), body);
  }

  private String verify(Path file) throws Exception {
    return rig.run("verify", "--cluster", rig.cluster.resolve("cluster.json"), file);
  }

  private void expectReported() throws Exception {
    try (var reports = Files.list(profile.resolve("evidence"))) {
      Path report = reports.findFirst().orElseThrow();
      expect(report, true, verify(report).contains("agent"));
      Files.delete(report);
    }
  }
}
