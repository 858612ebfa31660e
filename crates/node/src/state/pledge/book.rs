//! What the node has accepted, and no peer is known to hold.
//!
//! It lists those transactions one by one, so that a doubt ends by itself once they are back. Beyond a bound it keeps only where they
//! lie in the log, their stamps, and the sum of their hashes. That sum can still end a doubt, unless others lie among them.

use std::ops::Range;
use tidewire_store::UnnamedLoss;
use tidewire_transaction::{Entry, Slice, TransactionId};

use super::held::Held;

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
    /// The same as the spans, of rows that were [delivered](Row::is_delivered).
    pub delivered: Option<Span>,
    /// What the spans stood for in files that the pool is without: a former pool, or one in quarantine.
    pub sought: Option<Span>,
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
    /// A peer had it before this OK, so it makes no letter. That peer may have gone since, so its loss still leaves a doubt.
    pub is_delivered: bool,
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
}

impl Default for Book {
    fn default() -> Self {
        let (rows, spans, delivered, sought, proof) = Default::default();
        Self { rows, spans, vanished: NO_SLICES, damaged: NO_SLICES, delivered, sought, proof }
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

    /// Strikes off what is `newly` known to be held, of `all` that is. That says nothing of what the pool lacked.
    pub fn apply_agreements(&mut self, newly: &Held, all: &Held) {
        self.rows.retain(|row| row.loss.is_some() || !newly.has(&row.entry));
        self.spans.iter_mut().for_each(|span| all.trim(&mut span.slices, span.positions.end));
        self.delivered.iter_mut().for_each(|span| newly.trim(&mut span.slices, span.positions.end));
        self.drop_empty_spans();
    }

    fn drop_empty_spans(&mut self) {
        self.spans.retain(|span| !span.slices.is_empty());
        self.delivered.take_if(|span| span.slices.is_empty());
        self.sought.take_if(|span| span.slices.is_empty());
    }

    /// All of it but the rows.
    pub fn ranges(&self) -> Self {
        let Self { spans, vanished, damaged, delivered, sought, proof, .. } = self;
        let (spans, vanished, damaged) = (spans.clone(), vanished.clone(), damaged.clone());
        let (delivered, sought, proof) = (delivered.clone(), sought.clone(), proof.clone());
        Self { rows: Vec::new(), spans, vanished, damaged, delivered, sought, proof }
    }

    /// Puts the rows in the order of the log, each once, and keeps them within their bound. Those before a slice are
    /// being filed, and stay as they are.
    pub fn tidy(&mut self, filing_before: Slice) {
        self.rows.sort_by_key(|row| (row.entry.position, row.is_delivered));
        self.rows.dedup_by_key(|row| row.entry);
        let count = |is_meant: fn(&Row) -> bool| self.rows.iter().filter(|row| is_meant(row)).count();
        let (lacking, due) = (count(|row| row.loss.is_some()), count(|row| row.loss.is_none() && !row.is_delivered));
        // Half is left free, so that a node whose list is long does not write all of it again and again.
        let held = self.rows.len() - lacking;
        let is_folded = |row: &mut Row| match row.loss {
            Some(_) => lacking > ROWS_MAX,
            None if row.is_delivered => held > ROWS_MAX / 2,
            None => due > ROWS_MAX / 2 && row.entry.id.slice() >= filing_before,
        };
        let mut folded = Self::default();
        self.rows.extract_if(.., is_folded).for_each(|row| folded.fold_in(&row));
        self.merge(folded);
    }

    /// The same book with only so many rows, of which those that the pool lacks come first.
    pub fn abridged(&self, count: usize) -> Self {
        let (mut book, mut folded) = (self.clone(), Self::default());
        book.rows.sort_by_key(|row| (row.loss.is_none(), row.is_delivered));
        book.rows.drain(count.min(self.rows.len())..).for_each(|row| folded.fold_in(&row));
        book.merge(folded);
        book
    }

    /// The same book in a few numbers: no rows, and at most one span.
    pub fn outline(&self) -> Self {
        let spans = Vec::from_iter(self.spans.iter().cloned().reduce(Span::and));
        let mut outline = Self { spans, proof: None, ..self.ranges() };
        self.rows.iter().for_each(|row| outline.fold_in(row));
        outline
    }

    /// Widens an [outline](Self::outline) to cover a row.
    pub fn fold_in(&mut self, &Row { entry, loss, is_delivered }: &Row) {
        let (positions, slices) =
            (entry.position..entry.position.saturating_add(1), entry.id.slice()..entry.id.slice().next());
        let span = Span { positions, slices, sum: term(&entry.id) };
        match loss {
            Some(loss) => {
                self.doubt(loss, span.slices.clone());
                Span::widen(&mut self.sought, (!is_delivered).then_some(span));
            }
            None if is_delivered => Span::widen(&mut self.delivered, Some(span)),
            None => {
                let all = self.spans.pop().into_iter().fold(span, Span::and);
                self.spans.push(all);
            }
        }
    }

    /// The earliest in an [outline](Self::outline).
    pub fn first_slice(&self) -> Slice {
        let spans = self.spans.iter().chain(&self.delivered).chain(&self.sought);
        let ranges = spans.map(|span| &span.slices).chain([&self.vanished, &self.damaged]);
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
        let Some(mut span) = self.spans.iter().chain(&self.delivered).filter(is_hit).cloned().reduce(Span::and) else {
            return;
        };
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
        self.sought = None;
    }

    /// What of it is stamped before this slice.
    pub fn before(&self, end: Slice) -> Self {
        let rows = self.rows.iter().filter(|row| row.entry.id.slice() < end).copied().collect();
        let spans = self.spans.iter().filter_map(|span| span.within(Slice(0)..end)).collect();
        let sought = self.sought.as_ref().and_then(|span| span.within(Slice(0)..end));
        Self { rows, spans, sought, ..Self::default() }
    }

    /// Takes out what the pool holds before this slice, but for the rows that `stay`. What it lacks is sought elsewhere first.
    pub fn expire_before(&mut self, slice: Slice, stays: impl Fn(&Row) -> bool) {
        self.rows.retain(|row| row.entry.id.slice() >= slice || row.loss.is_some() || stays(row));
        let spans = self.spans.iter_mut().chain(&mut self.delivered);
        spans.for_each(|span| span.slices.start = span.slices.start.max(slice));
        self.drop_empty_spans();
        for doubted in [&mut self.vanished, &mut self.damaged].into_iter().filter(|it| it.end <= slice) {
            *doubted = NO_SLICES;
        }
    }

    fn merge(&mut self, outline: Self) {
        outline.spans.into_iter().for_each(|span| self.add_span(span));
        Span::widen(&mut self.delivered, outline.delivered);
        Span::widen(&mut self.sought, outline.sought);
        self.doubt(Loss::Vanished, outline.vanished);
        self.doubt(Loss::Damaged, outline.damaged);
    }
}

impl Span {
    pub fn includes(&self, entry: &Entry) -> bool {
        self.positions.contains(&entry.position) && self.slices.contains(&entry.id.slice())
    }

    /// Its part with these stamps, unless it has none.
    pub fn within(&self, slices: Range<Slice>) -> Option<Self> {
        Some(Self { slices: overlap(&self.slices, &slices), ..self.clone() }).filter(|it| !it.slices.is_empty())
    }

    /// Has one cover these too.
    pub fn widen(one: &mut Option<Self>, others: impl IntoIterator<Item = Self>) {
        *one = one.take().into_iter().chain(others).reduce(Self::and);
    }

    fn and(self, other: Self) -> Self {
        let (positions, slices) = (hull(self.positions, other.positions), hull(self.slices, other.slices));
        Self { positions, slices, sum: self.sum.wrapping_add(other.sum) }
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
