//! An archive in two stores.

use std::collections::BTreeMap;

use mojave_types::archive::{ArchiveError, ArchiveReader};

use super::*;

const STORE_NAMES: [&str; 2] = ["first", "second"];

impl Fixture {
    fn create_pair() -> Self {
        let fixture = Self::new();
        let stores = STORE_NAMES.map(|name| ArchiveLocation::Directory(fixture.directory.path().join(name)));
        let archive = Archive::open(&ArchiveLocation::Pair(stores.into()), fixture.network.clone()).unwrap();
        archive.prepare_writing().unwrap();
        Self { archive, ..fixture }
    }

    fn get_copy_path(&self, store_name: &str, id: SegmentId) -> PathBuf {
        let name = SegmentName::from(id).get_path(SHARD);
        self.directory.path().join(format!("{store_name}/{}/{name}", self.network.id))
    }
}

#[test]
fn blocks_are_confirmed_only_by_both_stores_and_served_from_either() {
    type Damage = fn(&PathBuf);
    let flip_last_bit: Damage = |path| {
        let mut bytes = std::fs::read(path).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        std::fs::write(path, bytes).unwrap();
    };
    for damage in [flip_last_bit, |path| std::fs::remove_file(path).unwrap()] {
        for store_name in STORE_NAMES {
            let fixture = Fixture::create_pair();
            let (archive, blocks) = (&fixture.archive, fixture.build_blocks(1..4));
            let id = fixture.store_blocks(1, &blocks);
            assert_eq!(archive.read_segment(SHARD, &id).unwrap().unwrap().blocks, blocks);
            assert_eq!(archive.read_blocks(SHARD, Height(1)).unwrap().unwrap().blocks, blocks);

            damage(&fixture.get_copy_path(store_name, id));
            for result in [archive.read_segment(SHARD, &id), archive.read_blocks(SHARD, Height(1))] {
                assert!(matches!(result, Ok(None) | Err(ArchiveError::Damaged(_))), "{store_name}");
            }
            assert_eq!(archive.read_blocks_from_any_store(SHARD, Height(1)).unwrap().unwrap().blocks, blocks);

            fixture.store_blocks(1, &blocks);
            assert_eq!(archive.read_segment(SHARD, &id).unwrap().unwrap().blocks, blocks);
        }
    }
}

#[test]
fn client_is_told_of_no_gap_that_one_store_fills() {
    let fixture = Fixture::create_pair();
    let (archive, blocks) = (&fixture.archive, fixture.build_blocks(1..4));
    let id = fixture.store_blocks(2, &blocks[1..2]);
    fixture.store_blocks(3, &blocks[2..]);
    std::fs::remove_file(fixture.get_copy_path("first", id)).unwrap();
    assert_eq!(archive.find_next_segment(SHARD, Height(1)).unwrap(), Some(Height(3)));
    assert_eq!(archive.find_next_segment_in_any_store(SHARD, Height(1)).unwrap(), Some(Height(2)));

    std::fs::remove_dir_all(fixture.directory.path().join("second")).unwrap();
    let result = archive.find_next_segment_in_any_store(SHARD, Height(2));
    assert!(matches!(result, Err(ArchiveError::Unreachable(_))), "an unmounted store may have the block");
}

#[test]
fn write_fails_while_either_store_does_and_names_it() {
    for store_name in STORE_NAMES {
        let fixture = Fixture::create_pair();
        let path = fixture.directory.path().join(store_name);
        std::fs::remove_dir_all(&path).and_then(|()| std::fs::write(&path, "")).unwrap();
        let error = fixture.try_store_blocks(1, &fixture.build_blocks(1..2)).unwrap_err();
        assert!(format!("{error:#}").contains(&format!("in {}: ", path.display())), "{error:#}");
    }
}

#[test]
fn second_store_takes_its_own_variables() {
    let stores = [(); 2].map(|()| TestStore::start().unwrap());
    let mut variables = BTreeMap::new();
    for (store, prefix) in stores.iter().zip(["", "MOJAVE_SECOND_"]) {
        variables.extend(
            store.list_variables().into_iter().map(|(name, value)| (format!("{prefix}{name}"), value)),
        );
    }
    let location = format!("{0},{0}-2", variables["MOJAVE_ARCHIVE"]).parse().unwrap();
    let archive = Archive::open_with_variables(&location, Fixture::new().network, &variables).unwrap();
    archive.objects.write("old/object", Default::default()).unwrap();
    assert_eq!(stores.each_ref().map(|store| store.lock().objects.len()), [1, 1]);
}

#[test]
fn deletion_reaches_one_store_while_the_other_refuses() {
    let fixture = Fixture::create_pair();
    fixture.archive.objects.write("old/object", Default::default()).unwrap();
    let [first, second] = STORE_NAMES
        .map(|name| fixture.directory.path().join(format!("{name}/{}/old/object", fixture.network.id)));
    std::fs::remove_file(&first).and_then(|()| std::fs::create_dir(&first)).unwrap();
    fixture.archive.objects.delete("old/object").unwrap();
    assert!(first.exists() && !second.exists());
}

#[test]
fn comma_separates_two_stores_unless_a_directory_has_it() {
    let directory = TempDir::new().unwrap();
    std::fs::create_dir(directory.path().join("a,b")).unwrap();
    let path = format!("{}/a,b/archive", directory.path().display());
    for (text, store_count) in
        [(path.clone(), 1), (format!("{path},s3://b/c"), 2), (format!("s3://b/c,{path}"), 2)]
    {
        let location: ArchiveLocation = text.parse().unwrap();
        assert_eq!((location.to_string(), location.list_stores().len()), (text, store_count));
    }
    for (text, expected) in [
        ("first,second", "must start with"),
        ("s3://a/b,s3:/c", "must start with"),
        ("s3://a/b, s3://c", "must start with"),
        ("/a,", "must start with"),
        ("/a,/a/", "one store twice"),
        ("/a,/b,/c", "at most 2 stores"),
    ] {
        let error = text.parse::<ArchiveLocation>().unwrap_err().to_string();
        assert!(error.contains(expected), "{text}: {error}");
    }
}
