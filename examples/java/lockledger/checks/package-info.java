/**
 * Works out what an agent's proofs show, as docs/checks.md says. It needs only bytes and public keys, and is not for
 * programs to use.
 *
 * <p>Read it in this order: Bytes, Reader, Signatures, Cluster, Trust, Entry, Clippings, Form, Plan, Checked.
 */
package lockledger.checks;
