//! The file format of histories, block logs and samples: frames of `version (u16) || length (u32) || LZ4 block`.

use std::borrow::Cow;
use std::io::{self, Read, Write};

const FRAME_VERSION: u16 = 2;
const HEADER_BYTES: usize = 6;
/// The most by which LZ4 expands a block.
const MAX_COMPRESSION_RATIO: usize = 255;

/// One encoded block, or one chunk of a history. The thread that processes it decompresses it.
pub enum Frame<'a> {
    Plain(Cow<'a, [u8]>),
    Compressed(Vec<u8>),
}

pub type Frames<'a> = Box<dyn Iterator<Item = io::Result<Frame<'a>>> + Send + 'a>;

pub(crate) fn create_data_error(message: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message.to_string())
}

pub(crate) fn compress(bytes: &[u8]) -> Vec<u8> {
    lz4_flex::block::compress_prepend_size(bytes)
}

pub(crate) fn decompress(bytes: &[u8]) -> io::Result<Vec<u8>> {
    let (size, block) = lz4_flex::block::uncompressed_size(bytes).map_err(create_data_error)?;
    if size > block.len() * MAX_COMPRESSION_RATIO {
        return Err(create_data_error(format!("{} compressed bytes cannot hold {size}", block.len())));
    }
    lz4_flex::block::decompress(block, size).map_err(create_data_error)
}

/// Reads exactly `length` bytes, and allocates only as they arrive.
pub(crate) fn read_bytes(reader: impl Read, length: u32) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity((length as usize).min(1 << 20));
    let is_complete = reader.take(length.into()).read_to_end(&mut bytes)? == length as usize;
    if is_complete { Ok(bytes) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
}

impl<'a> Frame<'a> {
    pub(crate) fn get_stored_size(&self) -> usize {
        match self {
            Self::Plain(bytes) => bytes.len(),
            Self::Compressed(bytes) => bytes.len(),
        }
    }

    pub fn into_bytes(self) -> io::Result<Cow<'a, [u8]>> {
        match self {
            Self::Plain(bytes) => Ok(bytes),
            Self::Compressed(bytes) => decompress(&bytes).map(Cow::Owned),
        }
    }
}

pub fn write_frame(bytes: &[u8], writer: &mut impl Write) -> io::Result<()> {
    let bytes = compress(bytes);
    let length = u32::try_from(bytes.len()).map_err(io::Error::other)?;
    writer.write_all(&[&FRAME_VERSION.to_le_bytes()[..], &length.to_le_bytes()].concat())?;
    writer.write_all(&bytes)
}

fn read_frame<'a>(reader: &mut impl Read) -> io::Result<Option<Frame<'a>>> {
    let mut header = [0; HEADER_BYTES];
    if reader.read(&mut header[..1])? == 0 {
        return Ok(None);
    }
    reader.read_exact(&mut header[1..])?;
    let (version, length): (u16, u32) = borsh::from_slice(&header)?;
    if version != FRAME_VERSION {
        return Err(create_data_error(format!("the frame version must be {FRAME_VERSION}, got {version}")));
    }
    Ok(Some(Frame::Compressed(read_bytes(reader, length)?)))
}

/// Iterates over what [`write_frame`] wrote.
pub fn read_frames<'a>(mut reader: impl Read + Send + 'a) -> Frames<'a> {
    Box::new(std::iter::from_fn(move || read_frame(&mut reader).transpose()))
}

pub(crate) fn borrow_frames(frames: &[Vec<u8>]) -> Frames<'_> {
    Box::new(frames.iter().map(|bytes| Ok(Frame::Plain(bytes.into()))))
}
