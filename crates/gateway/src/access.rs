//! Who may call the gateway: its tokens, and the host names and web origins that it accepts.

use std::collections::HashSet;
use std::net::IpAddr;
use std::sync::{Arc, PoisonError, RwLock};

use anyhow::ensure;
use axum::http::HeaderMap;
use axum::http::uri::Authority;
use mojave_crypto::{Digest, hash_parts};

use crate::error::{ApiError, Code};

const MIN_TOKEN_LENGTH: usize = 16;

#[derive(Clone, Default)]
pub enum Authentication {
    /// No token. The gateway starts only on a loopback address.
    #[default]
    LoopbackOnly,
    Tokens(TokenSet),
    /// A caller without a token is accepted too, for the time in which callers get theirs.
    OptionalTokens(TokenSet),
    /// No token, on any address.
    Anonymous,
}

impl Authentication {
    pub fn admits_callers(&self) -> bool {
        !matches!(self, Self::Tokens(tokens) | Self::OptionalTokens(tokens) if tokens.is_empty())
    }
}

/// Who shares the gateway with whom. A caller gains nothing from further connections.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct CallerId {
    pub address: IpAddr,
    /// The hash of its token.
    pub token: Option<Digest>,
}

/// The accepted tokens, shared by all clones. It compares hashes, so the time of a look-up reveals no token.
#[derive(Clone, Default)]
pub struct TokenSet(Arc<RwLock<HashSet<Digest>>>);

fn parse_tokens(text: &str) -> anyhow::Result<HashSet<Digest>> {
    let mut digests = HashSet::new();
    for (line_number, token) in (1..).zip(text.lines().map(str::trim)) {
        if !token.is_empty() && !token.starts_with('#') {
            ensure!(
                token.len() >= MIN_TOKEN_LENGTH && token.bytes().all(|byte| byte.is_ascii_graphic()),
                "the token on line {line_number} must have at least {MIN_TOKEN_LENGTH} ASCII characters and no space"
            );
            digests.insert(hash_parts(&[token.as_bytes()]));
        }
    }
    Ok(digests)
}

impl TokenSet {
    /// `text` has one token per line, besides empty lines and `#` comments. After an error, no token is accepted.
    pub fn replace_tokens(&self, text: &str) -> anyhow::Result<()> {
        let digests = parse_tokens(text).inspect_err(|_| self.clear())?;
        *self.0.write().unwrap_or_else(PoisonError::into_inner) = digests;
        Ok(())
    }

    pub fn clear(&self) {
        self.0.write().unwrap_or_else(PoisonError::into_inner).clear();
    }

    pub fn is_empty(&self) -> bool {
        self.0.read().unwrap_or_else(PoisonError::into_inner).is_empty()
    }

    fn contains(&self, digest: &Digest) -> bool {
        self.0.read().unwrap_or_else(PoisonError::into_inner).contains(digest)
    }
}

fn get_header<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name).map(|value| value.to_str().unwrap_or_default())
}

fn is_loopback_host(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name.eq_ignore_ascii_case("localhost")
            || name.parse().is_ok_and(|address: IpAddr| address.is_loopback())
    })
}

pub struct AccessPolicy {
    pub allowed_hosts: Vec<String>,
    pub authentication: Authentication,
    pub has_tls: bool,
}

impl AccessPolicy {
    /// Returns the hash of the accepted token, if any.
    pub fn check_token(&self, headers: &HeaderMap) -> Result<Option<Digest>, ApiError> {
        let token = self.find_token(headers)?;
        if token.is_none() && self.may_be_from_foreign_page(headers) {
            let message = "outside loopback, a browser's call needs TLS or a token, since it may be from a page of \
                 another origin; a program with a browser's User-Agent may send X-Requested-With instead";
            return Err(ApiError::new(Code::ForbiddenOrigin, message));
        }
        Ok(token)
    }

    /// Fails if `token`, a result of `check_token`, was revoked since.
    pub fn recheck_token(&self, token: Option<Digest>) -> Result<(), ApiError> {
        match (&self.authentication, token) {
            (Authentication::Tokens(tokens) | Authentication::OptionalTokens(tokens), Some(token))
                if !tokens.contains(&token) =>
            {
                Err(ApiError::new(Code::Unauthorized, "the gateway no longer accepts this token"))
            }
            _ => Ok(()),
        }
    }

    /// A browser sends `Sec-Fetch-Site` only over TLS or to loopback. Without CORS, a foreign page can neither add a
    /// header nor change `User-Agent`.
    fn may_be_from_foreign_page(&self, headers: &HeaderMap) -> bool {
        get_header(headers, "user-agent").is_some_and(|agent| agent.starts_with("Mozilla/"))
            && !self.has_tls
            && !get_header(headers, "host").is_some_and(is_loopback_host)
            && !["sec-fetch-site", "origin", "x-requested-with"]
                .iter()
                .any(|name| headers.contains_key(*name))
    }

    /// `Mojave-Token` is for callers whose proxy uses `Authorization`.
    fn find_token(&self, headers: &HeaderMap) -> Result<Option<Digest>, ApiError> {
        let (Authentication::Tokens(tokens) | Authentication::OptionalTokens(tokens)) = &self.authentication
        else {
            return Ok(None);
        };
        let authorization = get_header(headers, "authorization").and_then(|value| value.split_once(' '));
        let bearer =
            authorization.and_then(|(scheme, token)| scheme.eq_ignore_ascii_case("bearer").then_some(token));
        let token = get_header(headers, "mojave-token").or(bearer);
        let message = match token.map(|token| hash_parts(&[token.trim().as_bytes()])) {
            Some(digest) if tokens.contains(&digest) => return Ok(Some(digest)),
            None if matches!(self.authentication, Authentication::OptionalTokens(_)) => return Ok(None),
            Some(_) if tokens.is_empty() => "the gateway's --token-file is unusable or empty; see its log",
            Some(_) => "the gateway does not accept this token",
            None => {
                "the gateway needs the header Authorization: Bearer TOKEN; the SDKs read MOJAVE_GATEWAY_TOKEN"
            }
        };
        Err(ApiError::new(Code::Unauthorized, message))
    }

    /// Another site can point its own name at this address (DNS rebinding), but not an IP address or `localhost`.
    fn is_host_allowed(&self, host: &str) -> bool {
        let Ok(authority) = host.parse::<Authority>() else { return false };
        let name = authority.host();
        name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
            || name.eq_ignore_ascii_case("localhost")
            || self.allowed_hosts.iter().any(|allowed| allowed.eq_ignore_ascii_case(name))
    }

    pub fn check_origin(&self, headers: &HeaderMap) -> Result<(), ApiError> {
        let host = get_header(headers, "host").unwrap_or_default();
        // A browser always sends the header, and a load balancer's check may not.
        // A page that has rebound its name has no token.
        let has_token = || matches!(self.find_token(headers), Ok(Some(_)));
        if headers.contains_key("host") && !self.is_host_allowed(host) && !has_token() {
            let message = format!("the Host header is {host:?}; pass --allowed-host to accept that name");
            return Err(ApiError::new(Code::ForbiddenOrigin, message));
        }
        // A proxy may drop the port from `Host`. The browser's `Sec-Fetch-Site` then shows that the ports match.
        let fetch_site = get_header(headers, "sec-fetch-site");
        let is_own_authority = |authority: &str| {
            authority.eq_ignore_ascii_case(host)
                || fetch_site == Some("same-origin")
                    && authority.rsplit_once(':').is_some_and(|(name, _)| name.eq_ignore_ascii_case(host))
        };
        let has_other_origin = get_header(headers, "origin")
            .is_some_and(|origin| origin.split_once("://").is_none_or(|(_, rest)| !is_own_authority(rest)));
        // Images and scripts are fetched without an Origin header. A link to the dashboard stays allowed.
        let is_embedded = matches!(fetch_site, Some("cross-site" | "same-site"))
            && get_header(headers, "sec-fetch-dest") != Some("document");
        if has_other_origin || is_embedded {
            return Err(ApiError::new(
                Code::ForbiddenOrigin,
                "pages of other origins may not call the gateway",
            ));
        }
        Ok(())
    }
}
