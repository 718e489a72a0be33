//! Decodes a validator's frame without letting it expand to many times its size.

use std::sync::LazyLock;

use mojave_types::{Height, MAX_READ_WEIGHT, ServerMessage, decode, encode};

const MAX_BLOCKS_PER_REPLY: usize = 4096;
/// The offset of the list's length in `Answers`, `AnswersAt` and `Blocks`, after the variant tag and the id.
const LENGTH_OFFSET: usize = 1 + size_of::<u64>();

/// The variant tag and the longest list of each message whose elements can encode in a few bytes.
static LIST_LIMITS: LazyLock<[(u8, usize); 3]> = LazyLock::new(|| {
    [
        (encode(&ServerMessage::Answers { id: 0, answers: Vec::new() })[0], MAX_READ_WEIGHT),
        (
            encode(&ServerMessage::AnswersAt { id: 0, answers: Vec::new(), height: Height(0) })[0],
            MAX_READ_WEIGHT,
        ),
        (encode(&ServerMessage::Blocks { id: 0, blocks: Vec::new() })[0], MAX_BLOCKS_PER_REPLY),
    ]
});

pub fn decode_reply(frame: &[u8]) -> Option<ServerMessage> {
    if let Some((_, limit)) = LIST_LIMITS.iter().find(|(tag, _)| frame.first() == Some(tag))
        && u32::from_le_bytes(*frame.get(LENGTH_OFFSET..)?.first_chunk()?) as usize > *limit
    {
        return None;
    }
    decode(frame).ok()
}

#[cfg(test)]
mod tests {
    use mojave_types::Answer;

    use super::*;

    #[test]
    fn more_answers_than_any_read_has_are_not_decoded() {
        for (count, is_valid) in [(MAX_READ_WEIGHT, true), (MAX_READ_WEIGHT + 1, false)] {
            let message = ServerMessage::Answers { id: 7, answers: vec![Answer::Account(None); count] };
            assert_eq!(decode_reply(&encode(&message)).is_some(), is_valid);
        }
    }
}
