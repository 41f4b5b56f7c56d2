// Runs the command on what only a later verifier can judge.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { fileURLToPath } from "node:url";
import { clusterFiles, load, unhex } from "./vectors.js";

const dir = mkdtempSync(join(tmpdir(), "verifier-"));
const main = fileURLToPath(new URL("../src/main.js", import.meta.url));
after(() => rmSync(dir, { recursive: true }));

function verify(cluster: string, input: Buffer, ...flags: string[]) {
  writeFileSync(join(dir, "cluster"), clusterFiles.find((v) => v.name === cluster)?.text ?? assert.fail(cluster));
  writeFileSync(join(dir, "input"), input);
  return spawnSync(process.execPath, [main, ...flags, "--cluster", "cluster", "input"], { cwd: dir, encoding: "utf8" });
}

test("unknown rules get no verdict", () => {
  const piece = unhex(load<"bytes">("evidence").find((v) => v.failure === "later")?.bytes ?? assert.fail());
  const novel = Buffer.from("lockledger/9/novel\n");
  for (const result of [verify("raised", piece), verify("raised", novel), verify("a later format", piece)]) {
    assert.equal(result.status, 3);
    assert.match(result.stdout, /^Cannot judge: .*neither convicts nor acquits/);
  }
  assert.deepEqual(Object.keys(JSON.parse(verify("raised", piece, "--json").stdout)), [
    "cannot_judge",
    "failure",
    "reason",
  ]);
  assert.equal(verify("main", novel).status, 1);
});
