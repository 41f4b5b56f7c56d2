package lockledger;

import static lockledger.Rig.expect;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import lockledger.checks.Bytes;
import lockledger.checks.Checked;
import lockledger.checks.Cluster;
import lockledger.checks.Form;
import lockledger.checks.Json;
import lockledger.checks.Refusal;
import lockledger.checks.Signatures;
import lockledger.checks.Trust;

/** Runs the checks of proofs on the vectors of docs/checks.md and docs/formats.md. */
final class VectorsTest {
  private static final Map<String, Cluster> CLUSTERS = new HashMap<>();

  public static void main(String[] args) throws Exception {
    var random = new java.security.SecureRandom();
    for (int n = 0; n < 300; n++) {
      var keys = java.security.KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
      var signer = java.security.Signature.getInstance("Ed25519");
      signer.initSign(keys.getPrivate(), random);
      signer.update((byte) n);
      byte[] signature = signer.sign();
      Bytes key = Bytes.copyOf(keys.getPublic().getEncoded()).slice(12, 44), message = Bytes.number(1, n);
      expect("the JDK's signature for " + key.hex(), true, Signatures.verifies(key, message, Bytes.copyOf(signature)));
      signature[n % 64] ^= (byte) (1 << n % 7);
      expect("a damaged one for " + key.hex(), false, Signatures.verifies(key, message, Bytes.copyOf(signature)));
    }
    for (Json v : load("signatures")) {
      expect(v, !v.has("failure"),
          Signatures.verifies(v.get("key").hex(), v.get("digest").hex(), v.get("signature").hex()));
    }
    for (Json v : load("clusters")) {
      try {
        Cluster cluster = Cluster.parse(v.get("text").text());
        expect(v, false, v.get("name").text().contains("altered"));
        if (!v.has("failure")) {
          expect(v, v.get("digest").hex(), cluster.digest);
          CLUSTERS.put(v.get("name").text(), cluster);
        }
      } catch (Refusal refusal) {
        expect(v, v.get("failure").text(), refusal.failure);
      }
    }
    for (Json v : load("handovers")) {
      Cluster cluster = CLUSTERS.get(v.get("cluster").text());
      var trust = new Trust(filesOf(cluster, cluster.set));
      int shard = (int) v.get("shard").number();
      try {
        trust.follow(shard, v.get("bytes").hex());
        expect(v, v.get("digest").hex(), trust.files().get(shard).digest);
      } catch (Refusal refusal) {
        expect(v, List.of(true, cluster), List.of(v.has("failure"), trust.files().get(shard)));
      }
    }
    for (Json v : load("calls")) {
      try {
        checkCall(v);
      } catch (Refusal refusal) {
        expect(v, v.has("failure") ? v.get("failure").text() : "no failure", refusal.failure);
      }
    }
    System.out.println("ok vectors");
  }

  private static Checked begin(Json v) {
    Cluster cluster = CLUSTERS.get(v.get("cluster").text());
    var kind = Form.Kind.valueOf(v.get("call").text().replace("calloff", "apply").toUpperCase(Locale.ROOT));
    var form = new Form(kind, v.get("claims").items().stream().map(VectorsTest::claimOf).toList());
    expect(v, v.has("job") ? v.get("job").hex() : Bytes.EMPTY, form.job);
    var checked = new Checked(new Trust(filesOf(cluster, v.get("now").number())), form, v.get("nonce").hex());
    if (v.has("turn")) {
      checked.takeTurn(v.get("turn").hex());
    }
    return checked;
  }

  private static void checkCall(Json v) {
    Checked checked = begin(v);
    List<Cluster> then = filesOf(CLUSTERS.get(v.get("cluster").text()), v.get("then").number());
    long answer = checked.check(then, v.get("proof").hex());
    if (v.has("before")) {
      Checked before = begin(v.get("before"));
      before.check(then, v.get("before").get("proof").hex());
      if (checked.passed(before)) {
        expect(v, v.has("failure") ? v.get("failure").text() : "no failure", "turn");
        return;
      }
    }
    if (v.has("commit")) {
      var writes = new HashMap<Integer, Bytes>();
      for (Json write : v.get("commit").get("writes").items()) {
        writes.put((int) write.get("claim").number(), write.has("value") ? write.get("value").hex() : null);
      }
      Json commit = v.get("commit");
      answer = checked.checkCommit(then, commit.get("proof").hex(), commit.get("nonce").hex(), writes);
    }
    Json shows = v.get("shows");
    expect(v, v.has("failure") ? v.get("failure").text() : shows.get("answer").number(), answer);
    if (answer == Checked.DONE) {
      var granted = new ArrayList<String>();
      for (Json record : shows.get("granted").items()) {
        granted.add(record.get("version").text() + " " + record.get("token").text() + " "
            + (record.has("value") ? record.get("value").hex() : null));
      }
      expect(v, granted,
          checked.granted().stream().map(got -> got.version() + " " + got.token() + " " + got.value()).toList());
      expect(v, shows.has("verdict") ? shows.get("verdict").number() : 0,
          checked.plan() == null ? 0L : checked.plan().verdict());
    }
  }

  private static Form.Claim claimOf(Json claim) {
    Bytes name = claim.get("name").hex();
    Long issued = name.at(0) != 0 ? null : Long.valueOf(claim.has("issued") ? claim.get("issued").text() : "0");
    long floor = claim.has("atLeast") ? Long.parseLong(claim.get("atLeast").text()) : Form.NO_FLOOR;
    var step =
        claim.has("add") ? new Form.Step(new BigInteger(claim.get("add").text()), null, floor, null, false) : null;
    return new Form.Claim(name, (int) claim.get("mode").number(), issued, step);
  }

  private static List<Cluster> filesOf(Cluster cluster, long set) {
    return Collections.nCopies(cluster.shards(), cluster.ofSet(set));
  }

  private static List<Json> load(String name) throws IOException {
    List<Json> vectors = Json.parse(Files.readString(Path.of("../../docs/vectors", name + ".json"))).items();
    expect(name, false, vectors.isEmpty());
    return vectors;
  }
}
