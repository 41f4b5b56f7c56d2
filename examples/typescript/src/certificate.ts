// Keeps a worker's own certificate up to date. The event loop never waits for it, since a profile's volume can hang.

import { readFileSync, statSync } from "node:fs";
import { readFile, stat } from "node:fs/promises";
import { join } from "node:path";
import { createSecureContext, type SecureContext } from "node:tls";

const lookEveryMs = 500;

export class Certificate {
  /** For a dial: the latest that could be read. It is another object after each renewal. */
  context: SecureContext;
  readonly #cert: string;
  readonly #key: string;
  #age: number;

  constructor(dir: string) {
    [this.#cert, this.#key] = [join(dir, "cert.pem"), join(dir, "key.pem")];
    this.#age = statSync(this.#cert).mtimeMs;
    this.context = contextOf(readFileSync(this.#cert), readFileSync(this.#key));
    this.#planLook();
  }

  #planLook(): void {
    setTimeout(() => this.#look(), lookEveryMs).unref();
  }

  async #look(): Promise<void> {
    try {
      const age = (await stat(this.#cert)).mtimeMs;
      if (age !== this.#age) {
        [this.context, this.#age] = [contextOf(await readFile(this.#cert), await readFile(this.#key)), age];
      }
    } catch {
      // It may be half renewed.
    }
    this.#planLook();
  }
}

const contextOf = (cert: Buffer, key: Buffer) => createSecureContext({ cert, key, minVersion: "TLSv1.3" });
