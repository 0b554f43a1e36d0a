//! Stretches of the log, as nodes send them.

use std::sync::Arc;

use tidewater_rules::{Certificate, Fragment, Segment};
use tidewater_safety::Chain;

/// A segment stops after the fragment that takes it past this size.
pub const SEGMENT_BYTES: usize = 1 << 20;

/// The fragments with enough of their certificates to make each of them saved.
pub fn segment<'a>(chain: &Chain, fragments: impl Iterator<Item = &'a Arc<Fragment>>) -> Segment {
    segment_within(chain, fragments, SEGMENT_BYTES)
}

/// The same, up to the fragment that takes it past `page` bytes.
pub fn segment_within<'a>(chain: &Chain, fragments: impl Iterator<Item = &'a Arc<Fragment>>, page: usize) -> Segment {
    let (mut segment, mut bytes) = (Segment::default(), 0);
    for fragment in fragments {
        segment.fragments.push(fragment.clone());
        if let Some(certificate) = chain.link(&fragment.id().hash).and_then(|link| link.certificate.clone()) {
            // A later certificate of the slot covers this one. Every 32nd stays, to keep clients' evidence short.
            let same_slot = |last: &mut Arc<Certificate>| last.header.slot == certificate.header.slot;
            segment.certificates.pop_if(|last| same_slot(last) && last.header.sequence % 32 != 31);
            segment.certificates.push(certificate);
        }
        bytes += fragment.size();
        if bytes >= page {
            break;
        }
    }
    segment
}
