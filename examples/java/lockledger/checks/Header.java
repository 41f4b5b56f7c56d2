package lockledger.checks;

/** A batch's header. `signed` is all of it but the signature. */
record Header(
    int shard, long epoch, long index, Bytes leader, Bytes body, Bytes root, Bytes signed, Bytes signature) {
  static Header read(Reader r) {
    int start = r.at;
    r.take(6);
    int shard = (int) r.number(2);
    long epoch = r.number(8), index = r.number(8);
    Bytes leader = r.take(32);
    r.take(32);
    return new Header(shard, epoch, index, leader, r.take(32), r.take(32), r.since(start), r.take(64));
  }

  /** Returns the encoding of a Certificate. */
  static Bytes readCertificate(Reader r) {
    int start = r.at;
    r.take(8);
    r.take(73 * r.number(4));
    return r.since(start);
  }

  long set() {
    return epoch >>> 32;
  }
}
