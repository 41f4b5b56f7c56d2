package lockledger;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;

/** A worker's own certificate as it was read, with its key and the settings for a dial. */
record Certificate(FileTime age, X509Certificate shown, PrivateKey key, SSLContext tls) {
  static FileTime ageIn(Path profile) throws IOException {
    return Files.getLastModifiedTime(profile.resolve("cert.pem"));
  }

  static Certificate in(Path profile) throws IOException, GeneralSecurityException {
    FileTime age = ageIn(profile);
    X509Certificate shown;
    try (var in = Files.newInputStream(profile.resolve("cert.pem"))) {
      shown = (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
    }
    String pem = Files.readString(profile.resolve("key.pem")).replaceAll("-----.*-----", "");
    var der = new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(pem));
    PrivateKey key = KeyFactory.getInstance("Ed25519").generatePrivate(der);
    var keys = KeyStore.getInstance("JKS");
    keys.load(null, null);
    keys.setKeyEntry("own", key, new char[0], new X509Certificate[] {shown});
    var managers = KeyManagerFactory.getInstance("SunX509");
    managers.init(keys, new char[0]);
    var tls = SSLContext.getInstance("TLSv1.3");
    tls.init(managers.getKeyManagers(), new TrustManager[] {new AnyClient()}, null);
    return new Certificate(age, shown, key, tls);
  }

  /** Lets the handshake finish. Whether the owner has made the agent's certificate is for the dial to say. */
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
