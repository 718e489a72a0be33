/** A pinned network, and the verification of outcomes against its committees. */

import { decodeValue, encodeValue, Reader, viewBytes } from "./codec.js";
import { Committees, decodeAddition, getKeptHash, hashHeader } from "./committees.js";
import { hashChildren, hashTagged } from "./crypto.js";
import { computeSeed, type Draw } from "./draws.js";
import { LedgerError } from "./errors.js";
import type { AccountId, Digest } from "./operations.js";
import { readTextFile } from "./platform.js";
import { parseCuts, type RestoreDocument, Restores } from "./restores.js";
import type { Outcome } from "./views.js";
import * as wire from "./wire.js";

const CERTIFICATE_CACHE_SIZE = 1024;
const SEED_CACHE_SIZE = 1024;
const MAX_MERKLE_DEPTH = 32;

export function computeNetworkId(genesis: Uint8Array): Digest {
  return hashTagged("mojave/genesis:", genesis);
}

function computeMerkleRoot(leaf: Uint8Array, { index, siblings }: wire.MerklePath): Digest {
  if (siblings.length > MAX_MERKLE_DEPTH || index >= 2 ** siblings.length) {
    throw new RangeError(`index ${index} does not fit a Merkle path of ${siblings.length} siblings`);
  }
  return siblings.reduce(
    (node, sibling, depth) => ((index >>> depth) & 1 ? hashChildren(sibling, node) : hashChildren(node, sibling)),
    hashTagged("\x00", leaf),
  );
}

/** `Buffer.from` alone would stop silently at the first invalid digit. */
function parseHex(text: string): Buffer {
  const bytes = Buffer.from(text, "hex");
  if (2 * bytes.length !== text.length) throw new RangeError("the proof is not hexadecimal");
  return bytes;
}

/** Runs `verify` and reports its failed checks as `invalid_proof`. */
function checkProof<T>(verify: () => T): T {
  try {
    return verify();
  } catch (error) {
    throw error instanceof RangeError ? new LedgerError("invalid_proof", error.message) : error;
  }
}

/** Returns the header of a well-formed `proof`, and the proof without its path. */
export function splitProof(proof: string): [wire.BlockHeader, string] {
  const reader = new Reader(parseHex(proof));
  const { header } = wire.certificate.read(reader);
  wire.entry.read(reader);
  wire.merklePath.read(reader);
  return [header, proof.slice(0, 2 * reader.offset)];
}

/** Built from an encoded genesis. Its `id` is the hash of those bytes. */
export class Network {
  readonly id: Digest;
  readonly registrar: AccountId;
  readonly feeAccount: AccountId;
  readonly feeBps: number;
  readonly createdAtMs: number;
  readonly recordRetentionMs: number;
  readonly maxIdLeadMs: number;
  readonly #genesis: wire.Genesis;
  #restores: Restores;
  #committees: Committees;
  /** By certificate, oldest first. */
  readonly #certifiedHeaders = new Map<string, wire.BlockHeader>();
  /** That of `#committees`, which copies share, when `#certifiedHeaders` was last used. */
  #handoverCount = 0;
  /** Each is the JSON of an event and its seed. */
  readonly #verifiedSeeds = new Set<string>();

  /** `restoredHeights` has, for each restore of the network, the last block that it has kept of each shard. */
  constructor(genesis: Uint8Array, restoredHeights: bigint[][] = []) {
    this.#restores = new Restores([restoredHeights.map((heights) => ({ heights, timesMs: [] }))]);
    this.id = computeNetworkId(genesis);
    this.#genesis = decodeValue(wire.genesis, viewBytes(genesis));
    this.#committees = new Committees(this.#genesis, this.id);
    this.registrar = this.#genesis.registrar;
    this.feeAccount = this.#genesis.fee_account;
    this.feeBps = this.#genesis.parameters.fee_bps;
    this.createdAtMs = Number(this.#genesis.created_at_ms);
    this.recordRetentionMs = Number(this.#genesis.parameters.record_retention_ms);
    this.maxIdLeadMs = Number(this.#genesis.parameters.max_id_lead_ms);
  }

  /** Reads a genesis.json. */
  static load(path: string): Network {
    return Network.parse(readTextFile(path));
  }

  /** Reads the text of a `genesis.json`. */
  static parse(json: string): Network {
    // `JSON.parse` would round 64-bit integers, so each number outside a string is wrapped first.
    const wrapInteger = (token: string): string => (token.startsWith('"') ? token : `{"integer":"${token}"}`);
    const text = json.replace(/"(?:[^"\\]|\\.)*"|\d+/g, wrapInteger);
    const genesis = JSON.parse(text, (_, value) => (value?.integer ? BigInt(value.integer) : value));
    if (genesis.format_version !== 1n) throw new RangeError(`format_version must be 1, got ${genesis.format_version}`);
    const network = new Network(encodeValue(wire.genesis, { protocol_version: 1, ...genesis }));
    network.#restores = new Restores([parseCuts(genesis.restores ?? [], genesis.committees.length)]);
    network.#committees = new Committees(network.#genesis, network.id, genesis);
    return network;
  }

  /** Returns a copy that also refuses what `restores`, from a gateway's /v1/network, have discarded. */
  withReportedRestores(restores: readonly RestoreDocument[], recordHashes: readonly Digest[] = []): Network {
    if (JSON.stringify(recordHashes) !== JSON.stringify(this.#committees.getNewestRecordHashes())) {
      throw new LedgerError(
        "wrong_network",
        "the gateway's genesis.json has another restore than the pinned one; pin the newest genesis.json " +
          "with Network.load, unless the gateway is outdated or serves a drill",
      );
    }
    const network = new Network(encodeValue(wire.genesis, this.#genesis));
    network.#committees = this.#committees;
    try {
      network.#restores = this.#restores.addCuts(parseCuts(restores, this.#genesis.committees.length));
    } catch {
      throw new LedgerError("invalid_response", "the response to /v1/network has malformed restores");
    }
    return network;
  }

  /** Verifies offline that the seed, if there is one, is the coin of the event. Throws the code `invalid_proof`. */
  verifyDraw({ event, seed }: Draw): void {
    const cacheKey = JSON.stringify([event, seed]);
    if (seed === null || this.#verifiedSeeds.has(cacheKey)) return;
    const coins = this.#committees.listDrawCoins(seed.closing_height);
    const isValid = coins.some(({ network_id, committee }, index) => {
      const keys = committee?.validators.map(({ coin_key }) => coin_key) ?? [];
      try {
        return checkProof(() => computeSeed(network_id, event, keys, seed.shares)) === seed.value;
      } catch (error) {
        if (index === coins.length - 1) throw error;
        return false;
      }
    });
    if (!isValid) throw new LedgerError("invalid_proof", "the seed is not the one that its shares give");
    if (this.#verifiedSeeds.size >= SEED_CACHE_SIZE) this.#verifiedSeeds.clear();
    this.#verifiedSeeds.add(cacheKey);
  }

  /** Verifies and adds the `handovers` and the `applied_additions` of a gateway's /v1/network. */
  addHandovers(handovers: readonly string[], additions: readonly string[] = []): void {
    try {
      this.#committees.addLinks(
        handovers.map((text) => decodeValue(wire.handover, parseHex(text))),
        additions.map((text) => decodeAddition(parseHex(text))),
      );
    } catch (error) {
      throw new LedgerError("invalid_response", `the response to /v1/network is invalid: ${error}`);
    }
  }

  /** Returns whether a known handover or retirement has ended the committee that has signed `outcome`. */
  isSuperseded({ shard, height }: Outcome): boolean {
    return this.#committees.isSuperseded(shard, BigInt(height));
  }

  /** Only the signatures are cached, because a restore may become known later. */
  #getCertifiedHeader(certificate: string): wire.BlockHeader {
    if (this.#handoverCount !== this.#committees.handoverCount) this.#certifiedHeaders.clear();
    this.#handoverCount = this.#committees.handoverCount;
    const header = this.#certifiedHeaders.get(certificate) ?? this.#verifyCertificate(certificate);
    if (this.#restores.isDiscarded(header)) throw new RangeError("a restore of the network has discarded the block");
    return header;
  }

  #verifyCertificate(text: string): wire.BlockHeader {
    const certificate = decodeValue(wire.certificate, parseHex(text));
    const { header } = certificate;
    this.#committees.verifyCertificate(certificate);
    this.#restores.addCertifiedHeader(header);
    this.#certifiedHeaders.set(text, header);
    for (const oldest of this.#certifiedHeaders.keys()) {
      if (this.#certifiedHeaders.size <= CERTIFICATE_CACHE_SIZE) break;
      this.#certifiedHeaders.delete(oldest);
    }
    return header;
  }

  /** Verifies `Outcome.proof` offline. Throws the code `invalid_proof`, or `missing_path` if it precedes a restore. */
  verifyProof(proof: string): Outcome {
    return checkProof(() => {
      const reader = new Reader(parseHex(proof));
      wire.certificate.read(reader);
      return this.verifyEntry(proof.slice(0, 2 * reader.offset), proof.slice(2 * reader.offset));
    });
  }

  /** Returns the ledger time that `certificate` proves. */
  verifyLedgerTimeMs(certificate: string): number {
    return checkProof(() => Number(this.#getCertifiedHeader(certificate).ledger_time_ms));
  }

  /** Verifies the two parts of a proof. Each certificate's signatures are checked once. */
  verifyEntry(certificate: string, provenEntry: string): Outcome {
    return checkProof(() => {
      const header = this.#getCertifiedHeader(certificate);
      const reader = new Reader(parseHex(provenEntry));
      const { sender, request_id, digest, step, status, seats } = wire.entry.read(reader);
      const leaf = reader.data.subarray(0, reader.offset);
      const path = wire.merklePath.read(reader);
      const headerPath = reader.offset < reader.data.length ? wire.headerPath.read(reader) : null;
      reader.requireEnd();
      if (computeMerkleRoot(leaf, path) !== header.entries_root)
        throw new RangeError("the entry is not in the certified block");
      const tree = this.#committees.findKeptHeaders(header);
      if (tree && getKeptHash(tree, header.height, headerPath) !== hashHeader(header))
        throw new RangeError("a restore of the network has discarded the block");
      const cartHop = step.type === "receipt" && step.value.type === "cart" ? step.value.value : null;
      // The replay of a cart's rejection has the index of the leg in `seats`.
      const isRejected = status.type === "rejected";
      const replayedIndex = isRejected && seats.length === 1 ? seats[0] : undefined;
      const legIndex = cartHop?.type === "rejection" ? cartHop.leg_index : replayedIndex;
      // That of a debit has a marker and the two halves of its amount there.
      const [marker, low = 0, high = 0] = seats;
      const replayedAmount = marker === 0xffff_ffff ? (BigInt(high) << 32n) | BigInt(low) : undefined;
      const amount = step.type === "receipt" && step.value.type === "debited" ? step.value.amount : replayedAmount;
      return {
        sender,
        request_id,
        digest,
        status: status.type,
        rejection: status.type === "rejected" ? status.value : null,
        seats: isRejected || replayedAmount !== undefined ? [] : seats,
        shard: header.shard,
        height: Number(header.height),
        ledger_time_ms: Number(header.ledger_time_ms),
        proof: certificate + provenEntry,
        ...(legIndex !== undefined && { leg_index: legIndex }),
        ...(amount !== undefined && { debited_amount: amount }),
      };
    });
  }
}
