//! What waits for the ledger.

use super::*;

#[test]
fn a_backlog_of_small_syncs_weighs_what_it_takes_on_disk() {
    let (_dir, rig, mut model, mut rng) = filled(&small(), 0);
    for n in 0..40 {
        let new = fragment(&mut rng, &model.header(n), Slot(1 + n as u64), 0);
        rig.apply(&mut model, Step::Record(Record::Fragment(new.clone())));
        rig.apply(&mut model, Step::Record(Record::Certificate(certificate(VoteKind::Checkpoint, &new))));
        assert!(rig.sync(&model));
    }
    let least = 40 * tidewater_store::BLOCK_BYTES as u64 - 3 * u64::from(small().segment_bytes);
    assert!(rig.log.recent_backlog_bytes() > least, "{}", rig.log.recent_backlog_bytes());
    rig.log.settle(model.block()).unwrap();
    assert_eq!((rig.log.backlog_bytes(), rig.log.recent_backlog_bytes()), (0, 0));
}
