//! Letting a replica that lacks much of history go on without it.

use std::time::Duration;

use futures_util::future::try_join_all;
use tokio::time::{sleep, timeout};

use super::{Mark, ROUND_FILES, Stores, mark::read_marks, prune::raise_floor, release::require_redundancy};
use crate::files::Key;

/// A replica that lacks fewer blocks fetches them.
const FAR_BLOCKS: u64 = 300;
/// How long the fetching of files waits for marks and floors, and then for their block.
pub const ANSWER_TIME: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(20);

/// Whether it lacks all history, or so much that it had better go on from the others' floor.
pub async fn may_skip(stores: &impl Stores) -> bool {
    let whole = stores.progress().whole;
    let gap = [whole + 1, if whole == 0 { 1 } else { whole + FAR_BLOCKS }];
    !stores.history().archives.is_empty()
        && gap[1] < stores.newest_height()
        && stores.sizes(gap.map(Key::Block).into()).await == [0, 0]
}

/// What it tells a replica that may skip. It is no guide if it has yet to skip itself, or if it keeps a file below its floor
/// for an archive that lacks it.
pub async fn floor_for_others(stores: &impl Stores) -> Option<Mark> {
    let (history, floor) = (stores.history(), stores.history().marked_floor());
    let left = stores.list(floor.extent(), None, ROUND_FILES).await;
    let is_needed = |key: &Key| history.archives.iter().any(|watched| watched.lock().lacks(*key));
    (stores.newest().is_some() && !left.iter().any(is_needed) && !may_skip(stores).await).then_some(floor)
}

/// Raises the floor to the lowest that the others name, if a majority of all replicas has named one. An archive may have lost
/// anything, so what a majority has kept must be on a majority again once this replica is ready.
///
/// Only a replica that has no others goes by the archives' lowest mark. The files that it holds below its new floor stay until
/// they are [read back](super::release).
pub async fn skip_archived(stores: &impl Stores) {
    let replicas = stores.history().setup.replicas;
    let marks = if replicas > 1 {
        let floors = stores.other_floors().await;
        if floors.len() < replicas.div_ceil(2) {
            return;
        }
        floors
    } else {
        let marks = try_join_all((0..stores.history().archives.len()).map(|archive| read_marks(stores, archive)));
        let Ok(Ok(marks)) = timeout(ANSWER_TIME, marks).await else { return };
        let Ok(Ok(())) = timeout(ANSWER_TIME, require_redundancy(stores)).await else { return };
        marks.into_iter().map(|marks| marks.highest).collect()
    };
    let mark = marks.into_iter().min_by_key(|mark| mark.height);
    let Some(mark) = mark.filter(|mark| mark.height > stores.progress().whole) else { return };
    let reached = async {
        while stores.newest_height() < mark.height {
            sleep(POLL).await;
        }
    };
    if timeout(ANSWER_TIME, reached).await.is_ok() && mark.is_ours(stores).await == Some(true) {
        raise_floor(stores, mark, true).await;
    }
}
