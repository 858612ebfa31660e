/** Digests of several nodes that can be compared. */

import { Unavailable } from "./errors.js";
import type { Digest, Gap, Node } from "./node.js";
import { Rotation } from "./rotation.js";

/** The second round mostly agrees. It does not if a node has found another gap since the first. */
const ROUNDS_MAX = 4;
/** A node takes no more. */
const EXCEPT_MAX = 128;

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
    except = cover(digests.flatMap(({ gaps }) => gaps));
  }
  throw new Unavailable("the nodes' gaps keep changing");
}

/** As few ranges as a node takes, which have all of these. The widest spaces between them stay. */
function cover(ranges: Gap[]): Gap[] {
  const [startMs = 0] = ranges.sort((one, other) => one.from_ms - other.from_ms).map((it) => it.from_ms);
  const spaces: { fromMs: number; toMs: number }[] = [];
  let endMs = startMs;
  for (const { from_ms, to_ms } of ranges) {
    if (from_ms > endMs) spaces.push({ fromMs: endMs, toMs: from_ms });
    endMs = Math.max(endMs, to_ms ?? Number.POSITIVE_INFINITY);
  }
  spaces.sort((one, other) => other.toMs - other.fromMs - (one.toMs - one.fromMs)).splice(EXCEPT_MAX - 1);
  spaces.sort((one, other) => one.fromMs - other.fromMs);
  const ends = [...spaces.map((it) => it.fromMs), Number.isFinite(endMs) ? endMs : null];
  return ends.map((to_ms, at) => ({ from_ms: spaces[at - 1]?.toMs ?? startMs, to_ms }));
}
