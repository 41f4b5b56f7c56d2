/**
 * Takes locks and changes records through lockledger's agents, and checks every answer. Start with {@link
 * lockledger.Agent}.
 */
package lockledger;
