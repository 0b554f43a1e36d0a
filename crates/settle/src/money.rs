//! A gateway's dealings in money: it brings totals to the ledger, and reads what everyone can pay and how withdrawals stand.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tidewater_inbox::{Funds, Page, Query, Rejection, Request, SignedTotal, Total, WaitingTotals};
use tidewater_ledger_client::Error;
use tidewater_rules::Slot;
use tokio::{sync::Notify, time::sleep};

use crate::{Settler, Tasks, Update, file::File, scatter};

/// The file is written, and the ledger is called, this often at most.
const PAUSE: Duration = Duration::from_secs(1);

pub struct Money {
    totals: Mutex<WaitingTotals>,
    /// Its own totals until they are charged, which the file has too.
    unbilled: Mutex<WaitingTotals>,
    /// It has one of those that is not in the file.
    signed: Notify,
    /// It has a total of another gateway's that is not in the file.
    collected: Notify,
    pub totals_file: File,
    /// So that a gateway which starts while the ledger is down knows what it can pay.
    pub funds_file: File,
    /// The funds, the tabs and the bridge, as last read.
    accounts: Mutex<Arc<Page>>,
}

impl Money {
    pub fn open(totals_file: File, funds_file: File) -> Money {
        let totals = Mutex::new(totals_file.read().unwrap_or_default());
        let (unbilled, signed, accounts) = Default::default();
        Money { totals, unbilled, signed, collected: Notify::new(), totals_file, funds_file, accounts }
    }

    /// A leader pays for the totals that it loses. Its own are with other leaders too, so they are written only once in a block.
    pub async fn store_totals(&self) {
        loop {
            self.collected.notified().await;
            sleep(PAUSE).await;
            self.write_totals();
        }
    }

    fn write_totals(&self) {
        let mut totals = self.totals.lock().clone();
        self.unbilled.lock().iter().for_each(|signed| totals.add(*signed));
        self.totals_file.put(&totals);
    }

    /// So that a restart does not spend that money again, whether or not the ledger is in reach.
    async fn store_unbilled(&self, block: Duration) {
        loop {
            self.signed.notified().await;
            sleep(block).await;
            self.write_totals();
        }
    }
}

impl Settler {
    /// Keeps a total until its slot has settled, and returns at once.
    pub fn keep_total(&self, signed: SignedTotal) {
        self.0.money.totals.lock().add(signed);
        if self.0.epochs.lock().schedule.key(signed.total.gateway) == Ok(self.0.config.key.public()) {
            self.0.money.unbilled.lock().add(signed);
            self.0.money.signed.notify_one();
        } else {
            self.0.money.collected.notify_one();
        }
    }

    /// The funds, the tabs and the bridge, as a gateway has last read them.
    pub fn accounts(&self) -> Arc<Page> {
        self.0.money.accounts.lock().clone()
    }
}

impl Tasks<'_> {
    pub async fn deal_in_money(&self) {
        let block = Duration::from_millis(self.shared.client.genesis().block_ms);
        tokio::select! {
            () = self.deal_in_each_block() => {}
            () = self.shared.money.store_unbilled(block) => {}
        }
    }

    async fn deal_in_each_block(&self) {
        let (genesis, mut heads) = (self.shared.client.genesis(), self.shared.heads.subscribe());
        let at_genesis = || Funds::at_genesis(genesis).filter(|_| heads.borrow().is_none());
        let funds = self.shared.money.funds_file.read().or_else(at_genesis);
        let inherited = self.inherit_totals();
        self.tell_of(Page { funds, ..Page::default() }, &inherited).await;
        let mut done_height = 0;
        loop {
            let is_new = |head: &Option<tidewater_rules::Block>| head.is_some_and(|block| block.height > done_height);
            let Ok(Some(block)) = heads.wait_for(is_new).await.map(|head| *head) else { return };
            scatter(0..genesis.block_ms.min(4_000) / 2).await;
            // `follow` logs a ledger that cannot be reached.
            if self.hand_in_totals(block.tip.position.slot).await.is_ok()
                && self.read_accounts(done_height, &inherited).await.is_ok()
            {
                done_height = block.height;
            }
            sleep(PAUSE).await;
        }
    }

    /// The gateway's own totals in the file. The protocol knows only what this process has brought.
    fn inherit_totals(&self) -> Vec<Total> {
        let (money, schedule) = (&self.shared.money, self.shared.schedule());
        let is_own = |signed: &&SignedTotal| schedule.key(signed.total.gateway) == Ok(self.shared.config.key.public());
        let own = Vec::from_iter(money.totals.lock().iter().filter(is_own).copied());
        own.iter().for_each(|signed| money.unbilled.lock().add(*signed));
        own.iter().map(|signed| signed.total).collect()
    }

    async fn hand_in_totals(&self, settled: Slot) -> Result<(), Error> {
        loop {
            let due = self.shared.money.totals.lock().due(settled);
            if due.is_empty() {
                return Ok(());
            }
            // One whose signer the ledger has forgotten must not spoil the others.
            if !self.hand_in_together(&due).await? {
                for one in due.chunks(1) {
                    self.hand_in_together(one).await?;
                }
            }
            self.shared.money.totals.lock().remove(&due);
        }
    }

    /// Says whether the ledger has found them valid.
    async fn hand_in_together(&self, totals: &[SignedTotal]) -> Result<bool, Error> {
        match self.shared.client.submit(&Request::Totals(totals.to_vec())).await {
            Ok(_) | Err(Error::Rejected(Rejection::NothingNew)) => Ok(true),
            Err(Error::Rejected(_)) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// A replica that is behind must not bring back balances from before `known_height`.
    async fn read_accounts(&self, known_height: u64, inherited: &[Total]) -> Result<(), Error> {
        let (terms, held) = (self.shared.schedule().newest_terms(), self.shared.money.accounts.lock().clone());
        let read = async |query, is_wanted| match is_wanted {
            true => match self.shared.client.query(query).await? {
                Some((block, page)) if block.value.height >= known_height => Ok(page),
                _ => Err(Error::Unavailable("the replica is behind".into())),
            },
            false => Ok(Page::default()),
        };
        let fees = read(Query::FEES, terms.fees().is_some() || held.funds.is_some()).await?;
        let bridge = read(Query::BRIDGE, terms.attesters().is_some()).await?.bridge;
        if let Some(funds) = &fees.funds {
            self.shared.money.funds_file.put(funds);
            self.shared.money.unbilled.lock().forget_before(funds.open_from);
        }
        self.tell_of(Page { bridge, ..fees }, inherited).await;
        Ok(())
    }

    async fn tell_of(&self, accounts: Page, inherited: &[Total]) {
        let funds = accounts.funds.clone();
        *self.shared.money.accounts.lock() = Arc::new(accounts);
        if let Some(funds) = funds {
            let funds = funds.less(inherited, &self.shared.schedule());
            self.send(Update::Funds(Arc::new(funds))).await;
        }
    }
}
