//! The SDKs are released with the gateway, and a package manager upgrades only to a new version.

#[test]
fn sdks_have_the_version_of_the_release() {
    let version = env!("CARGO_PKG_VERSION");
    for (text, expected) in [
        (include_str!("../../../../sdk/python/pyproject.toml"), format!("\nversion = \"{version}\"")),
        (include_str!("../../../../sdk/typescript/package.json"), format!("\n  \"version\": \"{version}\"")),
        (
            include_str!("../../../../sdk/typescript/package-lock.json"),
            format!("\n  \"version\": \"{version}\""),
        ),
        (include_str!("../../../../docs/guide.md"), format!("mojave-ledger-{version}.tgz")),
    ] {
        assert!(text.contains(&expected), "a file under sdk/ or docs/guide.md lacks {expected:?}");
    }
}
