"""Keys outside the program: an asynchronous signer, and WebCrypto in a browser."""

import asyncio
import json
import os
import subprocess
import sys
import tarfile

import pytest
from support import EXECUTABLE

import mojave_ledger as mojave


def wrap_signer(signer, calls):
    async def sign_message(message):
        calls.append(message)
        await asyncio.sleep(0)
        return signer.key.sign_message(message)

    return mojave.AsyncSigner(signer.account, signer.key.public_key, sign_message)


def test_asynchronous_signers_buy_and_scan_a_ticket(localnet):
    seller, fan = localnet.open_wallets(2, 100)
    event, calls = mojave.EventId(seller.account, 1), []
    localnet.settle_operations(seller, [mojave.IssueTickets(1, mojave.SeatRange(1, 1, mojave.TicketTerms(7, 0, 7)))])

    async def buy_and_scan():
        async with await mojave.AsyncLedger.connect(localnet.url, localnet.ledger.network) as ledger:
            remote_fan, purchase = (
                wrap_signer(fan, calls),
                mojave.Purchase(seller.account, event, mojave.AnySeats(1), 7),
            )
            request = await ledger.sign_async(remote_fan, purchase)
            assert request == ledger.sign(fan, purchase, request_id=request.request_id)
            [seat] = (await ledger.submit(request)).seats
            token = await ledger.create_scan_token_async(remote_fan, mojave.TicketId(event, seat), seller.account)
            return await ledger.scan_ticket(wrap_signer(seller, calls), event, token, 1)

    assert asyncio.run(buy_and_scan()).status == "settled"
    assert [len(message) for message in calls] == [79] * 3


def test_invalid_input_or_signature_is_refused(localnet):
    ledger, signer, calls = localnet.ledger, mojave.Signer(), []
    remote, transfer = wrap_signer(signer, calls), mojave.Transfer(signer.account, 1)
    with pytest.raises(ValueError, match="amount"):
        asyncio.run(ledger.sign_async(remote, mojave.Transfer(signer.account, -1)))
    assert calls == []
    other_key = mojave.AsyncSigner(signer.account, mojave.SecretKey().public_key, remote.sign_message)
    with pytest.raises(ValueError, match="no Ed25519 signature"):
        asyncio.run(ledger.sign_async(other_key, transfer))
    text_signer = mojave.AsyncSigner(signer.account, remote.public_key, lambda _: asyncio.sleep(0, "ab" * 64))
    with pytest.raises(ValueError, match="64 bytes"):
        asyncio.run(ledger.sign_async(text_signer, transfer))


CREATE_KEY = """async () => {
    const mojave = await import("/shop/mojave.js");
    const key = await mojave.WebCryptoKey.generate();
    const opening = indexedDB.open("shop");
    opening.onupgradeneeded = () => opening.result.createObjectStore("keys").put(key.keyPair, "fan");
    await new Promise((resolve) => (opening.onsuccess = resolve));
    return [mojave.createAccountId(), key.publicKey];
}"""

BUY_TICKET = """async ([genesis, account, issuer]) => {
    const mojave = await import("/shop/mojave.js");
    const waitFor = (request) => new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
    const database = await waitFor(indexedDB.open("shop"));
    const keyPair = await waitFor(database.transaction("keys").objectStore("keys").get("fan"));
    const fan = { account, key: await mojave.WebCryptoKey.fromKeyPair(keyPair) };
    const ledger = await mojave.Ledger.connect(location.origin, mojave.Network.parse(genesis));
    const event = { issuer, number: 1 };
    const purchase = { type: "purchase", seller: issuer, event, seats: { type: "any", count: 1 }, max_total: 7n };
    const outcome = await ledger.submit(await ledger.signAsync(fan, purchase));
    const otherKey = { publicKey: new mojave.SecretKey().publicKey, signMessage: (data) => fan.key.signMessage(data) };
    return {
        outcome: [outcome.status, outcome.seats],
        balance: String((await ledger.getAccount(account)).balance),
        token: await ledger.createScanTokenAsync(fan, { event, seat: 1 }, issuer),
        exportError: await crypto.subtle.exportKey("pkcs8", keyPair.privateKey).catch((error) => error.name),
        signError: await ledger.signAsync({ account, key: otherKey }, purchase).catch((error) => error.message),
    };
}"""


def test_browser_buys_with_a_stored_key_that_it_cannot_export(localnet, page):
    ledger, [seller] = localnet.ledger, localnet.open_wallets(1, 100)
    localnet.settle_operations(seller, [mojave.IssueTickets(1, mojave.SeatRange(1, 1, mojave.TicketTerms(7, 0, 7)))])
    with tarfile.open(os.environ["MOJAVE_NPM_PACKAGE"]) as package:
        bundle = package.extractfile("package/dist/browser.js").read()
    page.route("**/shop/", lambda route: route.fulfill(content_type="text/html", body="<title>Shop</title>"))
    page.route("**/shop/mojave.js", lambda route: route.fulfill(content_type="text/javascript", body=bundle))
    page.goto(f"{localnet.url}/shop/")
    account, public_key = page.evaluate(CREATE_KEY)
    localnet.settle_operations(localnet.registrar, [mojave.OpenAccount(account, public_key)])
    localnet.settle_operations(localnet.treasury, [mojave.Transfer(account, 10)])
    page.reload()
    result = page.evaluate(BUY_TICKET, [(localnet.directory / "genesis.json").read_text(), account, seller.account])
    assert (result["outcome"], result["balance"]) == (["settled", [1]], "3")
    assert result["exportError"] == "InvalidAccessError" and "no Ed25519 signature" in result["signError"]
    assert ledger.scan_ticket(seller, mojave.EventId(seller.account, 1), result["token"], 1).status == "settled"


SIGNER_PROGRAM = """
import pathlib, sys
import mojave_ledger as mojave

key, limit = mojave.SecretKey(bytes.fromhex(sys.argv[1])), pathlib.Path(sys.argv[2])
for line in sys.stdin:
    remaining_count = int(limit.read_text())
    if remaining_count == 0:
        limit.write_text("99")
        sys.exit(1)
    limit.write_text(str(remaining_count - 1))
    print(key.sign_message(bytes.fromhex(line)).hex(), flush=True)
"""


def test_command_pays_with_an_external_key_and_resumes_after_its_failure(localnet, tmp_path):
    ledger, key, [payer, *payees] = localnet.ledger, mojave.SecretKey(), localnet.open_wallets(11, 100)
    limit = tmp_path / "limit"

    def write_key_file(name, public_key):
        options = ["--public-key", public_key, "--account", payer.account]
        program = [sys.executable, "-c", SIGNER_PROGRAM, key.seed.hex(), limit]
        subprocess.run([EXECUTABLE, "keygen", "external", tmp_path / name, *options, "--", *program], check=True)
        return tmp_path / name

    document = {"format_version": 1, "account": payer.account, "public_key": payer.key.public_key}
    (tmp_path / "old.key").write_text(json.dumps({**document, "secret_key": payer.key.seed.hex()}))
    external = write_key_file("external.key", key.public_key)
    localnet.run_command("account", "rotate-key", external, "--from", tmp_path / "old.key")
    (tmp_path / "pay.csv").write_text("to,amount\n" + "".join(f"{payee.account},3\n" for payee in payees))
    payout = ["transfer", "--file", tmp_path / "pay.csv", "--batch", "b", "--from"]
    limit.write_text("99")
    wrong_key = write_key_file("wrong.key", payer.key.public_key)
    result = localnet.run_command(
        "transfer", "--to", payees[0].account, "--amount", 1, "--from", wrong_key, check=False
    )
    assert result.returncode == 1 and "no Ed25519 signature" in result.stderr
    limit.write_text("4")
    result = localnet.run_command(*payout, external, check=False)
    assert result.returncode == 1 and "has exited" in result.stdout + result.stderr
    assert ledger.get_account(payer.account).balance == 88
    with pytest.raises(ValueError, match="secret_key"):
        mojave.Signer.load(external)
    localnet.run_command(*payout, external)
    assert [ledger.get_account(wallet.account).balance for wallet in [payer, *payees]] == [70] + [103] * 10
