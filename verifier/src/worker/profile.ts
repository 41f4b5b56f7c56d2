// A worker's profile: its certificate, the cluster files that it has learned, and its evidence.
// This is all that the package `lockledger` uses of the verifier, to check agents on the network as docs/checks.md says.
import { createPrivateKey, randomBytes, sign, X509Certificate } from "node:crypto";
import { existsSync, readFileSync } from "node:fs";
import { access, mkdir, readFile, rename, rm, writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { type Cluster, knownRules } from "../cluster.js";
import { checkClusterFile } from "../clusterfile.js";
import { publicKey } from "../crypto.js";
import { evidenceMagic } from "../evidence.js";
import { attempt, counted, hex, int, must, Refusal } from "../reader.js";
import { Checked } from "./call.js";
import { type Asked, formOf } from "./form.js";
import { checkLines, checkOneJob } from "./past.js";
import { includes, setOf, Trust } from "./trust.js";

export { Refusal };

/** A gateway's key is the provider's, which must not be able to pose as an agent. */
const roles = ["reader", "worker", "operator"];
/** The first rules under which an agent needs its name. */
const namedAgents = 6;
const [badAgent, maxReceived] = [37, 64 << 10];
/** How long a call waits for a file to be saved. A volume can hang. */
const saveWithinMs = 5000;

/** What a client's certificate says. `role` is as the owner has signed it. */
function credentialIn(certificate: X509Certificate) {
  const pattern = /^URI:lockledger:(\w+):([0-9a-f]{128})(?::([0-9a-f]+))?(?:\?[0-9a-f]*)?$/;
  const [, name = "stranger", enrolment = "", rights = ""] = pattern.exec(certificate.subjectAltName ?? "") ?? [];
  const isClient = roles.includes(name) && certificate.publicKey.asymmetricKeyType === "ed25519";
  must(isClient, "stranger", `it has the certificate of a ${name}`);
  return {
    key: Buffer.from(certificate.publicKey.export({ format: "jwk" }).x ?? "", "base64url"),
    role: Buffer.concat([Buffer.of(roles.indexOf(name) + 1 + (rights ? 128 : 0)), Buffer.from(rights, "hex")]),
    enrolment: Buffer.from(enrolment, "hex"),
  };
}

/** The directory that `lockledger enrol` has filled. Other processes may share it. */
export class Profile {
  readonly knownRules = knownRules;
  readonly trust: Trust;
  /** The files that are being saved, by path. So a volume that hangs takes few of Node's threads. */
  readonly #saving = new Map<string, Promise<void>>();

  constructor(private readonly dir: string) {
    this.trust = new Trust(this.#trustedFiles());
    for (const shard of this.trust.files.keys()) {
      // One that is damaged is asked for again.
      const follow = () => this.trust.follow(shard, this.read(this.#handOverName(shard)));
      while (existsSync(join(dir, this.#handOverName(shard))) && !attempt(follow));
    }
  }

  read(name: string): Buffer {
    return readFileSync(join(this.dir, name));
  }

  /** Also reads what a Go program has learned in this profile. */
  #trustedFiles(): Cluster[] {
    const has = (name: string) => existsSync(join(this.dir, name));
    const given = checkClusterFile(this.read("cluster.json"));
    const learned = has("learned.json") ? attempt(() => checkClusterFile(this.read("learned.json"))) : given;
    const isLater =
      !(learned instanceof Refusal) &&
      setOf(learned.cluster) > setOf(given.cluster) &&
      includes(learned.cluster, given.cluster);
    const { cluster, digest } = isLater ? learned : given;
    const notes: { file: string; sets: number[] }[] = has("shards.json")
      ? JSON.parse(`${this.read("shards.json")}`)
      : [];
    const sets = notes.findLast(({ file }) => file === hex(digest))?.sets;
    return cluster.shards.map((_, shard) => cluster.sets.get(BigInt(sets?.[shard] ?? -1)) ?? cluster);
  }

  get #newest(): Cluster {
    return this.trust.files.reduce((a, b) => (setOf(b) > setOf(a) ? b : a));
  }

  /** Returns the set that is trusted in a shard. */
  setIn(shard: number): number {
    return Number(setOf(this.trust.files[shard] as Cluster));
  }

  /** Starts the checks of a call, which has a new nonce. */
  begin(asked: Asked, nonce: Buffer): Checked {
    return new Checked(this.trust, formOf(asked), nonce);
  }

  checkStatement(name: Buffer, proofs: Buffer[]) {
    return checkLines(this.trust, name, proofs);
  }

  checkJob(once: Buffer, proof: Buffer) {
    return checkOneJob(this.trust, once, proof);
  }

  /** Returns the key in an agent's certificate, if the owner in the newest file has made that. Refuses another client's. */
  keyOfAgent(der: Buffer): Buffer | undefined {
    const [certificate, cluster] = [new X509Certificate(der), this.#newest];
    const { key, role, enrolment } = credentialIn(certificate);
    const made = [cluster.owner, ...cluster.issuers].some((owner) => certificate.verify(publicKey(owner)));
    if (!made || !cluster.enrolled(key, role, enrolment)) {
      return undefined;
    }
    const isNamed = /^agent(-|$)/.test(`${certificate.toLegacyObject().subject.CN}`);
    const why = `its certificate has no agent's name: "agent", or one that begins with "agent-"`;
    must(isNamed || cluster.rules < namedAgents, "stranger", why);
    return key;
  }

  /** Checks a hand-over, and saves it for the next start. */
  async follow(shard: number, handOver: Buffer): Promise<void> {
    const name = this.#handOverName(shard);
    this.trust.follow(shard, handOver);
    try {
      await this.#saveBriefly(join(this.dir, name), (path) => save(path, handOver));
    } catch (error) {
      process.emitWarning(`lockledger: could not save the new cluster file: ${error}`);
    }
  }

  /** Each has its own name, so no process can take another's progress back. */
  #handOverName(shard: number): string {
    return `hand-overs/shard-${shard}-after-${this.setIn(shard)}`;
  }

  /** Saves a signed report of an agent's first lie, for `lockledger verify`. Returns where, or why it cannot. */
  async report(agent: Buffer, { form }: Checked, nonce: Buffer, answer: Buffer): Promise<string> {
    const path = join(this.dir, "evidence", `report-bad-agent-${hex(agent.subarray(0, 8))}.bin`);
    const received = Buffer.concat([nonce, answer]).subarray(0, maxReceived);
    const saveNew = async () => save(path, await this.#signedReport(agent, form.claims[0]?.name as Buffer, received));
    try {
      await this.#saveBriefly(path, () => access(path).catch(saveNew));
      return `the evidence is in ${path}`;
    } catch (error) {
      return `the evidence could not be saved: ${error}`;
    }
  }

  async #signedReport(agent: Buffer, record: Buffer, received: Buffer): Promise<Buffer> {
    const cluster = this.#newest;
    const { key, role, enrolment } = credentialIn(new X509Certificate(await readFile(join(this.dir, "cert.pem"))));
    const accusation = [int(1, badAgent), int(2, cluster.shardOf(record)), int(8, (setOf(cluster) << 32n) | 1n), agent];
    const particulars = [Buffer.alloc(1 + 40 + 8), counted(record), Buffer.alloc(8)];
    const report = Buffer.concat([...accusation, key, role, enrolment, ...particulars, counted(received)]);
    const secret = createPrivateKey(await readFile(join(this.dir, "key.pem")));
    const signature = sign(null, cluster.digest("report", report), secret);
    return Buffer.concat([Buffer.from(evidenceMagic), cluster.id, Buffer.of(6), report, signature]);
  }

  /** Waits for work on a file, or for that which is under way. It goes on if this fails for taking too long. */
  #saveBriefly(path: string, work: (path: string) => Promise<void>): Promise<void> {
    const saving = this.#saving.get(path) ?? work(path).finally(() => this.#saving.delete(path));
    this.#saving.set(path, saving);
    return new Promise((resolve, reject) => {
      const timer = setTimeout(() => reject(new Error(`it has taken over ${saveWithinMs} ms`)), saveWithinMs);
      saving.then(resolve, reject).finally(() => clearTimeout(timer));
    });
  }
}

async function save(path: string, content: Buffer): Promise<void> {
  await mkdir(dirname(path), { recursive: true, mode: 0o700 });
  const draft = join(dirname(path), `.${hex(randomBytes(8))}`);
  try {
    await writeFile(draft, content, { mode: 0o600, flush: true });
    await rename(draft, path);
  } finally {
    await rm(draft, { force: true });
  }
}
