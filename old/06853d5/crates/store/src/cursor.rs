//! One reader's access to rows and items, wherever they are: in memory, in an index or in a segment.

use std::{io, sync::Arc};

use tidewater_rules::{Certificate, Fragment, Header, Record, Recovered, Segment, VALIDITY_SLOTS};

use crate::{
    ReadError,
    frame::{Address, Item, Point, Reader},
    index::{Index, PAGE_ROWS, Row, Span},
    journal::Journal,
};

/// Why a read failed, in enough detail for recovery to act on.
#[derive(Debug)]
pub enum Fault {
    NotYet,
    /// No index covers the row.
    Missing,
    BadIndex(u32),
    BadFrame(Address),
    Io(io::Error),
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Fault {
        Fault::Io(error)
    }
}

impl From<Fault> for ReadError {
    fn from(fault: Fault) -> ReadError {
        match fault {
            Fault::NotYet => return ReadError::NotYet,
            Fault::Missing => {}
            fault => tracing::warn!(?fault, "part of the journal is unreadable"),
        }
        ReadError::NotHeld
    }
}

pub struct Cursor {
    pub journal: Arc<Journal>,
    /// These are as of the cursor's creation.
    generation: u64,
    pub saved: Point,
    pub finalized: Point,
    pub settled: Point,
    index: Option<Index>,
    /// The last page read, and the number of its first row.
    page: (u64, Vec<Row>),
    reader: Reader,
}

impl Cursor {
    pub fn new(journal: &Arc<Journal>) -> Cursor {
        let view = &journal.state.lock().view;
        Cursor {
            journal: journal.clone(),
            generation: view.generation,
            saved: view.saved,
            finalized: view.finalized,
            settled: view.settled,
            index: None,
            page: (0, Vec::new()),
            reader: Reader::default(),
        }
    }

    /// Whether all that it has read belongs to one chain.
    pub fn is_current(&self) -> bool {
        self.journal.state.lock().view.generation == self.generation
    }

    pub fn index(&mut self, span: &Arc<Span>) -> Result<&Index, Fault> {
        if self.index.as_ref().is_none_or(|index| index.span.segment != span.segment) {
            let name = self.journal.state.lock().segments.get(&span.segment).copied().ok_or(Fault::Missing)?;
            self.index = Index::open(&self.journal.folder, name, span.clone())?;
        }
        self.index.as_ref().ok_or(Fault::BadIndex(span.segment))
    }

    fn load_page(&mut self, span: &Arc<Span>, page: u64) -> Result<&[Row], Fault> {
        let rows = self.index(span)?.page(page)?.ok_or(Fault::BadIndex(span.segment))?;
        self.page = (span.from.rows + page * PAGE_ROWS, rows);
        Ok(&self.page.1)
    }

    pub fn row(&mut self, number: u64) -> Result<Row, Fault> {
        if let Some(row) = number.checked_sub(self.page.0).and_then(|place| self.page.1.get(place as usize)) {
            return Ok(*row);
        }
        let span = {
            let view = &self.journal.state.lock().view;
            if number >= view.base.rows {
                return view.rows.get(view.place(number)).map(|fresh| fresh.row).ok_or(Fault::NotYet);
            }
            let span = view.indexed.get(view.indexed.partition_point(|span| span.to.rows <= number));
            span.filter(|span| span.from.rows <= number).ok_or(Fault::Missing)?.clone()
        };
        let place = number - span.from.rows;
        let page = self.load_page(&span, place / PAGE_ROWS)?;
        page.get((place % PAGE_ROWS) as usize).copied().ok_or(Fault::BadIndex(span.segment))
    }

    /// The number of the first row for which `reached` holds, as it must for all later ones. If there is none, that
    /// of the next row to come.
    pub fn seek(&mut self, reached: impl Fn(&Header) -> bool) -> Result<u64, Fault> {
        let span = {
            let view = &self.journal.state.lock().view;
            if !reached(&view.base.header) {
                return Ok(view.base.rows + view.rows.partition_point(|fresh| !reached(&fresh.row.header)) as u64);
            }
            let span = view.indexed.get(view.indexed.partition_point(|span| !reached(&span.to.header)));
            span.filter(|span| !reached(&span.from.header)).ok_or(Fault::Missing)?.clone()
        };
        let (mut low, mut high) = (0, span.row_pages());
        while low < high {
            let middle = low.midpoint(high);
            let rows = self.load_page(&span, middle)?;
            match rows.partition_point(|row| !reached(&row.header)) {
                0 => high = middle,
                place if place == rows.len() => low = middle + 1,
                place => return Ok(self.page.0 + place as u64),
            }
        }
        Ok(span.from.rows + low * PAGE_ROWS)
    }

    /// The number of the saved row that holds an entry.
    pub fn seek_entry(&mut self, index: u64) -> Result<u64, Fault> {
        if index >= self.saved.header.end_index() {
            return Err(Fault::NotYet);
        }
        self.seek(|header| header.end_index() > index)
    }

    /// The number of the first row that a gateway needs in order to refuse repeated transactions.
    pub fn seek_replay(&mut self) -> Result<u64, Fault> {
        let origin = self.journal.state.lock().view.origin.position;
        let slot = self.finalized.header.slot.saturating_sub(VALIDITY_SLOTS);
        self.seek(|header| header.slot >= slot && header.position() > origin)
    }

    pub fn item(&mut self, address: Address) -> Result<Item, Fault> {
        let name = {
            let state = self.journal.state.lock();
            if let Some(recent) = state.recent_from(address).next().filter(|recent| recent.address == address) {
                return Ok(recent.item.clone());
            }
            *state.segments.get(&address.segment).ok_or(Fault::Missing)?
        };
        let frame = self.reader.frame(&self.journal.folder, name, address.offset)?;
        if let Some(item) = frame.and_then(|frame| frame.item()) {
            return Ok(item);
        }
        // The reader may have read ahead to here before this frame was written.
        self.reader = Reader::default();
        let frame = self.reader.frame(&self.journal.folder, name, address.offset)?;
        frame.and_then(|frame| frame.item()).ok_or(Fault::BadFrame(address))
    }

    /// Checks a frame on disk without decoding it.
    pub fn check(&mut self, address: Address) -> Result<(), Fault> {
        let name = *self.journal.state.lock().segments.get(&address.segment).ok_or(Fault::Missing)?;
        self.reader.frame(&self.journal.folder, name, address.offset)?.map(drop).ok_or(Fault::BadFrame(address))
    }

    fn record(&mut self, address: Address) -> Result<Record, Fault> {
        if let Item::Record(record) = self.item(address)? { Ok(record) } else { Err(Fault::BadFrame(address)) }
    }

    pub fn fragment(&mut self, address: Address) -> Result<Arc<Fragment>, Fault> {
        if let Record::Fragment(found) = self.record(address)? { Ok(found) } else { Err(Fault::BadFrame(address)) }
    }

    pub fn certificate(&mut self, address: Address) -> Result<Arc<Certificate>, Fault> {
        if let Record::Certificate(found) = self.record(address)? { Ok(found) } else { Err(Fault::BadFrame(address)) }
    }

    /// Reads fragments and certificates in one pass over the journal.
    pub fn segment(&mut self, mut addresses: Vec<Address>) -> Result<Segment, Fault> {
        addresses.sort_unstable();
        let mut segment = Segment::default();
        for address in addresses {
            match self.record(address)? {
                Record::Fragment(fragment) => segment.fragments.push(fragment),
                Record::Certificate(certificate) => segment.certificates.push(certificate),
                _ => return Err(Fault::BadFrame(address)),
            }
        }
        segment.fragments.sort_by_key(|fragment| fragment.id().position);
        segment.certificates.sort_by_key(|certificate| (certificate.position(), certificate.kind));
        Ok(segment)
    }

    pub fn recovered(&mut self) -> Result<Recovered, Fault> {
        let (checkpoint, votes, mut addresses, witnessed) = {
            let view = &self.journal.state.lock().view;
            (view.checkpoint.clone(), view.votes.clone(), view.open_records(), view.witnessed.clone())
        };
        addresses.sort_unstable();
        let mut records: Vec<_> = witnessed.into_iter().map(|(address, id)| (address, Record::Witnessed(id))).collect();
        for address in addresses {
            records.push((address, self.record(address)?));
        }
        records.sort_by_key(|(address, _)| *address);
        Ok(Recovered { checkpoint, votes, records: records.into_iter().map(|(_, record)| record).collect() })
    }
}
