// What a job may return.
//
// A generator, a promise or a function can hold work that is still to be done, and nothing shows whether it does.
// So a result must be made of the types listed here, none of which can. A subclass can, so the types must be exact.

import { types } from "node:util";

const values = ["undefined", "boolean", "number", "bigint", "string"];
const bytes: unknown[] = [Uint8Array.prototype, Buffer.prototype];
const containers: unknown[] = [null, Object.prototype, Array.prototype, Map.prototype, Set.prototype, Date.prototype];

/** Names the type of a part of result that is not plain data, or returns undefined. It runs none of result's code. */
export function firstNotPlain(result: unknown): string | undefined {
  const parts = new Set([result]); // the loop also visits what it adds, each part once
  for (const part of parts) {
    if (part === null || values.includes(typeof part)) {
      continue;
    }
    if (typeof part !== "object") {
      return typeof part;
    }
    if (types.isProxy(part)) {
      return "Proxy";
    }
    const prototype = Object.getPrototypeOf(part);
    if (bytes.includes(prototype)) {
      continue;
    }
    if (!containers.includes(prototype)) {
      return nameOf(part, prototype);
    }
    for (const key of Reflect.ownKeys(part)) {
      const property = Object.getOwnPropertyDescriptor(part, key);
      if (!property || !("value" in property)) {
        return "accessor";
      }
      parts.add(property.value);
    }
    if (types.isMap(part)) {
      Map.prototype.forEach.call(part, (value, key) => void parts.add(value).add(key));
    } else if (types.isSet(part)) {
      Set.prototype.forEach.call(part, (value) => void parts.add(value));
    }
  }
  return undefined;
}

function nameOf(part: object, prototype: object): string {
  const own = (of: unknown, key: string) =>
    of && !types.isProxy(of) ? Object.getOwnPropertyDescriptor(of, key)?.value : undefined;
  const name = types.isGeneratorObject(part) ? "generator" : own(own(prototype, "constructor"), "name");
  return typeof name === "string" && name ? name : "object";
}
