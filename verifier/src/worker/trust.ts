// The cluster file that a worker trusts in each shard, and how that moves on.
import { readViewChange } from "../body.js";
import { type Cluster, readCertificate, readHeader } from "../cluster.js";
import { checkClusterFile } from "../clusterfile.js";
import { sha256 } from "../crypto.js";
import { decode, must, type Reader, Refusal } from "../reader.js";

/** A check can go on once the worker has followed this shard's next hand-over. It accuses nobody. */
export class Behind extends Refusal {
  constructor(readonly shard: number) {
    super("file", `it needs a later cluster file than shard ${shard} has been shown to have`);
  }
}

/** The set of witnesses that a file brings. */
export const setOf = (file: Cluster): bigint => BigInt(file.setId ? file.version : 0);

/** Whether `old` is that file or one before it. A first file stands for its earlier versions. */
export function includes(file: Cluster, old: Cluster): boolean {
  const own = setOf(old) <= setOf(file) ? file.sets.get(setOf(old)) : undefined;
  if (!own || old.setId) return own?.setId?.equals(old.setId as Buffer) ?? false;
  const keys = (c: Cluster) => Buffer.concat([c.id, c.owner, ...c.shards.flat().map((n) => n.key)]);
  return keys(own).equals(keys(old)) && own.rules === old.rules && own.version >= old.version;
}

/** A header and its certificate, with the bytes of both. */
export const readCertified = (r: Reader) =>
  r.encoded(() => ({ header: readHeader(r), certificate: r.encoded(() => readCertificate(r)) }));
export type Certified = ReturnType<typeof readCertified>;

export class Trust {
  /** The calls that one batch has answered share its certificate. */
  readonly #passed = new Set<string>();

  /** `files` is replaced and never changed, so a call can keep it as what was trusted when it was sent. */
  constructor(public files: readonly Cluster[]) {}

  /** Refuses a batch unless it is certified by witnesses that have been trusted since then. */
  check(then: readonly Cluster[], { header, certificate, encoded }: Certified): void {
    const [before, trusted, set] = [then[header.shard], this.files[header.shard], header.epoch >> 32n];
    must(before && trusted, "shard", "the cluster has no such shard");
    must(set >= setOf(before), "old-set", "its witnesses had been replaced before the call");
    if (set > setOf(trusted)) throw new Behind(header.shard);
    const key = encoded.toString("latin1");
    if (this.#passed.has(key)) return;
    const certified = trusted.sets.has(set) && trusted.certifiesHeader(certificate, header);
    must(certified, "certificate", "no quorum of witnesses has certified the batch");
    if (this.#passed.size > 256) this.#passed.clear();
    this.#passed.add(key);
  }

  /** Trusts the next file in a shard, if the witnesses that it replaces have certified their stop. */
  follow(shard: number, handOver: Buffer): void {
    const { header, stop, certificate, text } = decode(handOver, (r) => ({
      header: readHeader(r),
      stop: r.encoded(() => ({ viewChanges: r.list(readViewChange, 0, 15) })),
      certificate: readCertificate(r),
      text: r.bytes(),
    }));
    const [first, trusted, set] = [this.files[0] as Cluster, this.files[shard] as Cluster, header.epoch >> 32n];
    // A shard other than the first may have skipped the trusted set.
    const skips = shard > 0 && set < setOf(trusted) && trusted.sets.has(set);
    must(header.shard === shard && (skips || set === setOf(trusted)), "hand-over", "it ends another set or shard");
    const isStop =
      stop.viewChanges.length > 0 && header.body.equals(sha256(sha256(), sha256(Buffer.of(2), stop.encoded)));
    must(isStop, "hand-over", "its batch is no stop");
    must(trusted.certifiesHeader(certificate, header), "certificate", "no quorum of witnesses has certified the stop");
    const { cluster: next, digest } = checkClusterFile(text);
    const ordered = stop.viewChanges.every(({ order }) => order?.file.equals(digest));
    const follows = setOf(next) > setOf(trusted) && includes(next, trusted);
    const directly = shard > 0 || [...next.sets.keys()].at(-2) === setOf(trusted);
    must(ordered && follows && directly, "hand-over", "its file is not the next");
    if (skips && !includes(first, next)) throw new Behind(0); // those witnesses' keys may have leaked
    this.files = this.files.with(shard, next);
  }
}
