// Who is who in a cluster, and what counts as their word: headers and certificates.
import { digest, sha256, verifies, zeroHash } from "./crypto.js";
import { ascend, int, must, type Reader } from "./reader.js";

export interface Node {
  name: string;
  key: Buffer;
  address: string;
}

const readProposed = (r: Reader) => ({
  fileVersion: r.u32(),
  rules: r.u16(),
  shard: r.u16(),
  epoch: r.u64(),
  index: r.u64(),
  leader: r.key(),
  prev: r.hash(),
  body: r.hash(),
});

export const readProposal = (r: Reader) => r.signed(() => readProposed(r));
export const readHeader = (r: Reader) => r.signed(() => ({ ...readProposed(r), root: r.hash() }));
export type Header = Omit<ReturnType<typeof readHeader>, "rules">;
/** What a header and a proposal both have. */
export type Signed = Omit<Header, "root">;

export const readPosition = (r: Reader) => ({ epoch: r.u64(), index: r.u64(), hash: r.hash() });
type Position = ReturnType<typeof readPosition>;

export const readCertificate = (r: Reader) => ({
  epoch: r.u64(),
  signers: r.list(() => ({ witness: r.u8(), seen: r.i64(), signature: r.sig() })),
});
type Certificate = ReturnType<typeof readCertificate>;

/** The earliest time at which one of a checked certificate's witnesses saw the batch. */
export const timeOf = ({ signers }: Certificate): bigint => signers.reduce((a, b) => (b.seen < a.seen ? b : a)).seen;

/** The latest such time. Any one of those witnesses' clocks may be wrong. */
export const latestTimeOf = ({ signers }: Certificate): bigint =>
  signers.reduce((a, b) => (b.seen > a.seen ? b : a)).seen;

/** What the owner signs has one version in both formats. */
const ownersDomains = ["cluster", "credential", "revocation"];

/** The latest rules that this verifier can judge. */
export const knownRules = 6;
/** The latest that a file allows if it names none. */
export const unnamedRules = 5;

export class Cluster {
  constructor(
    readonly id: Buffer,
    readonly version: number,
    readonly owner: Buffer,
    readonly coordinators: Node[],
    /** Each shard's witnesses. */
    readonly shards: Node[][],
    private readonly format = 2,
  ) {}

  /** The files of the line by their sets, which all of them share. */
  sets = new Map<bigint, Cluster>([[0n, this]]);
  /** Former owners whose enrolments still count. */
  issuers: Buffer[] = [];
  /** What a changed file's notices have in place of the cluster id. */
  setId: Buffer | undefined;
  /** The latest rules that the file allows. */
  rules = unnamedRules;

  /** Refuses to judge under rules that this verifier does not know. */
  checkRules(): void {
    const why = `version ${this.version} of the cluster file has rules ${this.rules}, and this verifier knows only those up to ${knownRules}`;
    must(this.rules <= knownRules, "later", why);
  }

  /** The file by which an epoch is judged. */
  at(epoch: bigint): Cluster {
    const file = this.format > 1 && this.sets.size > 0 ? this.sets.get(epoch >> 32n) : this;
    must(file, "file", `it needs version ${epoch >> 32n} of the cluster file, which this one does not include`);
    file.checkRules();
    return file;
  }

  /** The first file as the judge of every epoch, for what was signed before epochs named sets. */
  beforeSets(): Cluster {
    const first = this.inFormat(this.format);
    first.sets.clear();
    return first;
  }

  inFormat(format: number): Cluster {
    const { id, version, owner, coordinators, shards, rules } = this.sets.get(0n) ?? this;
    return Object.assign(new Cluster(id, version, owner, coordinators, shards, format), { rules });
  }

  coordinator(key: Buffer): Node | undefined {
    return this.coordinators.find((n) => n.key.equals(key));
  }

  /** Nothing reaches the quorum of a shard that does not exist. */
  quorum(shard: number): number {
    return Math.floor((this.shards[shard]?.length ?? Infinity) / 2) + 1;
  }

  /** The shard that keeps a record. */
  shardOf(name: Buffer): number {
    if (this.shards.length === 1) return 0;
    const tag = /^[^{]*\{([^}]+)\}/.exec(name.toString("latin1"))?.[1];
    return Number(sha256(tag ? Buffer.from(tag, "latin1") : name).readBigUInt64BE() % BigInt(this.shards.length));
  }

  digest(domain: string, ...message: Buffer[]): Buffer {
    const own = (["notice", "room"].includes(domain) && this.setId) || this.id;
    const id = ["frame", "cosignature"].includes(domain) && this.format > 1 ? zeroHash : own;
    return digest(ownersDomains.includes(domain) ? 1 : this.format, domain, id, ...message);
  }

  signed(key: Buffer, domain: string, signature: Buffer, ...message: Buffer[]): boolean {
    return verifies(key, this.digest(domain, ...message), signature);
  }

  witnessSigned(shard: number, witness: number, domain: string, signature: Buffer, ...message: Buffer[]): boolean {
    const node = this.shards[shard]?.[witness];
    return node !== undefined && this.signed(node.key, domain, signature, ...message);
  }

  enrolled(key: Buffer, role: Buffer, enrolment: Buffer): boolean {
    return [this.owner, ...this.issuers].some((owner) => this.signed(owner, "credential", enrolment, key, role));
  }

  headerDigest(header: Header): Buffer {
    return this.digest("header", header.encoded);
  }

  headerSigned(header: Signed, domain: "header" | "proposal" = "header"): boolean {
    return (
      header.shard < this.shards.length &&
      this.coordinator(header.leader) !== undefined &&
      this.signed(header.leader, domain, header.signature, header.encoded)
    );
  }

  certifies({ epoch, signers }: Certificate, shard: number, position: Position): boolean {
    if (epoch >> 32n !== position.epoch >> 32n) return false;
    const file = this.at(epoch);
    return (
      signers.length >= file.quorum(shard) &&
      epoch >= position.epoch &&
      ascend(signers, (s) => s.witness) &&
      signers.every(({ witness, seen, signature }) => {
        const message = [int(8, epoch), position.hash, int(1, witness), int(8, seen)];
        return file.witnessSigned(shard, witness, "countersignature", signature, ...message);
      })
    );
  }

  certifiesHeader(certificate: Certificate, header: Header): boolean {
    const position = { epoch: header.epoch, index: header.index, hash: this.headerDigest(header) };
    return this.certifies(certificate, header.shard, position);
  }
}

/** Has a check run under the file of an epoch. */
export const inEpoch =
  <T>(epoch: bigint, check: (cluster: Cluster) => T) =>
  (cluster: Cluster): T =>
    check(cluster.at(epoch));

/** The same for an epoch that the accused has chosen in a header. Before rules 3 it named no set. */
export const inEpochOf =
  <T>({ epoch, rules = 3 }: { epoch: bigint; rules?: number | undefined }, check: (cluster: Cluster) => T) =>
  (cluster: Cluster): T =>
    check((rules < 3 && !cluster.sets.get(epoch >> 32n)?.setId ? cluster.beforeSets() : cluster).at(epoch));
