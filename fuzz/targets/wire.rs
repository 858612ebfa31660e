//! Bytes from a peer are refused, or mean the same when passed on, however the stream is cut.

#![no_main]

use bytes::BytesMut;
use tidewire_protocol::{Message, WireError};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    assert_eq!(decode_in_pieces(input, usize::MAX), decode_in_pieces(input, 7));

    // Few mutations leave a length right, so the input is also tried as the content of one message.
    let Ok(messages) = decode_in_pieces(&[&varint(input.len()), input].concat(), usize::MAX) else { return };
    let [message] = &messages[..] else { panic!("one whole message was taken for {}", messages.len()) };
    let mut again = Vec::new();
    message.encode(&mut again);
    assert_eq!(message.encoded_size(), again.len());
    assert_eq!(decode_in_pieces(&again, usize::MAX), Ok(messages));
});

fn decode_in_pieces(stream: &[u8], piece_size: usize) -> Result<Vec<Message>, WireError> {
    let (mut buffer, mut messages) = (BytesMut::new(), Vec::new());
    for piece in stream.chunks(piece_size) {
        buffer.extend_from_slice(piece);
        while let Some(message) = Message::decode(&mut buffer)? {
            messages.push(message);
        }
    }
    Ok(messages)
}

fn varint(number: usize) -> Vec<u8> {
    if number < 0x80 { vec![number as u8] } else { [vec![number as u8 | 0x80], varint(number >> 7)].concat() }
}
