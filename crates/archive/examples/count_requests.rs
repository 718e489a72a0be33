//! Runs an S3 server on loopback, prints the environment for its clients, and then prints the requests of each minute.
//! The costs in `docs/archive-reference.md` come from it.

use std::time::Duration;

use mojave_archive::testing::TestStore;

fn main() -> std::io::Result<()> {
    let store = TestStore::start()?;
    store.list_variables().iter().for_each(|(name, value)| println!("export {name}={value}"));
    loop {
        std::thread::sleep(Duration::from_secs(60));
        let counts = std::mem::take(&mut store.lock().counts);
        println!("# {counts:?}");
    }
}
