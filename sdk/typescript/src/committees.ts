/** The committee records that follow from a genesis.json, and the headers that its newest restore has kept. */

import { decodeValue, defineList, encodeValue, viewBytes } from "./codec.js";
import { hashChildren, hashTagged } from "./crypto.js";
import { LedgerError } from "./errors.js";
import type { Digest } from "./operations.js";
import * as wire from "./wire.js";

export interface TrustedRestore {
  heights: bigint[];
  manifest?: wire.ShardManifest[];
}

function computeRoot({ height, header_hash: headerHash, siblings }: wire.HeaderPath): Digest {
  return siblings.reduce(
    (node, sibling, level) =>
      (height >> BigInt(level)) & 1n ? hashChildren(sibling, node) : hashChildren(node, sibling),
    hashTagged("\x00", Buffer.from(headerHash, "hex")),
  );
}

export function describeUnknownGeneration(generation: number): string {
  return `the block is from restore ${generation}, whose manifest is not in the pinned genesis.json`;
}

/** Returns the hash of the header that `tree` has at `height`. Throws `missing_path` unless `path` proves it. */
export function getKeptHash(tree: wire.HeaderTree, height: bigint, path: wire.HeaderPath | null): Digest {
  const hasSameShape = path?.height === height && path.siblings.length === tree.last.siblings.length;
  if (hasSameShape && computeRoot(path) === computeRoot(tree.last)) return path.header_hash;
  throw new LedgerError("missing_path", "the block precedes a restore; `Ledger.verifyProof` fetches its path");
}

export class Committees {
  readonly #networkId: Digest;
  readonly #manifest: wire.ShardManifest[] = [];
  /** Indexed by generation and then by shard. A generation without a manifest has none. */
  readonly #recordHashes: Digest[][] = [[]];

  /** `restores` must come from the user's genesis.json. A gateway's list could admit the blocks of a drill. */
  constructor(genesis: wire.Genesis, networkId: Digest, restores: readonly TrustedRestore[] = []) {
    this.#networkId = networkId;
    for (const { heights, manifest = [] } of restores) {
      if (![0, genesis.committees.length].includes(manifest.length)) {
        throw new RangeError(`the manifest of a restore must have ${genesis.committees.length} shards`);
      }
      // The round trip gives each integer of the JSON document its declared type.
      this.#manifest = manifest.map((shard) =>
        decodeValue(wire.shardManifest, viewBytes(encodeValue(wire.shardManifest, shard))),
      );
      const link = hashTagged("mojave/manifest:", encodeValue(defineList(wire.shardManifest), this.#manifest));
      const hashRecord = (committee: wire.Committee, shard: number): Digest => {
        const record: wire.CommitteeRecord = {
          shard,
          committee,
          first_height: (heights[shard] ?? 0n) + 1n,
          previous: this.getSigningId(shard, this.#recordHashes.length - 1),
          link,
        };
        return hashTagged("mojave/committee:", encodeValue(wire.committeeRecord, record));
      };
      this.#recordHashes.push(genesis.committees.slice(0, manifest.length).map(hashRecord));
    }
  }

  getNewestRecordHashes(): readonly Digest[] {
    return this.#recordHashes.at(-1) ?? [];
  }

  isKnown(generation: number): boolean {
    return generation < this.#recordHashes.length;
  }

  /** Returns what the blocks of `generation` are signed under. Only a restore without a manifest may be unknown. */
  getSigningId(shard: number, generation: number): Digest {
    if (!this.isKnown(generation) && this.#manifest.length > 0) {
      throw new RangeError(describeUnknownGeneration(generation));
    }
    return this.#recordHashes[generation]?.[shard] ?? this.#networkId;
  }

  /** Returns those of the newest restore, if they include the height of `header`. */
  findKeptHeaders({ shard, height }: wire.BlockHeader): wire.HeaderTree | null {
    const tree = this.#manifest[shard]?.kept_headers;
    return tree && tree.first_height <= height && height <= tree.last.height ? tree : null;
  }
}
