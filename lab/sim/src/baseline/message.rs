//! What baseline nodes say to each other, and what it costs.

use tidewire_protocol::wire::Naming;

use crate::catalog::Catalog;
use crate::spies::Telling;

/// A transaction's place in the catalog, which stands for whatever ID the design uses.
pub(super) type Number = usize;

/// BIP 330's short IDs and syndromes.
const SHORT_ID_BYTES: usize = 4;

pub(crate) enum Message {
    /// A salt for short IDs.
    Hello,
    /// `inv`.
    Announce(Vec<Number>),
    /// `getdata`.
    Request(Vec<Number>),
    Bodies(Vec<Number>),
    /// `reqrecon`, with the size of the sender's set and the coefficient for estimating the difference.
    RequestSketch {
        size: usize,
        q: f64,
    },
    /// `sketch`, with so many syndromes. The set itself travels for free, and stands in for decoding.
    Sketch {
        syndromes: usize,
        set: Vec<Number>,
    },
    /// `reqsketchext`.
    RequestExtension,
    /// The second `sketch`.
    Extension {
        syndromes: usize,
    },
    /// `reconcildiff`, with the short IDs that the sender lacks, or nothing if decoding failed.
    Difference(Option<Vec<Number>>),
}

impl Message {
    /// Its bytes on the wire, behind a length and a type.
    pub(super) fn size(&self, id_bytes: usize, catalog: &Catalog) -> usize {
        let content = match self {
            Self::Hello => 8,
            Self::Announce(numbers) | Self::Request(numbers) => numbers.len() * id_bytes,
            Self::Bodies(numbers) => numbers.iter().map(|&it| with_length(catalog.transactions[it].size())).sum(),
            Self::RequestSketch { .. } => 4,
            Self::Sketch { syndromes, .. } | Self::Extension { syndromes } => syndromes * SHORT_ID_BYTES,
            Self::RequestExtension => 0,
            Self::Difference(lacking) => 1 + lacking.as_ref().map_or(0, Vec::len) * SHORT_ID_BYTES,
        };
        with_length(1 + content)
    }

    /// What its bytes count as, the transactions in it aside.
    pub(super) fn kind(&self) -> &'static str {
        match self {
            Self::Hello => "control",
            Self::Announce(_) => "announcements",
            Self::Request(_) | Self::Difference(_) => "requests",
            Self::Bodies(_) => "framing",
            Self::RequestSketch { .. } | Self::Sketch { .. } | Self::RequestExtension | Self::Extension { .. } => {
                "sketches"
            }
        }
    }
}

impl Telling for Message {
    /// A sketch gives its set away to whoever can decode it.
    fn mentions(&self, _: &Catalog, _: Option<Naming>) -> Vec<Number> {
        match self {
            Self::Announce(numbers) | Self::Bodies(numbers) | Self::Sketch { set: numbers, .. } => numbers.clone(),
            _ => Vec::new(),
        }
    }
}

/// So many bytes, and their length at seven bits to a byte.
fn with_length(bytes: usize) -> usize {
    bytes + bytes.max(1).ilog2() as usize / 7 + 1
}
