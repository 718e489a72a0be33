//! The key of an account: a secret in its key file, or a program that signs for it (`docs/signers.md`).

use std::io::{BufRead, BufReader, Read, Write};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{Receiver, sync_channel};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use mojave_client::{Client, KeyFile};
use mojave_crypto::{Digest, PublicKey, SecretKey, Signature};
use mojave_types::{AccountId, DOCUMENT_VERSION, Network, Operation, Request, RequestKey, SignedRequest};
use serde::{Deserialize, Serialize};

/// A signature in hexadecimal has 128 bytes.
const MAX_LINE_BYTES: u64 = 1024;
/// It leaves time to enter a PIN.
const SIGNER_TIMEOUT: Duration = Duration::from_secs(60);

/// A key file without a secret.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExternalKeyFile {
    pub format_version: u16,
    pub account: AccountId,
    pub public_key: PublicKey,
    /// The program and its arguments.
    pub signer_command: Vec<String>,
}

/// It ends when its standard input closes.
pub struct SignerProcess {
    child: Child,
    lines: Receiver<std::io::Result<String>>,
}

impl SignerProcess {
    fn start(command: &[String]) -> Result<Self> {
        let (program, arguments) = command.split_first().context("signer_command is empty")?;
        let mut child =
            Command::new(program).args(arguments).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let mut output = BufReader::new(child.stdout.take().context("it has no standard output")?);
        let (sender, lines) = sync_channel(0);
        let mut read_line = move || {
            let mut line = String::new();
            (&mut output).take(MAX_LINE_BYTES).read_line(&mut line).map(|_| line)
        };
        std::thread::spawn(move || while sender.send(read_line()).is_ok() {});
        Ok(Self { child, lines })
    }

    fn request_signature(&mut self, message: &[u8]) -> Result<Signature> {
        let input = self.child.stdin.as_mut().context("it has no standard input")?;
        input.write_all(format!("{}\n", hex::encode(message)).as_bytes()).context("it has exited")?;
        let Ok(line) = self.lines.recv_timeout(SIGNER_TIMEOUT) else {
            self.child.kill()?;
            bail!("it printed no line within {SIGNER_TIMEOUT:?}; it must flush its output");
        };
        let line = line?;
        ensure!(!line.is_empty(), "it has exited without a signature");
        let mut signature = [0; 64];
        hex::decode_to_slice(line.trim(), &mut signature)
            .context("it must print a line of 128 hexadecimal digits")?;
        Ok(Signature(signature))
    }
}

pub enum AccountKey {
    Secret(Box<SecretKey>),
    /// The process starts with the first signature. After an error, every later signature fails with it.
    External(ExternalKeyFile, Mutex<Option<Result<SignerProcess>>>),
}

impl AccountKey {
    /// Returns the account of the key file, if it has one, and its key. It starts no program.
    pub fn load(path: &Path) -> Result<(Option<AccountId>, Self)> {
        let document = std::fs::read(path)
            .ok()
            .and_then(|bytes| serde_json::from_slice::<serde_json::Value>(&bytes).ok());
        let Some(document) = document.filter(|document| document.get("signer_command").is_some()) else {
            let KeyFile { account, secret_key } = KeyFile::load(path)?;
            return Ok((account, Self::Secret(Box::new(secret_key))));
        };
        let file: ExternalKeyFile = serde_json::from_value(document)
            .with_context(|| format!("cannot read key file {}", path.display()))?;
        ensure!(
            file.format_version == DOCUMENT_VERSION,
            "format_version of {} must be {DOCUMENT_VERSION}",
            path.display()
        );
        Ok((Some(file.account), Self::External(file, Mutex::default())))
    }

    pub fn get_public_key(&self) -> PublicKey {
        match self {
            Self::Secret(secret_key) => secret_key.public_key(),
            Self::External(file, _) => file.public_key,
        }
    }

    /// Signs the digest of a request or of a scan permit.
    pub fn sign_digest(&self, network: &Network, digest: &Digest) -> Result<Signature> {
        let domain = &network.request_domain;
        let (file, process) = match self {
            Self::Secret(secret_key) => return Ok(secret_key.sign(domain, digest)),
            Self::External(file, process) => (file, process),
        };
        let mut slot = process.lock().unwrap_or_else(PoisonError::into_inner);
        let result = slot.take().unwrap_or_else(|| SignerProcess::start(&file.signer_command)).and_then(
            |mut process| {
                let signature = process.request_signature(&domain.encode_message(digest))?;
                let is_valid = file.public_key.verify(domain, digest, &signature);
                ensure!(
                    is_valid,
                    "it printed no Ed25519 signature of the message by key {}",
                    file.public_key
                );
                Ok((process, signature))
            },
        );
        let signature = (result.as_ref().map(|(_, signature)| *signature))
            .map_err(|error| anyhow!("the signer {:?} has failed: {error:#}", file.signer_command.join(" ")));
        *slot = Some(result.map(|(process, _)| process));
        signature
    }

    /// Signs under a new id.
    pub fn sign_operation(
        &self,
        client: &Client,
        account: AccountId,
        operation: Operation,
    ) -> Result<SignedRequest> {
        let key = RequestKey { account, id: client.create_sender_request_id(account) };
        self.sign_request(client.network(), Request { key, expires_at_ms: None, reference: None, operation })
    }

    pub fn sign_request(&self, network: &Network, request: Request) -> Result<SignedRequest> {
        let signature = self.sign_digest(network, &request.compute_digest())?;
        Ok(SignedRequest { request, public_key: self.get_public_key(), signature })
    }
}
