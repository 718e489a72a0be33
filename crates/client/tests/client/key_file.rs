//! Account key files.

use std::os::unix::fs::PermissionsExt;

use mojave_client::KeyFile;
use mojave_types::AccountId;
use mojave_types::testing::derive_key;

#[test]
fn key_file_is_private_and_never_overwritten() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("alice.key");
    let account = Some(AccountId([3; 16]));
    KeyFile { account, secret_key: derive_key("alice") }.save(&path).unwrap();
    assert_eq!(std::fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    assert!(KeyFile { account: None, secret_key: derive_key("bob") }.save(&path).is_err());

    let loaded = KeyFile::load(&path).unwrap();
    assert_eq!((loaded.account, loaded.secret_key.public_key()), (account, derive_key("alice").public_key()));
}
