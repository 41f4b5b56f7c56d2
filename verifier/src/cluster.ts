// Who is who in a cluster, and what counts as their word: headers and certificates.
import { digest, verifies, zeroHash } from "./crypto.js";
import { ascend, int, type Reader } from "./reader.js";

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

/** What the owner signs has one version in both formats. */
const ownersDomains = ["cluster", "credential", "revocation"];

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

  inFormat(format: number): Cluster {
    return new Cluster(this.id, this.version, this.owner, this.coordinators, this.shards, format);
  }

  coordinator(key: Buffer): Node | undefined {
    return this.coordinators.find((n) => n.key.equals(key));
  }

  /** Nothing reaches the quorum of a shard that does not exist. */
  quorum(shard: number): number {
    return Math.floor((this.shards[shard]?.length ?? Infinity) / 2) + 1;
  }

  digest(domain: string, ...message: Buffer[]): Buffer {
    const id = ["frame", "cosignature"].includes(domain) && this.format > 1 ? zeroHash : this.id;
    return digest(ownersDomains.includes(domain) ? 1 : this.format, domain, id, ...message);
  }

  signed(key: Buffer, domain: string, signature: Buffer, ...message: Buffer[]): boolean {
    return verifies(key, this.digest(domain, ...message), signature);
  }

  witnessSigned(shard: number, witness: number, domain: string, signature: Buffer, ...message: Buffer[]): boolean {
    const node = this.shards[shard]?.[witness];
    return node !== undefined && this.signed(node.key, domain, signature, ...message);
  }

  enrolled(key: Buffer, role: number, enrolment: Buffer): boolean {
    return this.signed(this.owner, "credential", enrolment, key, int(1, role));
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
    return (
      signers.length >= this.quorum(shard) &&
      epoch >= position.epoch &&
      ascend(signers, (s) => s.witness) &&
      signers.every(({ witness, seen, signature }) => {
        const message = [int(8, epoch), position.hash, int(1, witness), int(8, seen)];
        return this.witnessSigned(shard, witness, "countersignature", signature, ...message);
      })
    );
  }

  certifiesHeader(certificate: Certificate, header: Header): boolean {
    const position = { epoch: header.epoch, index: header.index, hash: this.headerDigest(header) };
    return this.certifies(certificate, header.shard, position);
  }
}
