import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import type { Cluster } from "../src/cluster.js";
import { checkClusterFile } from "../src/clusterfile.js";

export const repository = fileURLToPath(new URL("../../..", import.meta.url));

type Vector<Fields extends string> = Record<Fields | "name", string> & {
  failure?: string;
  version?: number;
  entries?: unknown;
  verdict?: unknown;
  figures?: unknown;
  undated?: unknown;
  furtherMs?: number;
};

export function load<Fields extends string>(file: string): Vector<Fields>[] {
  const vectors = JSON.parse(readFileSync(`${repository}/docs/vectors/${file}.json`, "utf8"));
  assert.ok(vectors.length > 0, `${file} has no vectors`);
  return vectors;
}

export const unhex = (text: string) => Buffer.from(text, "hex");

/** The vectors of format 1 stay as they were released. Their cluster files are the same. */
export const loadBoth = (file: string) => [file, `1/${file}`].flatMap((name) => load<"cluster" | "bytes">(name));

export const clusterFiles = load<"text" | "digest">("clusters");

const clusters = new Map(
  clusterFiles.filter((v) => !v.failure).map((v) => [v.name, checkClusterFile(Buffer.from(v.text)).cluster]),
);

export const clusterNamed = (name: string): Cluster => clusters.get(name) ?? assert.fail(`no cluster ${name}`);
