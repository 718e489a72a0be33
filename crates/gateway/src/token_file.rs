//! Keeps a [`TokenSet`] equal to a file. While the file is unusable, no token is accepted.

use std::io::Read;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use rustix::fs::OFlags;

use crate::TokenSet;
use crate::reload_thread::ReloadThread;

const MAX_FILE_BYTES: u64 = 1 << 20;
/// A read that outlasts this many reloads could hide a revocation. The gateway asks for ten per second.
const MAX_MISSED_RELOAD_COUNT: usize = 50;

pub struct TokenFile {
    path: PathBuf,
    tokens: TokenSet,
    is_usable: bool,
}

impl TokenFile {
    /// Fails unless the file is valid and has a token.
    pub fn open(path: PathBuf) -> Result<Self> {
        let file = Self { path, tokens: TokenSet::default(), is_usable: true };
        file.load_tokens()?;
        ensure!(!file.tokens.is_empty(), "--token-file {} has no token", file.path.display());
        Ok(file)
    }

    pub fn get_tokens(&self) -> TokenSet {
        self.tokens.clone()
    }

    fn read_text(&self) -> Result<String> {
        // Without the flag, a FIFO at the path would block this call, and the old tokens would stay valid.
        let file = std::fs::File::options()
            .read(true)
            .custom_flags(OFlags::NONBLOCK.bits() as i32)
            .open(&self.path)?;
        ensure!(file.metadata()?.is_file(), "it must be a regular file");
        let text = std::io::read_to_string(file.take(MAX_FILE_BYTES + 1))?;
        ensure!(text.len() as u64 <= MAX_FILE_BYTES, "it must have at most {MAX_FILE_BYTES} bytes");
        Ok(text)
    }

    fn load_tokens(&self) -> Result<()> {
        let text = self.read_text().inspect_err(|_| self.tokens.clear());
        text.and_then(|text| self.tokens.replace_tokens(&text))
            .with_context(|| format!("cannot use --token-file {}", self.path.display()))
    }

    /// Returns a function that starts a reload, and never blocks.
    pub fn into_reloader(mut self) -> Result<impl FnMut()> {
        let (tokens, path) = (self.get_tokens(), self.path.clone());
        let mut thread = ReloadThread::spawn("token-reload", move || self.reload_tokens())?;
        Ok(move || {
            if thread.request_reload() == MAX_MISSED_RELOAD_COUNT {
                tracing::error!(
                    "a read of --token-file {} blocks; no token is accepted until it ends",
                    path.display()
                );
                tokens.clear();
            }
        })
    }

    /// Reads the file again, and logs when it becomes unusable or usable.
    pub fn reload_tokens(&mut self) {
        let result = self.load_tokens();
        match (std::mem::replace(&mut self.is_usable, result.is_ok()), result) {
            (true, Err(error)) => tracing::error!("{error:#}; no token is accepted until it is corrected"),
            (false, Ok(())) => tracing::info!("--token-file {} is usable again", self.path.display()),
            _ => {}
        }
    }
}
