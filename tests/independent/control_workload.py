"""A series of accounts that get a controller, hold and spend money, and are debited, frozen and closed."""

import random
import time
from collections import deque

import mojave_ledger as mojave

HOLD_MS = 24 * 3_600_000


class ControlWorkload:
    def __init__(self, registrar: mojave.Signer, wallets: list[mojave.Signer], generator: random.Random) -> None:
        self._registrar = registrar
        self._delegate, self._payee, *self._funders = wallets
        self._random = generator
        self._signers: dict[str, mojave.Signer] = {}
        self._open_accounts: deque[mojave.Signer] = deque(maxlen=3)
        self._holds: deque[tuple[str, str]] = deque(maxlen=4)

    def observe_settlement(self, body: mojave.Request) -> None:
        match body.operation:
            case mojave.OpenAccount(account) | mojave.OpenControlledAccount(account) if account in self._signers:
                self._open_accounts.append(self._signers[account])
            case mojave.HoldFunds():
                self._holds.append((body.sender, body.request_id))

    def _create_opening(self) -> mojave.Operation:
        signer = mojave.Signer(self._random.randbytes(16).hex(), mojave.SecretKey(self._random.randbytes(32)))
        self._signers[signer.account] = signer
        if self._random.random() < 0.3:
            return mojave.OpenAccount(signer.account, signer.key.public_key)
        restrictions = mojave.Restrictions(blocks_transfers=self._random.random() < 0.2)
        return mojave.OpenControlledAccount(
            signer.account, signer.key.public_key, self._registrar.account, restrictions
        )

    def _create_action(self) -> mojave.AccountAction:
        actions: list[mojave.AccountAction] = [
            mojave.VoidHoldsAction(self._random.choice([None, *(hold for _, hold in self._holds)])),
            mojave.RestrictAction(mojave.Restrictions(blocks_transfers=self._random.random() < 0.3)),
            mojave.FreezeAction(),
            mojave.UnfreezeAction(),
            mojave.CloseAction(),
            mojave.ReopenAction(),
            mojave.SetControllerAction(self._delegate.account),
        ]
        return self._random.choices(actions, weights=[2, 2, 1, 5, 1, 3, 0.5])[0]

    def create_operation(self) -> tuple[mojave.Signer, mojave.Operation]:
        draw, amount = self._random.random(), self._random.randrange(2, 100)
        if draw < 0.03 or not self._open_accounts:
            return self._registrar, self._create_opening()
        fan = self._random.choice(self._open_accounts)
        controller = self._registrar if self._random.random() < 0.8 else self._delegate
        if draw < 0.2:
            return self._random.choice(self._funders), mojave.Transfer(fan.account, 2 * amount)
        if draw < 0.35:
            return controller, mojave.DebitAccount(fan.account, 2 * amount, self._random.random() < 0.5)
        if draw < 0.55:
            return controller, mojave.ControlAccount(fan.account, self._create_action())
        if draw < 0.65 and self._holds:
            return self._payee, mojave.CaptureFunds(*self._random.choice(self._holds), amount // 4 + 1)
        operations: list[mojave.Operation] = [
            mojave.HoldFunds(self._payee.account, amount, time.time_ns() // 1_000_000 + HOLD_MS),
            mojave.Transfer(self._payee.account, amount),
            mojave.FreezeAccount(),
            mojave.UnfreezeAccount(),
            mojave.AcceptController(),
        ]
        return fan, self._random.choices(operations, weights=[5, 2, 1, 2, 1])[0]
