import { Node } from "./node.js";

/** Nodes in the order in which they are tried. */
export class Rotation {
  current: Node;
  readonly others: Node[];

  constructor(nodes: readonly (Node | string)[]) {
    const [first, ...others] = Array.isArray(nodes)
      ? nodes.map((it) => (typeof it === "string" ? new Node(it) : it))
      : [];
    if (!first) throw new RangeError('give an array of one or more nodes, such as ["127.0.0.1:7401"]');
    this.current = first;
    this.others = others;
  }

  get all(): Node[] {
    return [this.current, ...this.others];
  }

  /** Moves to the next node, or on until `wanted`. */
  advance(wanted?: Node): void {
    do {
      this.others.push(this.current);
      this.current = this.others.shift() ?? this.current;
    } while (wanted && this.current !== wanted);
  }
}
