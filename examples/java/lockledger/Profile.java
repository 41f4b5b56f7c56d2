package lockledger;

import static lockledger.checks.Bytes.join;
import static lockledger.checks.Bytes.number;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.Signature;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import lockledger.checks.Bytes;
import lockledger.checks.Checked;
import lockledger.checks.Cluster;
import lockledger.checks.Json;
import lockledger.checks.Refusal;
import lockledger.checks.Trust;

/** A worker's certificate, the cluster files that it has learned, and its evidence. Other processes may share them. */
final class Profile {
  static final System.Logger LOG = System.getLogger("lockledger");
  private static final int BAD_AGENT = 37, MAX_RECEIVED = 64 << 10;

  final Trust trust;
  /** The latest that could be read. */
  volatile Certificate certificate;
  private final Path dir;

  Profile(Path dir) throws IOException {
    this.dir = dir;
    try {
      trust = new Trust(trustedFiles());
      certificate = Certificate.in(dir);
    } catch (Refusal | GeneralSecurityException e) {
      throw new IOException(dir + " is no usable profile: " + e.getMessage(), e);
    }
    for (int shard = 0; shard < trust.files().size(); shard++) {
      try {
        while (Files.exists(handOverPath(shard))) {
          trust.follow(shard, Bytes.copyOf(Files.readAllBytes(handOverPath(shard))));
        }
      } catch (Refusal damage) {
        // An agent gives it again.
      }
    }
  }

  /** Also reads what a Go program has learned in this profile. */
  private List<Cluster> trustedFiles() throws IOException {
    Cluster newest = Cluster.parse(Files.readString(dir.resolve("cluster.json")));
    if (Files.exists(dir.resolve("learned.json"))) {
      Cluster learned = Cluster.parse(Files.readString(dir.resolve("learned.json")));
      newest = learned.set > newest.set && learned.includes(newest) ? learned : newest;
    }
    var files = new ArrayList<>(Collections.nCopies(newest.shards(), newest));
    Path behind = dir.resolve("shards.json");
    for (Json note : Json.parse(Files.exists(behind) ? Files.readString(behind) : "[]").items()) {
      List<Json> sets = note.get("file").hex().equals(newest.digest) ? note.get("sets").items() : List.of();
      for (int shard = 0; shard < Math.min(sets.size(), files.size()); shard++) {
        files.set(shard, Objects.requireNonNullElse(newest.ofSet(sets.get(shard).number()), newest));
      }
    }
    return files;
  }

  Cluster newest() {
    return Collections.max(trust.files(), Comparator.comparing(file -> file.set));
  }

  /** Reads a certificate that has been renewed. It can hang, with the profile's volume. */
  void refresh() {
    try {
      if (!Certificate.ageIn(dir).equals(certificate.age())) {
        certificate = Certificate.in(dir);
      }
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      // It may be half renewed.
    }
  }

  /** Checks the hand-over that ends a file, unless another call has done so, and saves it for the next start. */
  void follow(int shard, Cluster ended, Bytes handOver) {
    Path path;
    synchronized (this) {
      if (trust.files().get(shard) != ended) {
        return;
      }
      path = handOverPath(shard);
      trust.follow(shard, handOver);
    }
    try {
      Apart.within(Stream.BRIEF_MS, () -> save(path, handOver));
    } catch (IOException e) {
      LOG.log(System.Logger.Level.WARNING, "could not save the new cluster file", e);
    }
  }

  /** Each has its own name, so no process can take another's progress back. */
  private Path handOverPath(int shard) {
    return dir.resolve("hand-overs/shard-" + shard + "-after-" + trust.files().get(shard).set);
  }

  /** Saves a signed report of an agent's first lie, for `lockledger verify`. Returns where, or why it cannot. */
  String report(Bytes agent, Checked call, Bytes received) {
    Path path = dir.resolve("evidence/report-bad-agent-" + agent.slice(0, 8).hex() + ".bin");
    Bytes record = call.form.claims.get(0).name();
    try {
      Callable<Path> saveNew = () -> Files.exists(path) ? path : save(path, signedReport(agent, record, received));
      Apart.within(Stream.BRIEF_MS, saveNew);
      return "the evidence is in " + path;
    } catch (IOException e) {
      return "the evidence could not be saved: " + e.getMessage();
    }
  }

  private Bytes signedReport(Bytes agent, Bytes record, Bytes received) throws GeneralSecurityException {
    Cluster cluster = newest();
    Certificate signing = certificate;
    Credential own = Credential.in(signing.shown());
    Bytes accusation =
        join(number(1, BAD_AGENT), number(2, cluster.shardOf(record)), number(8, cluster.set << 32 | 1), agent);
    Bytes particulars = join(Bytes.zeros(1 + 40 + 8), record.counted(4), Bytes.zeros(8));
    Bytes excerpt = received.slice(0, Math.min(received.size(), MAX_RECEIVED));
    Bytes report = join(accusation, own.key(), own.role(), own.enrolment(), particulars, excerpt.counted(4));
    var signer = Signature.getInstance("Ed25519");
    signer.initSign(signing.key());
    signer.update(Bytes.digest(2, "report", cluster.id, report).toArray());
    return join(Bytes.of("lockledger/2/evidence\n"), cluster.id, number(1, 6), report, Bytes.copyOf(signer.sign()));
  }

  private static Path save(Path path, Bytes content) throws IOException {
    Path draft = Files.createTempFile(Files.createDirectories(path.getParent()), ".", "");
    try {
      Files.write(draft, content.toArray(), StandardOpenOption.SYNC);
      return Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
  }
}
