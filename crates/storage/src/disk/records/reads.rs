//! Reads that are located first and performed later, so that a thread can wait for the disk without holding the sequence.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use super::format::{RECORD_HEADER_BYTES, SEGMENT_HEADER_BYTES, Salt, get_segment_path};
use super::writer::Buffer;
use super::{RecordSequence, recovery};
use crate::disk::error::{Context, Result};

enum Source {
    Memory(Arc<Buffer>),
    Segment { directory: PathBuf, start: u64 },
}

/// Where a record was when it was located. A read fails if its segment has been released since.
pub struct RecordLocation {
    salt: Salt,
    position: u64,
    source: Source,
}

impl RecordSequence {
    /// Returns `None` if `position` is released or at the end.
    pub fn locate(&self, position: u64) -> Option<RecordLocation> {
        let source = if let Some(offset) = position.checked_sub(self.pending.start) {
            let bytes = self.pending.bytes.get(offset as usize..)?;
            let record_bytes = self.salt.decode_header(position, bytes)?.get_record_bytes();
            Source::Memory(Arc::new(Buffer { start: position, bytes: bytes[..record_bytes].to_vec() }))
        } else {
            let state = self.shared.lock();
            match state.unwritten.iter().rfind(|buffer| buffer.start <= position) {
                Some(buffer) => Source::Memory(buffer.clone()),
                None => {
                    let index =
                        state.segment_starts.partition_point(|start| *start <= position).checked_sub(1)?;
                    Source::Segment { directory: self.directory.clone(), start: state.segment_starts[index] }
                }
            }
        };
        Some(RecordLocation { salt: self.salt, position, source })
    }

    /// Returns a blocking function that reads the payload at `position`, unless that is released before it ends.
    pub fn prepare_read(&self, position: u64) -> impl FnOnce() -> Result<Option<Vec<u8>>> + Send + use<> {
        let (location, shared) = (self.locate(position), self.shared.clone());
        move || match location.map_or(Ok(None), |location| location.read()) {
            Err(_) if position < shared.lock().segment_starts[0] => Ok(None),
            result => result,
        }
    }
}

impl RecordLocation {
    /// Returns the payload.
    pub fn read(&self) -> Result<Option<Vec<u8>>> {
        let (directory, start) = match &self.source {
            Source::Memory(buffer) => {
                let bytes = buffer.bytes.get((self.position - buffer.start) as usize..).unwrap_or_default();
                let header = self.salt.decode_header(self.position, bytes);
                let size_bytes = header.map(|header| header.payload_bytes);
                return Ok(size_bytes.map(|size_bytes| bytes[RECORD_HEADER_BYTES..][..size_bytes].to_vec()));
            }
            Source::Segment { directory, start } => (directory, *start),
        };
        let path = get_segment_path(directory, start);
        match File::open(&path).and_then(|file| self.read_file(&file, start)) {
            Ok(Some(payload)) => Ok(Some(payload)),
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error).context("read", &path),
            _ => Err(recovery::report_invalid_record(directory, start, self.position)),
        }
    }

    fn read_file(&self, file: &File, start: u64) -> io::Result<Option<Vec<u8>>> {
        let offset = SEGMENT_HEADER_BYTES + self.position - start;
        let mut header = [0; RECORD_HEADER_BYTES];
        file.read_exact_at(&mut header, offset)?;
        let Some(header) = self.salt.decode_header(self.position, &header) else { return Ok(None) };
        let mut payload = vec![0; header.payload_bytes];
        file.read_exact_at(&mut payload, offset + RECORD_HEADER_BYTES as u64)?;
        Ok(header.matches_payload(&payload).then_some(payload))
    }

    /// Visits this record and the later ones of its segment or buffer, except for damaged ones. It reads the file at once.
    pub fn scan(&self, visit: &mut dyn FnMut(u64, &[u8])) -> Result<()> {
        let file_bytes;
        let (bytes, offset) = match &self.source {
            Source::Memory(buffer) => (&buffer.bytes, self.position - buffer.start),
            Source::Segment { directory, start } => {
                let path = get_segment_path(directory, *start);
                file_bytes = fs::read(&path).context("read", &path)?;
                (&file_bytes, SEGMENT_HEADER_BYTES + self.position - start)
            }
        };
        let (mut position, mut bytes) = (self.position, bytes.get(offset as usize..).unwrap_or_default());
        while let Some((offset, _)) = self.salt.search_records(position, bytes).next() {
            if let (Source::Segment { directory, start }, 1..) = (&self.source, offset) {
                let error = recovery::report_invalid_record(directory, *start, position);
                tracing::warn!(%error, "skipping an archived block");
            }
            let end = offset + self.salt.visit_records(position + offset as u64, &bytes[offset..], visit);
            (position, bytes) = (position + end as u64, &bytes[end..]);
        }
        Ok(())
    }
}
