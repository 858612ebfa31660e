//! What bytes on the wire are for.

/// What received bytes were for. All but [`Traffic::Transactions`] is overhead.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Traffic {
    /// The first copy of each transaction.
    Transactions,
    /// Transactions that were held already, or could not be kept.
    Duplicates,
    /// The lengths and headers around transactions.
    Framing,
    /// The flood's short IDs.
    Announcements,
    /// Requests for transactions.
    Requests,
    /// Probes and their echoes.
    Probes,
    /// Narrowing down where two pools differ.
    Fingerprints,
    /// Pulls, with their sketches and filters, and a replay's landmarks, lists and gets.
    Sketches,
    /// Greetings, subscriptions and credit.
    Control,
    /// Where listeners are.
    Addresses,
    /// Asking whether something is absent.
    Questions,
}

impl Traffic {
    /// Every kind, in the order that reports show them.
    pub const ALL: [Self; 11] = [
        Self::Transactions,
        Self::Duplicates,
        Self::Framing,
        Self::Announcements,
        Self::Requests,
        Self::Probes,
        Self::Fingerprints,
        Self::Sketches,
        Self::Control,
        Self::Addresses,
        Self::Questions,
    ];

    /// Its label in metrics and reports.
    pub fn name(self) -> &'static str {
        match self {
            Self::Transactions => "transactions",
            Self::Duplicates => "duplicates",
            Self::Framing => "framing",
            Self::Announcements => "announcements",
            Self::Requests => "requests",
            Self::Probes => "probes",
            Self::Fingerprints => "fingerprints",
            Self::Sketches => "sketches",
            Self::Control => "control",
            Self::Addresses => "addresses",
            Self::Questions => "questions",
        }
    }
}
