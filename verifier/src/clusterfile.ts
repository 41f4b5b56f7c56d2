// Reads and checks cluster.json.
import { Cluster, type Node, unnamedRules } from "./cluster.js";
import { digest as digestOf, isSound, verifies } from "./crypto.js";
import { counted, hex, int, must, Refusal } from "./reader.js";

export const maxClusterFile = 7 << 20;

function valid(condition: unknown, why: string): asserts condition {
  must(condition, "invalid", `the cluster file is invalid: ${why}`);
}

/** Returns the cluster, and the digest that its owner signed. */
export function checkClusterFile(input: Buffer): { cluster: Cluster; digest: Buffer } {
  valid(input.length <= maxClusterFile, "it is over 7 MiB");
  const value = json(input);
  // The format is read first, since a later one may have other members.
  const format = (value as { format?: unknown } | null)?.format;
  const later = Number.isSafeInteger(format) && Number(format) > 3;
  must(!later, "later", `the cluster file has format ${format}, and this verifier reads only those up to 3`);
  const { earlier = [], ...last } = object(value, members, "rules issuers consent earlier");
  const line: Checked[] = [];
  for (const file of [...array(earlier, 0, 500), last]) line.push(checkOne(file, line));
  return line.at(-1) as Checked;
}

const members = "format id version incarnation owner retention tolerance coordinators shards signature";

type Checked = { cluster: Cluster; digest: Buffer; incarnation: number; named: number };

/** Checks a file that follows these. */
function checkOne(value: unknown, line: Checked[]): Checked {
  const [file, previous] = [object(value, members, "rules issuers consent"), line.at(-1)];
  const named = file.rules === undefined ? 0 : integer(file.rules, unnamedRules, 2 ** 16 - 1);
  const format = named ? 3 : previous ? 2 : 1;
  valid(file.format === format, "a file with rules has format 3, another first file 1, and another later one 2");
  const incarnation = integer(file.incarnation, 0, 2 ** 16 - 1);
  const version = integer(file.version, 1, 2 ** 32 - 1);
  const owner = key(file.owner);
  const coordinators = array(file.coordinators, 1, 255).map(node);
  const shards = array(file.shards, 1, 64).map((shard) => array(object(shard, "witnesses").witnesses, 3, 15).map(node));
  valid(
    shards.every((s) => s.length % 2 === 1 && s.length === shards[0]?.length),
    "shards must have one odd size",
  );
  checkDistinct(owner, coordinators, shards);

  const cluster = new Cluster(bytes(file.id, 32), version, owner, coordinators, shards);
  cluster.rules = named || unnamedRules;
  const values = [
    int(4, version),
    int(2, incarnation),
    owner,
    int(8, duration(file.retention)),
    int(8, duration(file.tolerance)),
    encodeNodes(coordinators),
    int(4, shards.length),
    ...shards.map(encodeNodes),
  ];
  const issuers = array(file.issuers ?? [], 0, Infinity).map(key);
  if (previous) values.push(int(4, issuers.length), Buffer.concat(issuers), previous.digest);
  if (named) values.push(int(2, named));
  const digest = digestOf(previous ? 2 : 1, "cluster", cluster.id, ...values);
  valid(verifies(owner, digest, bytes(file.signature, 64)), "the owner did not sign it");
  const former = previous?.cluster.owner ?? owner;
  const consents = former.equals(owner)
    ? file.consent === undefined
    : verifies(former, digest, bytes(file.consent, 64));
  valid(consents, "a file has the previous owner's consent if it names a new owner, and only then");
  const owned = (key: Buffer) => !key.equals(owner) && line.some((old) => old.cluster.owner.equals(key));
  valid(issuers.every(owned), "only a former owner can be an issuer");
  if (previous) {
    valid(incarnation === previous.incarnation, "a change keeps the incarnation");
    valid(named >= previous.named, "a change keeps the rules, or names later ones");
    checkChange(cluster, previous.cluster);
    Object.assign(cluster, { issuers, setId: digest, sets: previous.cluster.sets.set(BigInt(version), cluster) });
  }
  return { cluster, digest, incarnation, named };
}

function checkChange(next: Cluster, old: Cluster): void {
  valid(next.version > old.version, "the versions do not rise");
  valid(next.id.equals(old.id) && next.shards.length === old.shards.length, "a change keeps the id and the shards");
  const served = (c: Cluster, key: Buffer) => c.shards.map((s) => Number(s.some((n) => n.key.equals(key)))).join("");
  for (const { key } of next.shards.flat())
    valid(!served(old, key).includes("1") || served(old, key) === served(next, key), "a witness changes shards");
  const now = roles(next);
  for (const [key, was] of [...old.sets.values()].flatMap((file) => [...roles(file)]))
    valid((now.get(key) ?? was) === was, "a key changes its role");
}

const roles = (c: Cluster) =>
  new Map([
    [hex(c.owner), "owner"],
    ...c.coordinators.map((n) => [hex(n.key), "coordinator"] as const),
    ...c.shards.flat().map((n) => [hex(n.key), "witness"] as const),
  ]);

const encodeNode = (n: Node) => Buffer.concat([counted(Buffer.from(n.name)), n.key, counted(Buffer.from(n.address))]);

const encodeNodes = (nodes: Node[]) => Buffer.concat([int(4, nodes.length), ...nodes.map(encodeNode)]);

function checkDistinct(owner: Buffer, coordinators: Node[], shards: Node[][]): void {
  const distinct = (values: string[]) => new Set(values).size === values.length;
  valid(
    shards.every((shard) => distinct(shard.map((n) => n.name))),
    "a shard lists a witness twice",
  );
  const witnesses = new Map(shards.flat().map((n) => [hex(encodeNode(n)), n]));
  const nodes = [...coordinators, ...witnesses.values()];
  valid(distinct(nodes.map((n) => n.name)), "two nodes share a name");
  valid(distinct(nodes.map((n) => n.address)), "two nodes share an address");
  valid(distinct([owner, ...nodes.map((n) => n.key)].map(hex)), "a key is listed twice");
}

function json(input: Buffer): unknown {
  const source = new TextDecoder().decode(input); // The decoder drops a byte order mark.
  let value: unknown;
  let kept: string;
  try {
    value = JSON.parse(source);
    kept = JSON.stringify(value);
  } catch {
    throw new Refusal("invalid", "the cluster file is not JSON");
  }
  valid(countMembers(source) === countMembers(kept), "a member is repeated"); // JSON.parse keeps only the last.
  return value;
}

/** Outside its strings, JSON has one colon for each member. */
const countMembers = (source: string) => source.replace(/"[^"\\]*(?:\\.[^"\\]*)*"|[^:"]+/g, "").length;

function object(value: unknown, members: string, optional = ""): Record<string, unknown> {
  valid(typeof value === "object" && value !== null, "an object is missing");
  const names = members.split(" ");
  const extra = optional.split(" ").filter((name) => name && Object.hasOwn(value, name));
  const exact =
    Object.keys(value).length === names.length + extra.length && names.every((name) => Object.hasOwn(value, name));
  valid(exact, `an object must have exactly the members ${names.join(", ")}`);
  return value as Record<string, unknown>;
}

function array(value: unknown, min: number, max: number): unknown[] {
  valid(Array.isArray(value) && min <= value.length && value.length <= max, `a list must have ${min} to ${max} items`);
  return value;
}

function integer(value: unknown, min: number, max: number): number {
  valid(
    typeof value === "number" && Number.isInteger(value) && min <= value && value <= max,
    "a number is out of range",
  );
  return value;
}

function text(value: unknown, pattern: RegExp, what: string): string {
  valid(typeof value === "string" && pattern.test(value), `${what} is ill-formed`);
  return value;
}

const bytes = (value: unknown, size: number) =>
  Buffer.from(text(value, new RegExp(`^[0-9a-fA-F]{${2 * size}}$`), "a hash, key or signature"), "hex");

function key(value: unknown): Buffer {
  const key = bytes(value, 32);
  valid(isSound(key), `the key ${hex(key)} is not sound`);
  return key;
}

function node(value: unknown): Node {
  const n = object(value, "name key address");
  const address = text(n.address, /^([\w.%-]{1,253}|\[[\w.:%-]{1,253}\]):\d+$/, "an address");
  integer(Number(address.split(":").at(-1)), 1, 65535);
  return { name: text(n.name, /^[A-Za-z0-9][\w.-]{0,62}$/, "a name"), key: key(n.key), address };
}

const nanoseconds: Record<string, number> = { h: 3600e9, m: 60e9, s: 1e9, ms: 1e6, µs: 1e3, us: 1e3, ns: 1 };

function duration(value: unknown): bigint {
  let sum = 0n;
  const terms = /(\d*)(?:\.(\d*))?(ms|µs|us|ns|h|m|s)/gy;
  const rest = text(value, /./, "a duration").replace(terms, (_, whole: string, fraction = "", unit: string) => {
    valid(whole + fraction !== "", "a duration is ill-formed");
    sum += (BigInt(whole + fraction) * BigInt(nanoseconds[unit] as number)) / 10n ** BigInt(fraction.length);
    return "";
  });
  valid(rest === "" && 0n < sum && sum < 2n ** 63n, "a duration is ill-formed or out of range");
  return sum;
}
