//! The file format of histories and block logs: frames of `version (u16) || length (u32) || bytes`.

use std::io::{self, Read, Write};

/// The format of a recorded frame.
const FRAME_VERSION: u16 = 1;

const HEADER_BYTES: usize = 6;

/// Writes and removes all of `frames`.
pub fn drain_frames(frames: &mut Vec<Vec<u8>>, writer: &mut impl Write) -> io::Result<()> {
    for frame in frames.drain(..) {
        let length = u32::try_from(frame.len()).map_err(io::Error::other)?;
        writer.write_all(&[&FRAME_VERSION.to_le_bytes()[..], &length.to_le_bytes()].concat())?;
        writer.write_all(&frame)?;
    }
    Ok(())
}

/// Appends every frame in `reader` to `frames`.
pub fn load_frames(frames: &mut Vec<Vec<u8>>, mut reader: impl Read) -> io::Result<()> {
    loop {
        let mut header = [0; HEADER_BYTES];
        if reader.read(&mut header[..1])? == 0 {
            return Ok(());
        }
        reader.read_exact(&mut header[1..])?;
        let (version, length): (u16, u32) = borsh::from_slice(&header)?;
        if version != FRAME_VERSION {
            let message = format!("the frame version must be {FRAME_VERSION}, got {version}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let mut frame = vec![0; length as usize];
        reader.read_exact(&mut frame)?;
        frames.push(frame);
    }
}
