//! Resolves what users type for keys, accounts, events and tickets.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use mojave_client::KeyFile;
use mojave_crypto::{PublicKey, SecretKey};
use mojave_types::{AccountId, EventId, TicketId};

use super::AccountKey;
use crate::logging::print_notice;

/// A key is named by the path of its file, or by NAME for `keys/NAME.key` in the network directory.
pub struct Names {
    key_directory: PathBuf,
}

impl Names {
    pub fn new(key_directory: PathBuf) -> Self {
        Self { key_directory }
    }

    pub fn get_key_path(&self, name: &str) -> PathBuf {
        if name.contains('/') || Path::new(name).extension().is_some_and(|extension| extension == "key") {
            name.into()
        } else {
            self.key_directory.join(format!("{name}.key"))
        }
    }

    pub fn load_key(&self, name: &str) -> Result<KeyFile> {
        Ok(KeyFile::load(self.get_key_path(name))?)
    }

    /// Returns the key `name` and the account that it controls.
    pub fn load_signer(&self, name: &str) -> Result<(AccountId, AccountKey)> {
        let (account, key) = AccountKey::load(&self.get_key_path(name))?;
        Ok((account.with_context(|| format!("key {name:?} belongs to no account"))?, key))
    }

    /// Saves a new key for `account` under `name`. It reuses the file of an earlier, interrupted command.
    pub fn load_or_create_key(&self, name: &str, account: AccountId) -> Result<PublicKey> {
        let path = self.get_key_path(name);
        if path.exists() {
            let (owner, key) = self.load_signer(name)?;
            ensure!(owner == account, "{} already holds a key of account {owner}", path.display());
            return Ok(key.get_public_key());
        }
        if path.starts_with(&self.key_directory) {
            std::fs::create_dir_all(&self.key_directory)
                .with_context(|| format!("cannot create {}", self.key_directory.display()))?;
        }
        let secret_key = SecretKey::from_seed(&rand::random());
        KeyFile { account: Some(account), secret_key: secret_key.clone() }.save(&path)?;
        print_notice(format_args!("saved a new key in {}", path.display()));
        Ok(secret_key.public_key())
    }

    /// Parses an account id, or the name of one of its keys.
    pub fn resolve_account(&self, text: &str) -> Result<AccountId> {
        if let Ok(account) = text.parse() {
            return Ok(account);
        }
        let path = self.get_key_path(text);
        ensure!(
            path.exists(),
            "{text:?} is not an account id of 32 hexadecimal digits, and there is no key file {}",
            path.display()
        );
        Ok(self.load_signer(text)?.0)
    }

    /// Parses `ISSUER/EVENT`.
    pub fn resolve_event(&self, text: &str) -> Result<EventId> {
        let Some((issuer, number)) = split_number(text) else {
            bail!("an event must be ISSUER/NUMBER, such as promoter/1, got {text:?}");
        };
        Ok(EventId { issuer: self.resolve_account(issuer)?, number })
    }

    /// Parses `ISSUER/EVENT/SEAT`.
    pub fn resolve_ticket(&self, text: &str) -> Result<TicketId> {
        let Some((event, seat)) = split_number(text).filter(|(event, _)| split_number(event).is_some())
        else {
            bail!("a ticket must be ISSUER/EVENT/SEAT, such as promoter/1/42, got {text:?}");
        };
        Ok(TicketId { event: self.resolve_event(event)?, seat })
    }
}

fn split_number(text: &str) -> Option<(&str, u32)> {
    let (prefix, number) = text.rsplit_once('/')?;
    Some((prefix, number.parse().ok()?))
}
