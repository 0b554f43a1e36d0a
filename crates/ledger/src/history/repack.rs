//! Moving the loose files of earlier releases into packs, in the background. A start goes on with those that are left.

use std::{io, sync::Arc, time::Duration};

use tokio::{
    sync::mpsc,
    time::{Instant, sleep},
};

use crate::{
    files::{Extent, blocking},
    replica::Shared,
};

/// Until these rules are published, a replica may go back to a release that reads no packs.
pub const PACKED_RULES: u32 = 7;
const RETRY: Duration = Duration::from_secs(60);

pub async fn run(shared: Arc<Shared>) {
    // Only a signed block's rules are sure to stay.
    let mut states = shared.views.state.subscribe();
    let is_final = |state: &crate::state::State| state.unsigned.is_empty();
    let is_due = |state: &_| is_final(state) && state.inbox.schedule().newest_terms().rules >= PACKED_RULES;
    states.wait_for(is_due).await.map(drop).expect("the sender lives as long as the replica");
    if !shared.files.begin_packing() {
        return;
    }
    while let Err(error) = repack_all(&shared).await {
        tracing::warn!(%error, "cannot move a file into a pack, and will try again");
        sleep(RETRY).await;
    }
}

/// One file that fails holds up no other.
async fn repack_all(shared: &Shared) -> io::Result<()> {
    let ((sender, mut keys), files) = (mpsc::channel(1), shared.files.clone());
    // There can be millions, so they are listed as they are needed.
    let list = blocking(move || files.list_loose().try_for_each(|key| sender.blocking_send(key)));
    let repack = async {
        let (mut moved, mut outcome) = (0u64, Ok(()));
        while let Some(key) = keys.recv().await {
            let (files, began) = (shared.files.clone(), Instant::now());
            match blocking(move || files.repack(key)).await {
                Ok(()) => moved += 1,
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) => outcome = Err(error),
            }
            // It takes at most half of the disk's time.
            sleep(began.elapsed()).await;
        }
        (moved, outcome)
    };
    let (_, (moved, outcome)) = tokio::join!(list, repack);
    if moved > 0 {
        let files = shared.files.clone();
        blocking(move || files.remove_empty_folders(Extent::ALL)).await;
        tracing::info!(files = moved, "has moved loose files into packs");
    }
    outcome
}
