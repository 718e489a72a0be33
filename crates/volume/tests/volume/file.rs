use mojave_crypto::Digest;
use mojave_storage::memory::MemoryDisk;
use mojave_types::BucketId;
use mojave_types::volume::{ProvenPages, SharedVolumeStore, VolumeKey};
use mojave_volume::{Extent, VolumeWriter, read_pages};

fn create_key(number: u128) -> VolumeKey {
    VolumeKey::from_fields(BucketId(7), [number.to_be_bytes(), [0; 16]].as_flattened())
}

/// The rows have the odd numbers below `2 * row_count`.
fn write_volume(row_count: u128) -> (SharedVolumeStore, Digest) {
    let store = MemoryDisk::default().open().volumes;
    let mut writer = VolumeWriter::new(&*store);
    for number in (1..2 * row_count).step_by(2) {
        writer.append_row(create_key(number), &create_value(number));
    }
    (store, writer.commit())
}

/// One value fills a page.
fn create_value(number: u128) -> Vec<u8> {
    number.to_le_bytes().repeat(125)
}

#[test]
fn one_page_proves_the_presence_or_the_absence_of_a_key_at_every_depth_of_the_index() {
    for row_count in [0, 1, 2, 255, 256, 257, 513, 65_537] {
        let (store, root) = write_volume(row_count);
        let numbers = (0..=2 * row_count).filter(|number| *number < 1100 || number + 600 > 2 * row_count);
        for number in numbers {
            let key = create_key(number);
            let proof = read_pages(&*store, &root, key, Extent::Page).unwrap();
            assert!(proof.pages.len() == 1 && proof.path.siblings.len() <= 17);
            let row = proof.iter_from(key).next().unwrap().iter_rows().find(|(row_key, _)| *row_key == key);
            assert_eq!(row.map(|(_, value)| value.to_vec()), (number % 2 == 1).then(|| create_value(number)));
        }
    }
}

#[test]
fn page_proves_nothing_once_it_is_altered_or_for_another_key() {
    let ((store, root), key) = (write_volume(300), create_key(11));
    let proof = read_pages(&*store, &root, key, Extent::Page).unwrap();
    assert_eq!(
        [10, 11, 12, 13].map(|number| proof.verify(&root, create_key(number))),
        [false, true, true, false]
    );
    assert!(!ProvenPages { pages: Vec::new(), ..proof.clone() }.verify(&root, key));
    for index in 0..proof.pages[0].len() {
        let mut altered = proof.clone();
        altered.pages[0][index] ^= 1;
        assert!(!altered.verify(&root, key));
    }
}

#[test]
fn damaged_file_gives_the_original_pages_or_none() {
    let ((store, root), key) = (write_volume(4), create_key(3));
    let bytes = store.read_range(&root, 0, store.get_size_bytes(&root).unwrap() as usize).unwrap();
    let read_both = || [Extent::Page, Extent::Node].map(|extent| read_pages(&*store, &root, key, extent));
    let (expected, mut failure_count) = (read_both(), 0);
    for index in 0..bytes.len() {
        let mut file = store.create_file();
        file.append(&[&bytes[..index], &[bytes[index] ^ 0x84], &bytes[index + 1..]].concat());
        file.commit(&root);
        for (actual, expected) in read_both().iter().zip(&expected) {
            assert!(actual.is_none() || actual == expected);
            failure_count += usize::from(actual.is_none());
        }
    }
    assert!(failure_count > 5 * 2000, "{failure_count}");
}
