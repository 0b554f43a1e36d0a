//! Both directions of the clients' binary stream. How the bytes are cut into reads must change nothing.
#![no_main]

use bytes::BytesMut;
use tidewater_client::stream::{Answer, Submission, SubmissionDecoder, decode_answer};
use tidewater_rules::Hash;

fn submissions(bytes: &[u8], read: usize) -> Vec<Submission> {
    let (mut decoder, mut buffer, mut all) = (SubmissionDecoder::default(), BytesMut::new(), Vec::new());
    for piece in bytes.chunks(read) {
        buffer.extend_from_slice(piece);
        all.extend(std::iter::from_fn(|| decoder.decode(&mut buffer)));
    }
    all
}

/// Like `submissions`, but gives up whatever is unfinished after each read. Only the tags are left to compare.
fn impatient_tags(bytes: &[u8], read: usize) -> Vec<u64> {
    let (mut decoder, mut buffer, mut tags) = (SubmissionDecoder::default(), BytesMut::new(), Vec::new());
    for piece in bytes.chunks(read) {
        buffer.extend_from_slice(piece);
        tags.extend(std::iter::from_fn(|| decoder.decode(&mut buffer)).map(|submission| submission.tag));
        tags.extend(decoder.abandon(&mut buffer));
    }
    tags
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((read, bytes)) = input.split_first() else { return };
    assert_eq!(submissions(bytes, usize::from(*read) + 1), submissions(bytes, usize::MAX));
    assert_eq!(impatient_tags(bytes, usize::from(*read) + 1), impatient_tags(bytes, usize::MAX));
    let framed = [&(bytes.len() as u32).to_le_bytes(), bytes].concat();
    for mut buffer in [bytes, &framed].map(BytesMut::from) {
        while let Ok(Some(answer)) = decode_answer(&mut buffer) {
            if let Answer::Placed(placed) = answer {
                placed.positions().for_each(drop);
                _ = placed.promises(|_| Some(Hash::ZERO));
            }
        }
    }
});
