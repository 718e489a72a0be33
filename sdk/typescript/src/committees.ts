/** The committee records that follow from a genesis.json and from handovers, and the headers that a restore has kept. */

import { type Codec, decodeValue, defineList, encodeValue, Reader, u64, viewBytes } from "./codec.js";
import { buildSignedMessage, hashChildren, hashTagged, verifySignature } from "./crypto.js";
import { LedgerError } from "./errors.js";
import type { Digest } from "./operations.js";
import { getGeneration } from "./restores.js";
import * as wire from "./wire.js";

/** The start of a list whose only event is `CommitteeEnded`. */
const COMMITTEE_ENDED_PREFIX = Uint8Array.of(1, 0, 0, 0, 12);
/** The start of a list whose only change is `AddShard`. It follows a proposal's network id, number and expiry. */
const ADD_SHARD_PREFIX = Buffer.of(1, 0, 0, 0, 7);
const PROPOSAL_HEADER_BYTES = 48;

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

function describeUnknownGeneration(generation: number): string {
  return `the block is from restore ${generation}, whose manifest is not in the pinned genesis.json`;
}

/** Returns the hash of the header that `tree` has at `height`. Throws `missing_path` unless `path` proves it. */
export function getKeptHash(tree: wire.HeaderTree, height: bigint, path: wire.HeaderPath | null): Digest {
  const hasSameShape = path?.height === height && path.siblings.length === tree.last.siblings.length;
  if (hasSameShape && computeRoot(path) === computeRoot(tree.last)) return path.header_hash;
  throw new LedgerError("missing_path", "the block precedes a restore; `Ledger.verifyProof` fetches its path");
}

export function hashHeader(header: wire.BlockHeader): Digest {
  return hashTagged("mojave/header:", encodeValue(wire.blockHeader, header));
}

/** The round trip gives each integer of a JSON document its declared type. */
function convertJson<T>(codec: Codec<T>, value: T): T {
  return decodeValue(codec, viewBytes(encodeValue(codec, value)));
}

/** One committee of a shard, up to the handover or restore that ends it. */
interface Term {
  committee: wire.Committee;
  signingId: Digest;
  firstHeight: bigint;
  /** The ledger time of its predecessor's last block, if that has handed over to it. */
  handoverTimeMs: bigint;
}

function createTerm(record: wire.CommitteeRecord, handoverTimeMs = 0n): Term {
  const signingId = hashTagged("mojave/committee:", encodeValue(wire.committeeRecord, record));
  return { committee: record.committee, signingId, firstHeight: record.first_height, handoverTimeMs };
}

function getQuorum(memberCount: number): number {
  return 2 * Math.floor((memberCount - 1) / 3) + 1;
}

function createCommittee(members: readonly wire.Member[]): wire.Committee {
  return { validators: members.map(({ public_key, coin_key }) => ({ public_key, coin_key })) };
}

/** Returns whether the signatures are valid. Throws for any other defect. */
function hasSigned({ committee: { validators }, signingId }: Term, certificate: wire.Certificate): boolean {
  const { header, descendants, signers, signatures } = certificate;
  const quorum = getQuorum(validators.length);
  const members = validators.filter((_, index) => (signers >>> index) & 1);
  if (members.length !== quorum || signatures.length !== quorum || signers >= 2 ** validators.length) {
    throw new RangeError(`a certificate needs exactly ${quorum} signatures of distinct committee members`);
  }
  let headerHash = hashHeader(header);
  for (const descendant of descendants) {
    if (descendant.parent !== headerHash)
      throw new RangeError("a header does not match the parent hash of its successor");
    headerHash = hashHeader(descendant);
  }
  const message = buildSignedMessage("mojave/block", signingId, headerHash);
  return members.every(({ public_key }, index) =>
    verifySignature(public_key, message, Buffer.from(signatures[index] ?? "", "hex")),
  );
}

/** A proposal that has added a shard. */
interface Addition {
  digest: Digest;
  shard: wire.ShardAddition;
  approvals: readonly wire.Approval[];
}

interface TrustedProposal {
  network_id: Digest;
  number: bigint;
  expires_at_ms: bigint;
  changes: [{ add_shard: wire.ShardAddition }];
}

interface TrustedAddition {
  proposal: TrustedProposal;
  approvals?: readonly unknown[];
}

function convertAddition({ proposal, approvals }: TrustedAddition, appliedDigests: readonly Digest[] = []): Addition {
  const { network_id, number, expires_at_ms, changes } = proposal;
  const [change] = changes;
  // Its addresses may be edited. In a copy of a network, it has no approvals and another digest than the applied one.
  const appliedDigest = approvals?.length ? appliedDigests[Number(number)] : undefined;
  const numbers = [number, expires_at_ms].map((value) => encodeValue(u64, value));
  const shard = encodeValue(wire.shardAddition, change.add_shard);
  const data = Buffer.concat([Buffer.from(network_id, "hex"), ...numbers, ADD_SHARD_PREFIX, shard]);
  return {
    digest: appliedDigest ?? hashTagged("mojave/proposal:", data),
    shard: convertJson(wire.shardAddition, change.add_shard),
    approvals: [],
  };
}

/** Reads a `SignedProposal`. */
export function decodeAddition(data: Buffer): Addition {
  const start = PROPOSAL_HEADER_BYTES + ADD_SHARD_PREFIX.length;
  if (!data.subarray(PROPOSAL_HEADER_BYTES, start).equals(ADD_SHARD_PREFIX)) {
    throw new RangeError("a proposal in applied_additions adds no shard");
  }
  const reader = new Reader(data.subarray(start));
  const shard = wire.shardAddition.read(reader);
  const digest = hashTagged("mojave/proposal:", data.subarray(0, start + reader.offset));
  return { digest, shard, approvals: defineList(wire.approval).read(reader) };
}

/** The approvals of the proposal do not count, since an abandoned one has them too. */
function isAppliedBy({ digest, approvals }: Addition, { validators }: wire.Committee, networkId: Digest): boolean {
  const message = buildSignedMessage("mojave/applied-addition", networkId, digest);
  const hasApproved = ({ public_key }: wire.ValidatorInfo) => {
    const approval = approvals.find(({ key }) => key === public_key);
    return approval && verifySignature(public_key, message, Buffer.from(approval.signature, "hex"));
  };
  return validators.filter(hasApproved).length >= getQuorum(validators.length);
}

/** What a genesis.json has beyond the network id. */
/** The coin of shard 0 in a network that `restore --as-new-network` has copied. */
interface SourceCoin {
  network_id: Digest;
  first_height: bigint;
  last_height: bigint;
  committee: wire.Committee;
}

export interface TrustedDocument {
  source_coins?: readonly SourceCoin[];
  restores?: readonly TrustedRestore[];
  handovers?: readonly wire.Handover[];
  governance?: {
    additions?: readonly TrustedAddition[];
    applied_digests?: readonly Digest[];
    retired_shards?: Record<string, unknown>;
  } | null;
}

export class Committees {
  /** A certificate that was valid before the last one may be invalid now. */
  handoverCount = 0;
  readonly #networkId: Digest;
  readonly #genesisShardCount: number;
  readonly #retiredShards: Set<number>;
  readonly #sourceCoins: readonly SourceCoin[];
  #manifest: wire.ShardManifest[] = [];
  /** Indexed by generation, shard, and the number of earlier handovers. */
  readonly #terms: Term[][][];

  /** `document` must be the user's genesis.json. A gateway's list of restores could admit the blocks of a drill. */
  constructor(genesis: wire.Genesis, networkId: Digest, document: TrustedDocument = {}) {
    const { restores = [], handovers = [] } = document;
    const createFirstTerm = (committee: wire.Committee) => ({
      committee,
      signingId: networkId,
      firstHeight: 1n,
      handoverTimeMs: 0n,
    });
    const appliedDigests = document.governance?.applied_digests;
    const additions = (document.governance?.additions ?? []).map((signed) => convertAddition(signed, appliedDigests));
    this.#retiredShards = new Set(Object.keys(document.governance?.retired_shards ?? {}).map(Number));
    this.#networkId = networkId;
    this.#genesisShardCount = genesis.committees.length;
    this.#sourceCoins = document.source_coins ?? [];
    this.#terms = [genesis.committees.map((committee) => [createFirstTerm(committee)])];
    for (let generation = 0; generation <= restores.length; generation++) {
      for (const addition of additions) if (this.#isNextShard(addition)) this.#addShard(addition);
      for (const handover of handovers.map((value) => convertJson(wire.handover, value))) {
        const { header } = handover.certificate;
        const isKept = restores
          .slice(generation)
          .every(({ heights }) => header.height <= (heights[header.shard] ?? 0n));
        if (getGeneration(header) === generation && isKept) this.#addHandover(handover, true);
      }
      const restore = restores[generation];
      if (restore) this.#addRestore(restore);
    }
  }

  #addRestore({ heights, manifest = [] }: TrustedRestore): void {
    const lastTerms = (this.#terms.at(-1) ?? []).flatMap((terms) => terms.slice(-1));
    if (![0, lastTerms.length].includes(manifest.length)) {
      throw new RangeError(`the manifest of a restore must have ${lastTerms.length} shards`);
    }
    this.#manifest = manifest.map((shard) => convertJson(wire.shardManifest, shard));
    const link = hashTagged("mojave/manifest:", encodeValue(defineList(wire.shardManifest), this.#manifest));
    const continueTerm = (last: Term, shard: number): Term[] => {
      const { committee, signingId: previous } = last;
      const record = { shard, committee, first_height: (heights[shard] ?? 0n) + 1n, previous, link };
      return [manifest.length > 0 ? createTerm(record) : last];
    };
    this.#terms.push(lastTerms.map(continueTerm));
  }

  #isNextShard({ shard: { start } }: Addition): boolean {
    return start.generation === this.#terms.length - 1 && start.shard === this.#terms.at(-1)?.length;
  }

  #addShard({ digest: link, shard: { start, members } }: Addition): void {
    const record = {
      shard: start.shard,
      committee: createCommittee(members),
      first_height: 1n,
      previous: this.#networkId,
      link,
    };
    this.#terms.at(-1)?.push([createTerm(record)]);
  }

  /** Verifies and adds what a gateway lists. */
  addLinks(handovers: readonly wire.Handover[], additions: readonly Addition[]): void {
    for (const handover of handovers) this.#addHandover(handover);
    // Keys that are known to be retired must not add a shard.
    const newestTerms = (this.#terms.at(-1) ?? [])
      .slice(0, this.#genesisShardCount)
      .flatMap((terms, shard) => (this.#retiredShards.has(shard) ? [] : terms.slice(-1)));
    for (const addition of additions) {
      // Its signers may have handed over just now, so a later call tries again.
      const hasApplied = ({ committee }: Term) => isAppliedBy(addition, committee, this.#networkId);
      if (this.#isNextShard(addition) && newestTerms.some(hasApplied)) this.#addShard(addition);
    }
    for (const handover of handovers) this.#addHandover(handover);
  }

  /** Ignores a known one, and one of an unknown shard. Throws unless the newest known committee has certified it. */
  #addHandover({ certificate, members }: wire.Handover, isTrusted = false): void {
    const { header, descendants } = certificate;
    if (getGeneration(header) !== this.#terms.length - 1) return;
    const terms = this.#terms.at(-1)?.[header.shard] ?? [];
    const last = terms.at(-1);
    if (!last || header.height < last.firstHeight) return;
    const events = Buffer.concat([COMMITTEE_ENDED_PREFIX, encodeValue(defineList(wire.member), members)]);
    if (
      descendants.length > 0 ||
      header.events_hash !== hashTagged("mojave/events:", events) ||
      members.length !== last.committee.validators.length ||
      !(isTrusted || hasSigned(last, certificate))
    ) {
      throw new RangeError(`the handover at height ${header.height} of shard ${header.shard} is invalid`);
    }
    const link = hashTagged("mojave/handover:", Buffer.from(hashHeader(header), "hex"));
    const record = {
      shard: header.shard,
      committee: createCommittee(members),
      first_height: header.height + 1n,
      previous: last.signingId,
      link,
    };
    terms.push(createTerm(record, header.ledger_time_ms));
    this.handoverCount++;
  }

  /** Returns those with which the shards of genesis have started after the last restore. */
  getNewestRecordHashes(): readonly Digest[] {
    const shards = this.#manifest.length > 0 ? (this.#terms.at(-1) ?? []) : [];
    return shards.slice(0, this.#genesisShardCount).flatMap((terms) => terms[0]?.signingId ?? []);
  }

  /** No unknown restore may follow a manifest or a handover. */
  #getTerms(shard: number, generation: number): Term[] {
    const terms = (this.#terms[generation] ?? this.#terms.at(-1))?.[shard];
    if (!terms) throw new RangeError(`shard ${shard} is unknown; connect to a gateway, or load a newer genesis.json`);
    if (generation >= this.#terms.length && (this.#manifest.length > 0 || terms.length > 1)) {
      throw new RangeError(describeUnknownGeneration(generation));
    }
    return terms;
  }

  /** Returns the network id and the committee of shard 0 at `height`, and those of the networks copied to this one. */
  listDrawCoins(height: number): { network_id: Digest; committee: wire.Committee | undefined }[] {
    const terms = this.#terms.flatMap((shards) => shards[0] ?? []);
    const committee = (terms.filter(({ firstHeight }) => firstHeight <= height).at(-1) ?? terms[0])?.committee;
    const sources = this.#sourceCoins.filter((coin) => coin.first_height <= height && height <= coin.last_height);
    return [{ network_id: this.#networkId, committee }, ...sources];
  }

  /** Returns whether `shard` has retired, or a handover since the last restore has ended the term of `height`. */
  isSuperseded(shard: number, height: bigint): boolean {
    const laterTerms = this.#getTerms(shard, this.#terms.length - 1).slice(1);
    return this.#retiredShards.has(shard) || laterTerms.some(({ firstHeight }) => height < firstHeight);
  }

  /** Throws unless the committee of its height has signed it. */
  verifyCertificate(certificate: wire.Certificate): void {
    const { header, descendants } = certificate;
    const signed = descendants.at(-1) ?? header;
    const generation = Math.max(getGeneration(header), getGeneration(signed));
    const terms = this.#getTerms(header.shard, generation);
    const hasStarted = ({ firstHeight }: Term) => firstHeight <= signed.height || firstHeight <= header.height;
    const [term, successor] = terms.slice(terms.slice(1).filter(hasStarted).length);
    if (successor && header.ledger_time_ms > successor.handoverTimeMs) {
      throw new RangeError("the block is dated after the handover that has retired its signers");
    }
    if (term && hasSigned(term, certificate)) return;
    if (generation >= this.#terms.length) throw new RangeError(describeUnknownGeneration(generation));
    throw new RangeError("a signature in the certificate is invalid");
  }

  /** Returns those of the newest restore, if `header` precedes its cut. No path proves one before a gap. */
  findKeptHeaders({ shard, height }: wire.BlockHeader): wire.HeaderTree | null {
    const tree = this.#manifest[shard]?.kept_headers;
    return tree && height <= tree.last.height ? tree : null;
  }
}
