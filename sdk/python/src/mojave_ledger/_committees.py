"""The committee records that follow from a genesis.json, and the headers that its newest restore has kept."""

import hashlib
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from . import _wire
from ._codec import convert_json, encode_value
from .errors import LedgerError
from .operations import Digest


@dataclass(frozen=True, slots=True)
class KeptHeader:
    """The gateway's response with an encoded `HeaderPath`."""

    path: str


def _compute_root(path: _wire.HeaderPath) -> bytes:
    node = hashlib.sha256(b"\0" + bytes.fromhex(path.header_hash)).digest()
    for level, sibling in enumerate(map(bytes.fromhex, path.siblings)):
        node = hashlib.sha256(b"\1" + (sibling + node if path.height >> level & 1 else node + sibling)).digest()
    return node


class Committees:
    """`restores` must come from the user's genesis.json. A gateway's list could admit the blocks of a drill."""

    def __init__(self, genesis: _wire.Genesis, network_id: Digest, restores: Sequence[dict[str, Any]] = ()) -> None:
        self._network_id = network_id
        self._manifest: list[_wire.ShardManifest] = []
        # Indexed by generation and then by shard. A generation without a manifest has none.
        self._record_hashes: list[list[Digest]] = [[]]
        for restore in restores:
            self._manifest = [convert_json(_wire.ShardManifest, shard) for shard in restore.get("manifest", [])]
            if len(self._manifest) not in (0, len(genesis.committees)):
                raise ValueError(f"the manifest of a restore must have {len(genesis.committees)} shards")
            encoded_shards = [len(self._manifest).to_bytes(4, "little"), *map(encode_value, self._manifest)]
            link = hashlib.sha256(b"mojave/manifest:" + b"".join(encoded_shards)).hexdigest()
            records = [
                _wire.CommitteeRecord(shard, genesis.committees[shard], restore["heights"][shard] + 1, previous, link)
                for shard in range(len(self._manifest))
                for previous in [self.get_signing_id(shard, len(self._record_hashes) - 1)]
            ]
            self._record_hashes.append(
                [hashlib.sha256(b"mojave/committee:" + encode_value(record)).hexdigest() for record in records]
            )

    def get_newest_record_hashes(self) -> list[Digest]:
        return self._record_hashes[-1]

    def is_known(self, generation: int) -> bool:
        return generation < len(self._record_hashes)

    def get_signing_id(self, shard: int, generation: int) -> Digest:
        """Returns what the blocks of `generation` are signed under. No unknown restore may follow a manifest."""
        if not self.is_known(generation) and self._manifest:
            raise ValueError(describe_unknown_generation(generation))
        record_hashes = self._record_hashes[generation] if self.is_known(generation) else []
        return record_hashes[shard] if record_hashes else self._network_id

    def find_kept_headers(self, header: _wire.BlockHeader) -> _wire.HeaderTree | None:
        """Returns those of the newest restore, if they include the height of `header`."""
        tree = self._manifest[header.shard].kept_headers if self._manifest else None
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
