"""A pinned network, and the verification of outcomes against its committees."""

import copy
import functools
import hashlib
import json
import os
import struct
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Self

from . import _wire
from ._codec import Reader, convert_json, decode_value, encode_value, read_value
from ._committees import Addition, Committees, get_kept_hash, hash_header
from ._restores import Cut, Restores, parse_cuts
from .draws import Draw, compute_seed
from .errors import LedgerError
from .operations import Digest
from .views import Outcome

_CERTIFICATE_CACHE_SIZE = 1024
_MAX_MERKLE_DEPTH = 32


def compute_network_id(genesis: bytes) -> Digest:
    return hashlib.sha256(b"mojave/genesis:" + genesis).hexdigest()


def _compute_merkle_root(leaf: bytes, reader: Reader) -> Digest:
    """Reads the leaf's `MerklePath`, whose conversion to hexadecimal and back would cost as much as the hashes."""
    index, sibling_count = struct.unpack("<II", reader.read_bytes(8))
    if sibling_count > _MAX_MERKLE_DEPTH or index >> sibling_count:
        raise ValueError(f"index {index} does not fit a Merkle path of {sibling_count} siblings")
    node = hashlib.sha256(b"\0" + leaf).digest()
    for (sibling,) in struct.iter_unpack("32s", reader.read_bytes(32 * sibling_count)):
        node = hashlib.sha256(b"\1" + (sibling + node if index & 1 else node + sibling)).digest()
        index >>= 1
    return node.hex()


def split_proof(proof: bytes) -> tuple[_wire.BlockHeader, bytes]:
    """Returns the header of a well-formed `proof`, and the proof without its path."""
    reader = Reader(proof)
    header = read_value(_wire.Certificate, reader).header
    read_value(_wire.Entry, reader)
    read_value(_wire.MerklePath, reader)
    return header, proof[: reader.offset]


def _find_rejected_leg_index(entry: _wire.Entry) -> int | None:
    """`entry` is a rejection. The replay of that of a cart has the index in `seats`."""
    match entry.step:
        case _wire.ReceiptStep(_wire.CartReceiptBody(_wire.RejectionCartReceipt(leg_index))):
            return leg_index
    return entry.seats[0] if len(entry.seats) == 1 else None


def _split_debited_amount(entry: _wire.Entry) -> tuple[list[int], int | None]:
    """Returns the seats and the amount that a debit has taken. Its replay has a marker and two halves in `seats`."""
    match entry.step, entry.seats:
        case _wire.ReceiptStep(_wire.DebitedReceiptBody(amount)), seats:
            return seats, amount
        case _, [0xFFFF_FFFF, low, high]:
            return [], high << 32 | low
    return entry.seats, None


class Network:
    """Built from an encoded genesis. Its `id` is the hash of those bytes.

    `restored_heights` has, for each restore of the network, the last block that it has kept of each shard. Only `load`
    reads the manifests of restores.
    """

    def __init__(self, genesis: bytes, restored_heights: Sequence[Sequence[int]] = ()) -> None:
        self._restores = Restores([Cut(heights, []) for heights in restored_heights])
        self.id: Digest = compute_network_id(genesis)
        self._genesis = decode_value(_wire.Genesis, genesis)
        self._committees = Committees(self._genesis, self.id)
        self.registrar = self._genesis.registrar
        self.fee_account = self._genesis.fee_account
        self.fee_bps = self._genesis.parameters.fee_bps
        self.created_at_ms = self._genesis.created_at_ms
        self.parameters = self._genesis.parameters
        self._get_signed_header = functools.lru_cache(_CERTIFICATE_CACHE_SIZE)(self._verify_certificate)

    def __reduce__(self) -> tuple[type[Self], tuple[bytes], dict[str, object]]:
        return (
            type(self),
            (encode_value(self._genesis),),
            {"_restores": self._restores, "_committees": self._committees},
        )

    def _with_reported_restores(self, document: dict[str, Any]) -> Self:
        """Returns a copy that also refuses what the restores in a response to /v1/network have discarded."""
        if document.get("committee_records", []) != self._committees.get_newest_record_hashes():
            raise LedgerError(
                "wrong_network",
                "the gateway's genesis.json has another restore than the pinned one; pin the newest genesis.json "
                "with Network.load, unless the gateway is outdated or serves a drill",
            )
        network = copy.deepcopy(self)
        try:
            network._restores.add_cuts(parse_cuts(document, len(self._genesis.committees)))
        except (KeyError, TypeError, ValueError):
            raise LedgerError("invalid_response", "the response to /v1/network has malformed restores") from None
        network._add_handovers(document)
        return network

    def _add_handovers(self, document: dict[str, Any]) -> None:
        """Verifies and adds the handovers and the new shards in a response to /v1/network."""
        try:
            handovers = [decode_value(_wire.Handover, bytes.fromhex(text)) for text in document.get("handovers", [])]
            additions = [Addition.decode(bytes.fromhex(text)) for text in document.get("applied_additions", [])]
            if self._committees.add_links(handovers, additions):
                self._get_signed_header.cache_clear()
        except (TypeError, ValueError) as error:
            raise LedgerError("invalid_response", f"the response to /v1/network is invalid: {error}") from None

    def is_superseded(self, outcome: Outcome) -> bool:
        """Returns whether a known handover or retirement has ended the committee that has signed `outcome`."""
        return self._committees.is_superseded(outcome.shard, outcome.height)

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> Self:
        """Reads a genesis.json."""
        document = {"protocol_version": 1, **json.loads(Path(path).read_bytes())}
        if document.get("format_version") != 1:
            raise ValueError(f"format_version must be 1, got {document.get('format_version')}")
        try:
            network = cls(encode_value(convert_json(_wire.Genesis, document)))
            network._restores.add_cuts(parse_cuts(document, len(network._genesis.committees)))
            network._committees = Committees(network._genesis, network.id, document)
            return network
        except KeyError as error:
            raise ValueError(f"{path} has no field {error}") from None

    def _get_certified_header(self, certificate: bytes) -> _wire.BlockHeader:
        # Only the signatures are cached, because a restore may become known later.
        header = self._get_signed_header(certificate)
        if self._restores.is_discarded(header):
            raise ValueError("a restore of the network has discarded the block")
        return header

    def _verify_certificate(self, data: bytes) -> _wire.BlockHeader:
        certificate = decode_value(_wire.Certificate, data)
        header = certificate.header
        self._committees.verify_certificate(certificate)
        self._restores.add_certified_header(header)
        return header

    def verify_ledger_time_ms(self, certificate: bytes) -> int:
        """Returns the ledger time that `certificate` proves. Raises the code `invalid_proof`."""
        try:
            return self._get_certified_header(certificate).ledger_time_ms
        except ValueError as error:
            raise LedgerError("invalid_proof", str(error)) from None

    def verify_draw(self, draw: Draw) -> None:
        """Verifies offline that the seed, if any, is the coin of the event. Raises the code `invalid_proof`."""
        if draw.seed is None:
            return
        for network_id, committee in self._committees.list_draw_coins(draw.seed.closing_height):
            keys = tuple(validator.coin_key for validator in committee.validators)
            try:
                if compute_seed(network_id, draw.event, keys, tuple(draw.seed.shares)) == draw.seed.value:
                    return
                message = "the seed is not the one that its shares give"
            except ValueError as error:
                message = str(error)
        raise LedgerError("invalid_proof", message)

    def verify_proof(self, proof: bytes) -> Outcome:
        """Verifies `Outcome.proof` offline. Raises the code `invalid_proof`, or `missing_path` after a restore."""
        reader = Reader(proof)
        try:
            read_value(_wire.Certificate, reader)
        except ValueError as error:
            raise LedgerError("invalid_proof", str(error)) from None
        return self.verify_entry(proof[: reader.offset], proof[reader.offset :])

    def verify_entry(self, certificate: bytes, proven_entry: bytes) -> Outcome:
        """Verifies the two parts of a proof. Each certificate's signatures are checked once."""
        try:
            header = self._get_certified_header(certificate)
            reader = Reader(proven_entry)
            entry = read_value(_wire.Entry, reader)
            root = _compute_merkle_root(proven_entry[: reader.offset], reader)
            path = read_value(_wire.HeaderPath, reader) if reader.offset < len(proven_entry) else None
            reader.require_end()
            if root != header.entries_root:
                raise ValueError("the entry is not in the certified block")
            tree = self._committees.find_kept_headers(header)
            if tree and get_kept_hash(tree, header.height, path) != hash_header(header).hex():
                raise ValueError("a restore of the network has discarded the block")
        except ValueError as error:
            raise LedgerError("invalid_proof", str(error)) from None
        rejection = entry.status.value if isinstance(entry.status, _wire.RejectedStatus) else None
        is_saved = isinstance(entry.status, _wire.SavedStatus)
        seats, debited_amount = _split_debited_amount(entry)
        return Outcome(
            sender=entry.sender,
            request_id=entry.request_id,
            digest=entry.digest,
            status="rejected" if rejection else "saved" if is_saved else "settled",
            rejection=rejection,
            seats=[] if rejection else seats,
            shard=header.shard,
            height=header.height,
            ledger_time_ms=header.ledger_time_ms,
            proof=certificate + proven_entry,
            leg_index=_find_rejected_leg_index(entry) if rejection else None,
            debited_amount=debited_amount,
        )
