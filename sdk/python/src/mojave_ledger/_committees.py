"""The committee records that follow from a genesis.json and from handovers, and the headers that a restore has kept."""

import hashlib
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Self

from . import _wire
from ._codec import Reader, convert_json, encode_value, read_value
from ._ed25519 import verify_signature
from ._restores import get_generation
from .errors import LedgerError
from .operations import Digest
from .signing import build_signed_message

_COMMITTEE_ENDED_TAG = b"\x0c"
# The start of a list whose only change is `AddShard`. It follows a proposal's network id, number and expiry.
_ADD_SHARD_PREFIX = b"\1\0\0\0\7"
_PROPOSAL_HEADER_BYTES = 48


@dataclass(frozen=True, slots=True)
class KeptHeader:
    """The gateway's response with an encoded `HeaderPath`."""

    path: str


def _compute_root(path: _wire.HeaderPath) -> bytes:
    node = hashlib.sha256(b"\0" + bytes.fromhex(path.header_hash)).digest()
    for level, sibling in enumerate(map(bytes.fromhex, path.siblings)):
        node = hashlib.sha256(b"\1" + (sibling + node if path.height >> level & 1 else node + sibling)).digest()
    return node


def hash_header(header: _wire.BlockHeader) -> bytes:
    return hashlib.sha256(b"mojave/header:" + encode_value(header)).digest()


def _encode_list(values: Sequence[Any]) -> bytes:
    return len(values).to_bytes(4, "little") + b"".join(map(encode_value, values))


def _hash_tagged(tag: bytes, data: bytes) -> Digest:
    return hashlib.sha256(tag + data).hexdigest()


def _get_quorum(committee: _wire.Committee) -> int:
    return 2 * ((len(committee.validators) - 1) // 3) + 1


def _create_committee(members: Sequence[_wire.Member]) -> _wire.Committee:
    return _wire.Committee([_wire.ValidatorInfo(member.public_key, member.coin_key) for member in members])


@dataclass(frozen=True, slots=True)
class Term:
    """One committee of a shard, up to the handover or restore that ends it."""

    committee: _wire.Committee
    signing_id: Digest
    first_height: int = 1
    # The ledger time of its predecessor's last block, if that has handed over to it.
    handover_time_ms: int = 0

    @classmethod
    def from_record(cls, record: _wire.CommitteeRecord, handover_time_ms: int = 0) -> Self:
        signing_id = _hash_tagged(b"mojave/committee:", encode_value(record))
        return cls(record.committee, signing_id, record.first_height, handover_time_ms)

    def has_signed(self, certificate: _wire.Certificate) -> bool:
        """Returns whether the signatures are valid. Raises `ValueError` for any other defect."""
        members = self.committee.validators
        quorum = _get_quorum(self.committee)
        signers = [member for index, member in enumerate(members) if certificate.signers >> index & 1]
        if not len(signers) == len(certificate.signatures) == quorum or certificate.signers >> len(members):
            raise ValueError(f"a certificate needs exactly {quorum} signatures of distinct committee members")
        header_hash = hash_header(certificate.header)
        for descendant in certificate.descendants:
            if descendant.parent != header_hash.hex():
                raise ValueError("a header does not match the parent hash of its successor")
            header_hash = hash_header(descendant)
        message = build_signed_message(b"mojave/block", self.signing_id, header_hash)
        return all(
            verify_signature(bytes.fromhex(signer.public_key), message, bytes.fromhex(signature))
            for signer, signature in zip(signers, certificate.signatures, strict=True)
        )


@dataclass(frozen=True, slots=True)
class Addition:
    """A proposal that has added a shard."""

    digest: Digest
    shard: _wire.ShardAddition
    approvals: Sequence[_wire.Approval] = ()

    @classmethod
    def from_json(cls, signed: dict[str, Any], governance: dict[str, Any]) -> Self:
        proposal = signed["proposal"]
        shard = convert_json(_wire.ShardAddition, proposal["changes"][0]["add_shard"])
        applied_digests = governance.get("applied_digests", [])
        # Its addresses may be edited. In a copied network, it has no approvals and is not the applied proposal.
        if signed.get("approvals") and proposal["number"] < len(applied_digests):
            return cls(applied_digests[proposal["number"]], shard)
        numbers = b"".join(proposal[name].to_bytes(8, "little") for name in ("number", "expires_at_ms"))
        data = bytes.fromhex(proposal["network_id"]) + numbers + _ADD_SHARD_PREFIX + encode_value(shard)
        return cls(_hash_tagged(b"mojave/proposal:", data), shard)

    @classmethod
    def decode(cls, data: bytes) -> Self:
        """Reads a `SignedProposal`."""
        reader = Reader(data)
        if not reader.read_bytes(_PROPOSAL_HEADER_BYTES + len(_ADD_SHARD_PREFIX)).endswith(_ADD_SHARD_PREFIX):
            raise ValueError("a proposal in applied_additions adds no shard")
        shard = read_value(_wire.ShardAddition, reader)
        digest = _hash_tagged(b"mojave/proposal:", data[: reader.offset])
        count = int.from_bytes(reader.read_bytes(4), "little")
        return cls(digest, shard, [read_value(_wire.Approval, reader) for _ in range(count)])

    def is_applied_by(self, committee: _wire.Committee, network_id: Digest) -> bool:
        """The approvals of the proposal do not count, since an abandoned one has them too."""
        message = build_signed_message(b"mojave/applied-addition", network_id, bytes.fromhex(self.digest))
        signatures = {approval.key: bytes.fromhex(approval.signature) for approval in self.approvals}
        keys = {member.public_key for member in committee.validators} & signatures.keys()
        return sum(verify_signature(bytes.fromhex(key), message, signatures[key]) for key in keys) >= _get_quorum(
            committee
        )


@dataclass(frozen=True, slots=True)
class SourceCoin:
    """The coin of shard 0 in a network that `restore --as-new-network` has copied."""

    network_id: Digest
    first_height: int
    last_height: int
    committee: _wire.Committee


class Committees:
    """`document` must be the user's genesis.json. A gateway's list of restores could admit the blocks of a drill."""

    def __init__(self, genesis: _wire.Genesis, network_id: Digest, document: dict[str, Any] | None = None) -> None:
        restores = (document or {}).get("restores", [])
        handovers = [convert_json(_wire.Handover, value) for value in (document or {}).get("handovers", [])]
        governance = (document or {}).get("governance") or {}
        additions = [Addition.from_json(signed, governance) for signed in governance.get("additions", [])]
        self._source_coins = [convert_json(SourceCoin, value) for value in (document or {}).get("source_coins", [])]
        self._retired_shards = {int(shard) for shard in governance.get("retired_shards", {})}
        self._network_id = network_id
        self._genesis_shard_count = len(genesis.committees)
        self._manifest: list[_wire.ShardManifest] = []
        # Indexed by generation, shard, and the number of earlier handovers.
        self._terms = [[[Term(committee, network_id)] for committee in genesis.committees]]
        for generation in range(len(restores) + 1):
            for addition in filter(self._is_next_shard, additions):
                self._add_shard(addition)
            for handover in handovers:
                header = handover.certificate.header
                if get_generation(header) != generation:
                    continue
                is_kept = all(header.height <= restore["heights"][header.shard] for restore in restores[generation:])
                if is_kept:
                    self._add_handover(handover, is_trusted=True)
            if generation < len(restores):
                self._add_restore(restores[generation], network_id)

    def _add_restore(self, restore: dict[str, Any], network_id: Digest) -> None:
        self._manifest = [convert_json(_wire.ShardManifest, shard) for shard in restore.get("manifest", [])]
        last_terms = [terms[-1] for terms in self._terms[-1]]
        if len(self._manifest) not in (0, len(last_terms)):
            raise ValueError(f"the manifest of a restore must have {len(last_terms)} shards")
        link = _hash_tagged(b"mojave/manifest:", _encode_list(self._manifest))

        def create_term(shard: int, last: Term) -> Term:
            record = _wire.CommitteeRecord(shard, last.committee, restore["heights"][shard] + 1, last.signing_id, link)
            return Term.from_record(record) if self._manifest else Term(last.committee, network_id)

        self._terms.append([[create_term(shard, last)] for shard, last in enumerate(last_terms)])

    def _is_next_shard(self, addition: Addition) -> bool:
        start = addition.shard.start
        return (start.generation, start.shard) == (len(self._terms) - 1, len(self._terms[-1]))

    def _add_shard(self, addition: Addition) -> None:
        shard, committee = addition.shard.start.shard, _create_committee(addition.shard.members)
        record = _wire.CommitteeRecord(shard, committee, 1, self._network_id, addition.digest)
        # Another thread may have added it meanwhile.
        self._terms[-1][shard : shard + 1] = [[Term.from_record(record)]]

    def add_links(self, handovers: Sequence[_wire.Handover], additions: Sequence[Addition]) -> bool:
        """Verifies and adds what a gateway lists. Returns whether a handover was new."""
        results = [self._add_handover(handover) for handover in handovers]
        # Keys that are known to be retired must not add a shard.
        shards = set(range(self._genesis_shard_count)) - self._retired_shards
        committees = [self._terms[-1][shard][-1].committee for shard in shards]
        for addition in filter(self._is_next_shard, additions):
            # Its signers may have handed over just now, so a later call tries again.
            if any(addition.is_applied_by(committee, self._network_id) for committee in committees):
                self._add_shard(addition)
        return any(results + [self._add_handover(handover) for handover in handovers])

    def _add_handover(self, handover: _wire.Handover, *, is_trusted: bool = False) -> bool:
        """Returns whether it was new. Raises `ValueError` unless the newest known committee has certified it."""
        certificate, header = handover.certificate, handover.certificate.header
        if get_generation(header) != len(self._terms) - 1 or header.shard >= len(self._terms[-1]):
            return False
        terms = self._get_terms(header.shard, get_generation(header))
        last = terms[-1]
        if header.height < last.first_height:
            return False
        events = b"\1\0\0\0" + _COMMITTEE_ENDED_TAG + _encode_list(handover.members)
        if (
            certificate.descendants
            or header.events_hash != _hash_tagged(b"mojave/events:", events)
            or len(handover.members) != len(last.committee.validators)
            or not (is_trusted or last.has_signed(certificate))
        ):
            raise ValueError(f"the handover at height {header.height} of shard {header.shard} is invalid")
        link = _hash_tagged(b"mojave/handover:", hash_header(header))
        committee = _create_committee(handover.members)
        record = _wire.CommitteeRecord(header.shard, committee, header.height + 1, last.signing_id, link)
        term, index = Term.from_record(record, header.ledger_time_ms), terms.index(last) + 1
        # Another thread may have added the same one meanwhile.
        terms[index : index + 1] = [term]
        return True

    def get_newest_record_hashes(self) -> list[Digest]:
        """Returns those with which the shards of genesis have started after the last restore."""
        first_terms = [terms[0] for terms in self._terms[-1][: self._genesis_shard_count]]
        return [term.signing_id for term in first_terms] if self._manifest else []

    def _get_terms(self, shard: int, generation: int) -> list[Term]:
        """No unknown restore may follow a manifest or a handover."""
        shards = self._terms[min(generation, len(self._terms) - 1)]
        if shard >= len(shards):
            raise ValueError(f"shard {shard} is unknown; connect to a gateway, or load a newer genesis.json")
        if generation >= len(self._terms) and (self._manifest or len(shards[shard]) > 1):
            raise ValueError(describe_unknown_generation(generation))
        return shards[shard]

    def list_draw_coins(self, height: int) -> list[tuple[Digest, _wire.Committee]]:
        """Returns the network id and the committee of shard 0 at `height`, and those of the networks copied to this."""
        terms = [term for shards in self._terms for term in shards[0]]
        committee = next((term for term in reversed(terms) if term.first_height <= height), terms[0]).committee
        sources = [coin for coin in self._source_coins if coin.first_height <= height <= coin.last_height]
        return [(self._network_id, committee), *((coin.network_id, coin.committee) for coin in sources)]

    def is_superseded(self, shard: int, height: int) -> bool:
        """Returns whether `shard` has retired, or a handover since the last restore has ended the term of `height`."""
        terms = self._get_terms(shard, len(self._terms) - 1)
        return shard in self._retired_shards or (len(terms) > 1 and height < terms[-1].first_height)

    def verify_certificate(self, certificate: _wire.Certificate) -> None:
        """Raises `ValueError` unless the committee of its height has signed it."""
        headers = [certificate.header, *certificate.descendants[-1:]]
        generation, height = max(map(get_generation, headers)), max(header.height for header in headers)
        terms = self._get_terms(certificate.header.shard, generation)
        index = sum(term.first_height <= height for term in terms[1:])
        if any(certificate.header.ledger_time_ms > term.handover_time_ms for term in terms[index + 1 : index + 2]):
            raise ValueError("the block is dated after the handover that has retired its signers")
        if not terms[index].has_signed(certificate):
            if generation >= len(self._terms):
                raise ValueError(describe_unknown_generation(generation))
            raise ValueError("a signature in the certificate is invalid")

    def find_kept_headers(self, header: _wire.BlockHeader) -> _wire.HeaderTree | None:
        """Returns those of the newest restore, if `header` precedes its cut. No path proves one before a gap."""
        tree = self._manifest[header.shard].kept_headers if header.shard < len(self._manifest) else None
        return tree if tree and header.height <= tree.last.height else None


def describe_unknown_generation(generation: int) -> str:
    return f"the block is from restore {generation}, whose manifest is not in the pinned genesis.json"


def get_kept_hash(tree: _wire.HeaderTree, height: int, path: _wire.HeaderPath | None) -> Digest:
    """Returns the hash of the header that `tree` has at `height`. Raises `missing_path` unless `path` proves it."""
    if (
        path is None
        or (path.height, len(path.siblings)) != (height, len(tree.last.siblings))
        or _compute_root(path) != _compute_root(tree.last)
    ):
        raise LedgerError("missing_path", "the block precedes a restore; `Ledger.verify_proof` fetches its path")
    return path.header_hash
