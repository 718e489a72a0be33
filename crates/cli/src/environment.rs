//! The environment variables of the process.

pub const TOKEN_VARIABLE: &str = "MOJAVE_GATEWAY_TOKEN";

/// Removes empty settings, which Docker Compose and templates pass for unset ones. An empty token stays and is refused,
/// since a gateway without one accepts every caller. Call it before any thread starts.
pub fn remove_empty_variables() {
    for (name, value) in std::env::vars_os() {
        let is_setting = ["MOJAVE_", "AWS_", "SSL_CERT_"]
            .iter()
            .any(|prefix| name.as_encoded_bytes().starts_with(prefix.as_bytes()));
        if is_setting && value.is_empty() && name != TOKEN_VARIABLE {
            // SAFETY: no other thread exists yet.
            #[allow(unsafe_code)]
            unsafe {
                std::env::remove_var(name);
            }
        }
    }
}
