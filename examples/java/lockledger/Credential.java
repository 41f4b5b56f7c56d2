package lockledger;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.regex.Pattern;
import lockledger.checks.Bytes;
import lockledger.checks.Cluster;
import lockledger.checks.Signatures;

/** What a client's certificate says. `role` is as the owner has signed it. */
record Credential(Bytes key, Bytes role, Bytes enrolment, Bytes body, Bytes signature, boolean hasAgentsName) {
  /** A gateway's key is the provider's, which must not be able to pose as an agent. */
  private static final List<String> ROLES = List.of("reader", "worker", "operator");
  private static final Pattern URI =
      Pattern.compile("\\[\\[6, lockledger:(\\w+):([0-9a-f]{128}):?([0-9a-f]*)(\\?[0-9a-f]*)?\\]\\]");
  /** The name comes first, and a comma within it is escaped. */
  private static final Pattern AGENTS_SUBJECT = Pattern.compile("CN=agent[-,]");

  static Credential in(X509Certificate certificate) throws CertificateException {
    var uri = URI.matcher(String.valueOf(certificate.getSubjectAlternativeNames()));
    Bytes key = Bytes.copyOf(certificate.getPublicKey().getEncoded());
    boolean isEd25519 = key.size() == 44 && key.slice(0, 12).equals(Signatures.KEY_PREFIX);
    if (!isEd25519 || !uri.matches() || !ROLES.contains(uri.group(1)) || uri.group(3).length() % 2 != 0) {
      throw new CertificateException("its certificate is not that of a lockledger client");
    }
    Bytes rights = Bytes.ofHex(uri.group(3));
    Bytes role = Bytes.join(Bytes.number(1, ROLES.indexOf(uri.group(1)) + 1 + (rights.size() > 0 ? 128 : 0)), rights);
    Bytes body = Bytes.copyOf(certificate.getTBSCertificate());
    Bytes signature = Bytes.copyOf(certificate.getSignature());
    boolean hasAgentsName = AGENTS_SUBJECT.matcher(certificate.getSubjectX500Principal().getName()).lookingAt();
    return new Credential(key.slice(12, 44), role, Bytes.ofHex(uri.group(2)), body, signature, hasAgentsName);
  }

  /** Whether the cluster's owner has made it. */
  boolean isFrom(Cluster cluster) {
    Bytes enrolled = Bytes.digest(1, "credential", cluster.id, key, role);
    return cluster.owners.stream()
        .anyMatch(owner -> Signatures.verifies(owner, enrolled, enrolment)
            && Signatures.verifies(owner, body, signature));
  }
}
