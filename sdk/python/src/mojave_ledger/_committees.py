"""The committee records that follow from a genesis.json and from handovers, and the headers that a restore has kept."""

import hashlib
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Self

from . import _wire
from ._codec import convert_json, encode_value
from ._ed25519 import verify_signature
from ._restores import get_generation
from .errors import LedgerError
from .operations import Digest
from .signing import build_signed_message

_COMMITTEE_ENDED_TAG = b"\x0c"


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
        quorum = 2 * ((len(members) - 1) // 3) + 1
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


class Committees:
    """`document` must be the user's genesis.json. A gateway's list of restores could admit the blocks of a drill."""

    def __init__(self, genesis: _wire.Genesis, network_id: Digest, document: dict[str, Any] | None = None) -> None:
        restores = (document or {}).get("restores", [])
        handovers = [convert_json(_wire.Handover, value) for value in (document or {}).get("handovers", [])]
        self._genesis_shard_count = len(genesis.committees)
        self._manifest: list[_wire.ShardManifest] = []
        # Indexed by generation, shard, and the number of earlier handovers.
        self._terms = [[[Term(committee, network_id)] for committee in genesis.committees]]
        for generation in range(len(restores) + 1):
            for handover in handovers:
                header = handover.certificate.header
                is_kept = all(header.height <= restore["heights"][header.shard] for restore in restores[generation:])
                if get_generation(header) == generation and is_kept:
                    self.add_handover(handover, is_trusted=True)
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

    def add_handover(self, handover: _wire.Handover, *, is_trusted: bool = False) -> bool:
        """Returns whether it was new. Raises `ValueError` unless the newest known committee has certified it."""
        certificate, header = handover.certificate, handover.certificate.header
        if get_generation(header) != len(self._terms) - 1:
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
            raise ValueError(f"shard {shard} is not in genesis")
        if generation >= len(self._terms) and (self._manifest or len(shards[shard]) > 1):
            raise ValueError(describe_unknown_generation(generation))
        return shards[shard]

    def get_control_committee(self, height: int) -> _wire.Committee:
        """Returns that of shard 0 at `height`, which may precede a handover or a restore."""
        terms = [term for shards in self._terms for term in shards[0]]
        return next((term for term in reversed(terms) if term.first_height <= height), terms[0]).committee

    def is_superseded(self, shard: int, height: int) -> bool:
        """Returns whether a handover has ended the committee that signs at `height` since the last restore."""
        terms = self._get_terms(shard, len(self._terms) - 1)
        return len(terms) > 1 and height < terms[-1].first_height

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
        """Returns those of the newest restore, if they include the height of `header`."""
        tree = self._manifest[header.shard].kept_headers if header.shard < len(self._manifest) else None
        return tree if tree and tree.first_height <= header.height <= tree.last.height else None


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
