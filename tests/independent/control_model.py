"""Controllers and holds of money, written from docs/controls.md and docs/sales.md. No hold of the workload expires."""

from collections import defaultdict
from dataclasses import replace

import mojave_ledger as mojave

from sale_model import reject_if

MAX_HOLD_COUNT = 64


class Controls:
    """The caller keeps balances and freezes."""

    def __init__(self) -> None:
        self.by_account: dict[str, mojave.AccountControls] = {}
        # By payer and request id.
        self._holds: defaultdict[str, dict[str, mojave.HoldFunds]] = defaultdict(dict)

    def add_controller(self, account: str, controller: str, restrictions: mojave.Restrictions) -> None:
        self.by_account[account] = mojave.AccountControls(controller, restrictions, False, False)

    def sum_holds(self, account: str) -> int:
        return sum(hold.amount for hold in self._holds[account].values())

    def check_open(self, account: str) -> None:
        reject_if(account in self.by_account and self.by_account[account].is_closed, "account_closed")

    def check_restrictions(self, sender: str, operation: mojave.Operation) -> None:
        if controls := self.by_account.get(sender):
            is_transfer = isinstance(operation, mojave.Transfer | mojave.HoldFunds)
            reject_if(controls.restrictions.blocks_transfers and is_transfer, "account_restricted")
            is_issue = isinstance(operation, mojave.IssueTickets)
            reject_if(controls.restrictions.blocks_issuing and is_issue, "account_restricted")

    def is_locked(self, account: str) -> bool:
        return account in self.by_account and self.by_account[account].is_freeze_locked

    def lock_disputed_freeze(self, account: str, is_frozen: bool) -> None:
        if is_frozen and account in self.by_account and self._holds[account]:
            self.by_account[account] = replace(self.by_account[account], is_freeze_locked=True)

    def add_hold(self, payer: str, balance: int, request_id: str, hold: mojave.HoldFunds) -> None:
        reject_if(balance - self.sum_holds(payer) < hold.amount, "insufficient_funds")
        reject_if(len(self._holds[payer]) >= MAX_HOLD_COUNT, "quota_exceeded")
        self._holds[payer][request_id] = hold

    def capture_hold(self, payee: str, capture: mojave.CaptureFunds, is_frozen: bool) -> int:
        hold = self._holds[capture.payer].get(capture.hold)
        reject_if(hold is None or hold.to != payee, "hold_not_found")
        reject_if(hold is not None and capture.amount > hold.amount, "invalid_argument")
        reject_if(is_frozen and capture.payer in self.by_account and capture.amount > 0, "account_frozen")
        del self._holds[capture.payer][capture.hold]
        return capture.amount

    def _authorize(self, account: str, sender: str) -> mojave.AccountControls:
        reject_if(account not in self.by_account or self.by_account[account].controller != sender, "not_authorized")
        return self.by_account[account]

    def compute_debit(self, sender: str, debit: mojave.DebitAccount, balance: int) -> int:
        self._authorize(debit.account, sender)
        available = balance - self.sum_holds(debit.account)
        reject_if(available == 0 or (available < debit.amount and not debit.allows_partial), "insufficient_funds")
        return min(available, debit.amount)

    def apply_action(self, sender: str, operation: mojave.ControlAccount, is_frozen: bool) -> bool:
        """Returns whether the account is frozen afterwards."""
        account = operation.account
        controls = self._authorize(account, sender)
        match operation.action:
            case mojave.VoidHoldsAction(None):
                self._holds[account].clear()
            case mojave.VoidHoldsAction(str(hold)):
                reject_if(self._holds[account].pop(hold, None) is None, "hold_not_found")
            case mojave.RestrictAction(restrictions):
                controls = replace(controls, restrictions=restrictions)
            case mojave.FreezeAction():
                controls = replace(controls, is_freeze_locked=True)
            case mojave.UnfreezeAction():
                self.check_open(account)
                controls, is_frozen = replace(controls, is_freeze_locked=False), False
            case mojave.CloseAction():
                self._holds[account].clear()
                controls = replace(controls, is_freeze_locked=True, is_closed=True)
            case mojave.ReopenAction():
                controls = replace(controls, is_closed=False)
            case mojave.SetControllerAction(controller):
                reject_if(controller == account, "invalid_argument")
                controls = replace(controls, controller=controller)
        self.by_account[account] = controls
        return is_frozen or controls.is_freeze_locked
