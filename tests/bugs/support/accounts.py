"""The bucket of an account, and the result of its request."""

import struct

import mojave_ledger as mojave

BUCKET_COUNT = 4096


def mix_bits(value: int) -> int:
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    value = (value ^ value >> 27) * 0x94D049BB133111EB % 2**64
    return value ^ value >> 31


def compute_bucket(account_id: bytes) -> int:
    high, low = struct.unpack(">QQ", account_id)
    return (mix_bits(high ^ mix_bits(low >> 12)) ^ low) % BUCKET_COUNT


def describe_result(result: mojave.Outcome | mojave.LedgerError) -> str:
    """Returns the status of an outcome, or the code of an error."""
    return result.code if isinstance(result, mojave.LedgerError) else result.status
