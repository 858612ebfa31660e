/** Digests of several nodes that can be compared. */

import { Unavailable } from "./errors.js";
import type { Digest, Gap, Node } from "./node.js";
import { Rotation } from "./rotation.js";

/** The second round mostly agrees. It does not if a node has found another gap since the first. */
const ROUNDS_MAX = 4;

/**
 * Each node's digest. All leave out the same gaps: the ranges in which any of the nodes may lack something.
 *
 * Nodes whose `sha256` is equal hold the same transactions with all other stamps. It throws `NodeError` if one gives none.
 */
export async function comparableDigests(
  nodes: readonly (Node | string)[],
  fromMs: number,
  toMs: number,
): Promise<Digest[]> {
  const asked = new Rotation(nodes).all;
  let except: Gap[] = [];
  for (let round = 0; round < ROUNDS_MAX; round++) {
    const digests = await Promise.all(asked.map((node) => node.digest(fromMs, toMs, { gaps: true, except })));
    if (new Set(digests.map(({ gaps }) => JSON.stringify(gaps))).size === 1) return digests;
    except = digests.flatMap(({ gaps }) => gaps);
  }
  throw new Unavailable("the nodes' gaps keep changing");
}
