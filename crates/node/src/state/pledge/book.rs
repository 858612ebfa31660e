//! What the node has accepted, and no peer is known to hold.
//!
//! It lists those transactions one by one, so that a doubt ends by itself once they are back. Beyond a bound it keeps only where they
//! lie in the log, their stamps, and the sum of their hashes. That sum can still end a doubt, unless others lie among them.

use std::ops::Range;
use std::time::Instant;
use tidewire_store::UnnamedLoss;
use tidewire_transaction::{Entry, Slice, TransactionId};

/// So many that the pool holds are listed, and as many that it lacks. Each kind takes 5 MB of memory, and 3.5 MB of the file.
pub(super) const ROWS_MAX: usize = 1 << 16;
/// They stand for 67 million, which is more than two hours of the peak. Further ones widen the last.
const SPANS_MAX: usize = 1024;

/// The sum of a span whose members are not known. Not even an empty set has it.
pub(super) const NO_SUM: u64 = 1;
pub(super) const NO_SLICE: Slice = Slice(u64::MAX);
pub(super) const NO_SLICES: Range<Slice> = Slice(0)..Slice(0);

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Book {
    pub rows: Vec<Row>,
    pub spans: Vec<Span>,
    /// The stamps of those that are in no row, and that may have gone with a pool.
    pub vanished: Range<Slice>,
    /// The same of those that damage may have taken.
    pub damaged: Range<Slice>,
    /// Where earlier runs may have ended between the pool's sync and the pledge. That has had no OK, but its repeat would get one.
    pub tail: Option<Span>,
    /// What would show that all of both are back, if anything would.
    pub proof: Option<Proof>,
}

/// The span is whole again if its sum is that of what it has left, and of all with its stamps that has come from a position on.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Proof {
    pub span: Span,
    pub returns_from: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Row {
    pub entry: Entry,
    /// Why the pool lacks it, if it does.
    pub loss: Option<Loss>,
    /// The pool has held it since then at the latest.
    pub since: Instant,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Loss {
    Vanished,
    Damaged,
}

/// All that the pool holds with these positions and stamps. Some of that may have come from peers.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Span {
    pub positions: Range<u64>,
    pub slices: Range<Slice>,
    /// Of the [terms](term) of all that have been folded into it.
    pub sum: u64,
    pub since: Instant,
}

/// A peer has been found to hold all with these stamps that the pool did then.
pub(super) struct Agreement {
    pub as_of: Instant,
    pub slices: Range<Slice>,
}

impl Default for Book {
    fn default() -> Self {
        Self { rows: Vec::new(), spans: Vec::new(), vanished: NO_SLICES, damaged: NO_SLICES, tail: None, proof: None }
    }
}

impl Book {
    /// Strikes off what peers have given receipts for. These are positions, in order.
    pub fn apply_receipts(&mut self, receipts: &[u64]) {
        self.rows.sort_by_key(|row| row.entry.position);
        let mut receipts = receipts.iter().peekable();
        self.rows.retain(|row| {
            while receipts.next_if(|&&position| position < row.entry.position).is_some() {}
            row.loss.is_some() || receipts.peek() != Some(&&row.entry.position)
        });
    }

    /// It says nothing of what the pool lacked.
    pub fn apply_agreement(&mut self, Agreement { as_of, slices }: &Agreement) {
        self.rows.retain(|row| row.loss.is_some() || row.since > *as_of || !slices.contains(&row.entry.id.slice()));
        for span in self.spans.iter_mut().chain(&mut self.tail).filter(|span| span.since <= *as_of) {
            if slices.start <= span.slices.start {
                span.slices.start = span.slices.start.max(slices.end);
            } else if span.slices.end <= slices.end {
                span.slices.end = span.slices.end.min(slices.start);
            }
        }
        self.drop_empty_spans();
    }

    fn drop_empty_spans(&mut self) {
        self.spans.retain(|span| !span.slices.is_empty());
        self.tail.take_if(|span| span.slices.is_empty());
    }

    pub fn add_tail(&mut self, span: Span) {
        self.tail = Some(self.tail.take().into_iter().fold(span, Span::and));
        self.drop_empty_spans();
    }

    /// All of it but the rows.
    pub fn ranges(&self) -> Self {
        let Self { spans, vanished, damaged, tail, proof, .. } = self;
        let (vanished, damaged) = (vanished.clone(), damaged.clone());
        Self { rows: Vec::new(), spans: spans.clone(), vanished, damaged, tail: tail.clone(), proof: proof.clone() }
    }

    /// Puts the rows in the order of the log, each once, and keeps them within their bound.
    pub fn tidy(&mut self) {
        self.rows.sort_by_key(|row| row.entry.position);
        self.rows.dedup_by_key(|row| row.entry);
        let lacking = self.rows.iter().filter(|row| row.loss.is_some()).count();
        // Half is left free, so that a node whose list is long does not write all of it again and again.
        let (are_many_held, are_many_lacking) = (self.rows.len() - lacking > ROWS_MAX / 2, lacking > ROWS_MAX);
        let is_folded = |row: &mut Row| if row.loss.is_some() { are_many_lacking } else { are_many_held };
        let mut folded = Self::default();
        self.rows.extract_if(.., is_folded).for_each(|row| folded.fold_in(&row));
        self.merge(folded);
    }

    /// The same book in a few numbers: no rows, and at most one span.
    pub fn outline(&self) -> Self {
        let spans = Vec::from_iter(self.spans.iter().cloned().reduce(Span::and));
        let mut outline = Self { spans, proof: None, ..self.ranges() };
        self.rows.iter().for_each(|row| outline.fold_in(row));
        outline
    }

    /// Widens an [outline](Self::outline) to cover a row.
    pub fn fold_in(&mut self, &Row { entry, loss, since }: &Row) {
        let slices = entry.id.slice()..entry.id.slice().next();
        match loss {
            Some(loss) => self.doubt(loss, slices),
            None => {
                let span = Span {
                    positions: entry.position..entry.position.saturating_add(1),
                    slices,
                    sum: term(&entry.id),
                    since,
                };
                let all = self.spans.pop().into_iter().fold(span, Span::and);
                self.spans.push(all);
            }
        }
    }

    /// The earliest in an [outline](Self::outline).
    pub fn first_slice(&self) -> Slice {
        let ranges = self.spans.iter().map(|span| &span.slices).chain([&self.vanished, &self.damaged]);
        ranges.filter(|slices| !slices.is_empty()).map(|slices| slices.start).min().unwrap_or(NO_SLICE)
    }

    /// Whether the pool may lack anything that is in no row. An outline has none.
    pub fn has_losses(&self) -> bool {
        !self.vanished.is_empty() || !self.damaged.is_empty()
    }

    pub fn add_span(&mut self, span: Span) {
        let last = self.spans.get(SPANS_MAX - 1).cloned();
        self.spans.truncate(SPANS_MAX - 1);
        self.spans.extend(Some(last.into_iter().fold(span, Span::and)).filter(|it| !it.slices.is_empty()));
    }

    /// The pool may lack any number with these stamps.
    pub fn doubt(&mut self, loss: Loss, slices: Range<Slice>) {
        self.proof.take_if(|_| !slices.is_empty());
        let doubted = if loss == Loss::Vanished { &mut self.vanished } else { &mut self.damaged };
        *doubted = hull(doubted.clone(), slices);
    }

    /// The same of what the spans have with these positions and stamps. The rows must be up to date.
    pub fn doubt_spans(&mut self, loss: Loss, UnnamedLoss { positions, slices, found_at }: &UnnamedLoss) {
        let is_hit =
            |span: &&Span| !overlap(&span.positions, positions).is_empty() && !overlap(&span.slices, slices).is_empty();
        let Some(mut span) = self.spans.iter().filter(is_hit).cloned().reduce(Span::and) else { return };
        // Those will come back among the others.
        let listed = self.rows.iter().filter(|row| row.loss.is_some() && span.slices.contains(&row.entry.id.slice()));
        span.sum = listed.fold(span.sum, |sum, row| sum.wrapping_add(term(&row.entry.id)));
        let is_all = !self.has_losses();
        self.doubt(loss, overlap(&span.slices, slices));
        self.proof = is_all.then_some(Proof { span, returns_from: *found_at });
    }

    /// Ends every doubt that is in no row.
    pub fn clear_doubts(&mut self) {
        (self.vanished, self.damaged, self.proof) = (NO_SLICES, NO_SLICES, None);
    }

    /// Takes out all that the pool lacks.
    pub fn forget_losses(&mut self) {
        self.rows.retain(|row| row.loss.is_none());
        self.clear_doubts();
    }

    /// What of it is stamped before this slice.
    pub fn before(&self, end: Slice) -> Self {
        let cut = |span: &Span| Span { slices: span.slices.start..span.slices.end.min(end), ..span.clone() };
        Self {
            rows: self.rows.iter().filter(|row| row.entry.id.slice() < end).copied().collect(),
            spans: self.spans.iter().map(cut).filter(|span| !span.slices.is_empty()).collect(),
            ..Self::default()
        }
    }

    pub fn expire_before(&mut self, slice: Slice) {
        self.rows.retain(|row| row.entry.id.slice() >= slice);
        self.spans.iter_mut().for_each(|span| span.slices.start = span.slices.start.max(slice));
        self.tail.take_if(|span| span.slices.end <= slice);
        self.drop_empty_spans();
        for doubted in [&mut self.vanished, &mut self.damaged].into_iter().filter(|it| it.end <= slice) {
            *doubted = NO_SLICES;
        }
    }

    fn merge(&mut self, outline: Self) {
        outline.spans.into_iter().for_each(|span| self.add_span(span));
        self.doubt(Loss::Vanished, outline.vanished);
        self.doubt(Loss::Damaged, outline.damaged);
    }
}

impl Span {
    pub fn includes(&self, entry: &Entry) -> bool {
        self.positions.contains(&entry.position) && self.slices.contains(&entry.id.slice())
    }

    fn and(self, other: Self) -> Self {
        let (positions, slices) = (hull(self.positions, other.positions), hull(self.slices, other.slices));
        Self { positions, slices, sum: self.sum.wrapping_add(other.sum), since: self.since.max(other.since) }
    }
}

/// What a transaction adds to a sum.
pub(super) fn term(id: &TransactionId) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|at| id.hash[at]))
}

fn overlap<T: Ord + Copy>(one: &Range<T>, other: &Range<T>) -> Range<T> {
    one.start.max(other.start)..one.end.min(other.end)
}

/// The least range with both in it.
pub(crate) fn hull<T: Ord + Copy>(one: Range<T>, other: Range<T>) -> Range<T> {
    match (one.is_empty(), other.is_empty()) {
        (_, true) => one,
        (true, false) => other,
        (false, false) => one.start.min(other.start)..one.end.max(other.end),
    }
}
