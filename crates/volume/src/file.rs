//! The file of a volume: pages and index nodes in the order of writing, and then the pointer to the root node.
//!
//! An index node lists the pointers to its children, and its digest is the binary Merkle root of theirs. A look-up
//! therefore reads few nodes, while its proof has only one digest per doubling of the volume.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{Digest, MerklePath, MerkleTree, hash_leaf};
use mojave_types::volume::{MAX_PAGE_BYTES, Page, ProvenPages, VolumeFile, VolumeKey, VolumeStore};
use mojave_types::{decode, encode};

/// A page takes no further row from this size on. Like `FANOUT`, it determines the root.
pub(crate) const TARGET_PAGE_BYTES: usize = 2048;
pub(crate) const FANOUT: usize = 256;
const POINTER_BYTES: usize = 79;
/// It is above the size of every page and node.
const MAX_CHILD_BYTES: usize = 32 << 10;
const WRITE_BYTES: usize = 512 << 10;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Pointer {
    start: VolumeKey,
    digest: Digest,
    offset: u64,
    length: u32,
    /// 0 for a page, and for a node one more than that of its children.
    level: u8,
}

pub struct VolumeWriter {
    file: Box<dyn VolumeFile>,
    /// The end of the file's contents, which `file` does not have yet.
    buffer: Vec<u8>,
    size_bytes: u64,
    page_start: VolumeKey,
    page: Vec<u8>,
    /// Per level, the pointers that are in no node yet.
    levels: Vec<Vec<Pointer>>,
}

impl VolumeWriter {
    pub fn new(store: &dyn VolumeStore) -> Self {
        Self::for_file(store.create_file())
    }

    pub fn for_file(file: Box<dyn VolumeFile>) -> Self {
        Self {
            file,
            buffer: Vec::new(),
            size_bytes: 0,
            page_start: VolumeKey::MIN,
            page: VolumeKey::MIN.0.to_vec(),
            levels: Vec::new(),
        }
    }

    /// Keys must ascend strictly.
    pub fn append_row(&mut self, key: VolumeKey, value: &[u8]) {
        if self.page.len() >= TARGET_PAGE_BYTES {
            self.finish_page(key);
        }
        Page::append_row(&mut self.page, &key, value);
    }

    /// Appends the rows of the verified `node` from the page that starts at `cursor`. Returns the end of its last page.
    pub fn append_pages(&mut self, node: &ProvenPages, mut cursor: VolumeKey) -> VolumeKey {
        for page in node.iter_from(cursor) {
            page.iter_rows().for_each(|(key, value)| self.append_row(key, value));
            cursor = page.end;
        }
        cursor
    }

    fn finish_page(&mut self, end: VolumeKey) {
        let mut page = std::mem::take(&mut self.page);
        page.extend_from_slice(&end.0);
        self.append_child(0, self.page_start, hash_leaf(&page), &page);
        page.splice(.., end.0);
        (self.page_start, self.page) = (end, page);
    }

    fn append_child(&mut self, level: usize, start: VolumeKey, digest: Digest, bytes: &[u8]) {
        if level == self.levels.len() {
            self.levels.push(Vec::new());
        } else if self.levels[level].len() == FANOUT {
            self.finish_node(level);
        }
        let (offset, length) = (self.size_bytes, bytes.len() as u32);
        self.levels[level].push(Pointer { start, digest, offset, length, level: level as u8 });
        self.size_bytes += u64::from(length);
        if self.buffer.len() + bytes.len() > WRITE_BYTES {
            self.file.append(&self.buffer);
            self.buffer.clear();
        }
        self.buffer.extend_from_slice(bytes);
    }

    fn finish_node(&mut self, child_level: usize) {
        let children = std::mem::take(&mut self.levels[child_level]);
        self.append_child(
            child_level + 1,
            children[0].start,
            build_tree(&children).root(),
            &encode(&children),
        );
    }

    /// Stores the volume durably and returns its root.
    pub fn commit(mut self) -> Digest {
        self.finish_page(VolumeKey::MAX);
        let mut level = 0;
        while level + 1 < self.levels.len() || self.levels[level].len() > 1 {
            self.finish_node(level);
            level += 1;
        }
        let root = self.levels[level][0];
        self.buffer.extend(encode(&root));
        self.file.append(&self.buffer);
        self.file.commit(&root.digest);
        root.digest
    }
}

fn build_tree(children: &[Pointer]) -> MerkleTree {
    MerkleTree::new(children.iter().map(|child| child.digest).collect())
}

/// How many pages a read returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Extent {
    /// The page that covers the key.
    Page,
    /// That page and the others of its index node, about 540 kB.
    Node,
}

/// Reads and verifies the pages around `key`. Returns `None` if the volume is missing or damaged. It blocks.
pub fn read_pages(
    store: &dyn VolumeStore,
    root: &Digest,
    key: VolumeKey,
    extent: Extent,
) -> Option<ProvenPages> {
    let read_range = |offset, length| store.read_range(root, offset, length);
    read_pages_with(read_range, store.get_size_bytes(root)?, root, key, extent)
}

/// Like [`read_pages`], for a file of `size_bytes` from which `read_range` takes an offset and a length.
pub fn read_pages_with(
    mut read_range: impl FnMut(u64, usize) -> Option<Vec<u8>>,
    size_bytes: u64,
    root: &Digest,
    key: VolumeKey,
    extent: Extent,
) -> Option<ProvenPages> {
    let root_offset = size_bytes.checked_sub(POINTER_BYTES as u64)?;
    let mut pointers: Vec<Pointer> = vec![decode(&read_range(root_offset, POINTER_BYTES)?).ok()?];
    let mut read_child =
        |child: &Pointer| read_range(child.offset, MAX_CHILD_BYTES.min(child.length as usize));
    let mut path = MerklePath::default();
    for level in (1..=pointers[0].level).rev() {
        pointers = decode(&read_child(pointers.first()?)?).ok()?;
        if level > 1 || extent == Extent::Page {
            let index = pointers.partition_point(|child| child.start <= key).checked_sub(1)?;
            let mut lower_path = build_tree(&pointers).build_path(index);
            lower_path.index |= path.index << lower_path.siblings.len();
            lower_path.siblings.extend(path.siblings);
            (path, pointers) = (lower_path, vec![pointers[index]]);
        }
    }
    // The pages of a node are adjacent.
    let lengths = pointers.iter().map(|page| page.length as usize);
    let total_length = lengths.clone().sum::<usize>().min(FANOUT * MAX_PAGE_BYTES);
    let bytes = read_range(pointers.first()?.offset, total_length)?;
    let mut remainder = bytes.as_slice();
    let pages = lengths.map(|length| Some(remainder.split_off(..length)?.to_vec())).collect::<Option<_>>()?;
    let proven = ProvenPages { pages, path };
    proven.verify(root, key).then_some(proven)
}
