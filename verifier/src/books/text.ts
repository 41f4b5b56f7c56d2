// What a statement's or a job's file says in JSON. Each line is written again from its proof, and must have the same bytes.
import { isUtf8 } from "node:buffer";
import { decode, hex, must, type Read } from "../reader.js";
import { idsOf, type Line, type Write } from "./line.js";

const proofField = '"proof":"';

/** `say` gives all that comes before the proof. */
export function decodeLine<T>(line: Buffer, read: Read<T>, say: (shown: T, proof: Buffer) => string): T {
  const at = line.lastIndexOf(proofField);
  must(at >= 0, "malformed", "a line has no proof");
  const proof = Buffer.from(line.toString("latin1", at + proofField.length, line.length - 2), "base64");
  const shown = decode(proof, read);
  const again = Buffer.from(`${say(shown, proof)}${proofField}${proof.toString("base64")}"}`);
  must(again.equals(line), "text", "a line does not say what its proof does");
  return shown;
}

/** Yields them without their ends, which an editor may have changed. */
export function* linesOf(input: Buffer): Generator<Buffer> {
  for (let at = 0; at < input.length; ) {
    const end = input.indexOf("\n", at);
    const line = input.subarray(at, end < 0 ? undefined : end);
    at += line.length + 1;
    yield line.at(-1) === 13 ? line.subarray(0, -1) : line;
  }
}

/** Ends with a comma. */
export function field(name: string, value: Buffer | undefined): string {
  if (!value) return `"${name}":null,`;
  if (isUtf8(value)) return `"${name}":${JSON.stringify(value.toString())},`;
  return `"${name}_base64":"${value.toString("base64")}",`;
}

/** RFC 3339, with no zero at the end of its fraction. */
export function stamp(nanos: bigint): string {
  const fraction = ((nanos % 1_000_000_000n) + 1_000_000_000n) % 1_000_000_000n;
  const seconds = new Date(Number((nanos - fraction) / 1_000_000n)).toISOString().slice(0, 19);
  return `${seconds}${`.${String(fraction).padStart(9, "0")}`.replace(/\.?0*$/, "")}Z`;
}

function timeFields({ earliest, latest }: Line): string {
  if (earliest === 0n) return `"time":"${stamp(latest)}","or_earlier":true,`;
  return earliest < latest ? `"time":"${stamp(earliest)}","latest":"${stamp(latest)}",` : `"time":"${stamp(latest)}",`;
}

export function commitFields(line: Line): string {
  const ids = idsOf(line);
  const listed = (id: Buffer) => JSON.stringify(isUtf8(id) ? id.toString() : { base64: id.toString("base64") });
  const once = field("once", ids.find((id) => id.length > 0) ?? Buffer.of());
  const all = ids.length > 1 ? `"ids":[${ids.map(listed)}],` : "";
  return `${timeFields(line)}${once}${all}"key":"${hex(line.key)}",${line.partial ? '"partial":true,' : ""}`;
}

export const valueFields = ({ old, value, version }: Write): string =>
  `${field("old", old)}${field("new", value)}"version":${version > Number.MAX_SAFE_INTEGER ? `"${version}"` : version}`;
