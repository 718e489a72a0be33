/** Which blocks the restores of a network have discarded. What a client learns can refuse a block, never admit one. */

import type { BlockHeader } from "./wire.js";

const EPOCHS_PER_GENERATION = 1_000_000_000n;

/** The last block that one restore has kept of each shard. `timesMs` may be empty. */
export interface Cut {
  heights: readonly bigint[];
  timesMs: readonly bigint[];
}

export type RestoreDocument = { heights: (number | bigint)[]; shard_times_ms?: (number | bigint)[] };

/** Reads the `restores` of a genesis.json or of a response to /v1/network. */
export function parseCuts(restores: readonly RestoreDocument[], shardCount: number): Cut[] {
  return restores.map(({ heights, shard_times_ms: timesMs = [] }) => {
    if (!(heights.length >= shardCount) || ![0, heights.length].includes(timesMs.length)) {
      throw new RangeError(`each of restores must have one height per shard, at least ${shardCount}`);
    }
    return { heights: heights.map(BigInt), timesMs: timesMs.map(BigInt) };
  });
}

export function getGeneration(header: BlockHeader): number {
  return Number(header.epoch / EPOCHS_PER_GENERATION);
}

function isOutsideCuts(header: BlockHeader, cuts: readonly Cut[]): boolean {
  const { shard, height, ledger_time_ms: timeMs } = header;
  const generation = getGeneration(header);
  const isAfterCut = (cut: Cut) => height > (cut.heights[shard] ?? 0n) || timeMs > (cut.timesMs[shard] ?? timeMs);
  return height <= (cuts[generation - 1]?.heights[shard] ?? -1n) || cuts.slice(generation).some(isAfterCut);
}

export class Restores {
  /** The lowest certified height by shard and generation. */
  readonly #firstHeights = new Map<number, Map<number, bigint>>();

  /** Each source, such as genesis or a gateway, has a list of its own, so that none can take back a cut of another. */
  constructor(private readonly cutLists: readonly (readonly Cut[])[]) {}

  /** Returns a copy with a further source. */
  addCuts(cuts: readonly Cut[]): Restores {
    const restores = new Restores([...this.cutLists, cuts]);
    for (const [shard, heights] of this.#firstHeights) restores.#firstHeights.set(shard, new Map(heights));
    return restores;
  }

  /** A block of a later generation proves that those of earlier ones are discarded from its height on. */
  addCertifiedHeader(header: BlockHeader): void {
    const generation = getGeneration(header);
    const heights = this.#firstHeights.get(header.shard) ?? new Map<number, bigint>();
    if (generation > 0 && header.height <= (heights.get(generation) ?? header.height)) {
      this.#firstHeights.set(header.shard, heights.set(generation, header.height));
    }
  }

  isDiscarded(header: BlockHeader): boolean {
    return (
      this.cutLists.some((cuts) => isOutsideCuts(header, cuts)) ||
      [...(this.#firstHeights.get(header.shard) ?? [])].some(
        ([generation, height]) => generation > getGeneration(header) && header.height >= height,
      )
    );
  }
}
