//! The files here are as each release wrote them, but for their padding. The node was catching up with a listener and with a
//! dialler, which each had a backlog and a thin line. Both were killed, and then the node was.

use super::*;
use crate::state::debt_lines::read_debt;

/// Its folder, and the slices of the listener's and the dialler's payments that had not come.
fn upgrade(files: &[(&str, &str)], lost: [SliceRange; 2]) {
    let folder = Folder::new();
    files.iter().for_each(|(name, text)| fs::write(folder.file(name), text).unwrap());
    let migrated = folder.kept();
    folder.run(migrated.clone());
    assert_eq!(folder.kept().gaps, migrated.gaps);
    assert!(!folder.file("debts.txt").exists() && !fs::read_to_string(folder.file("state")).unwrap().contains('?'));
    assert!(
        migrated
            .gaps
            .iter()
            .all(|it| it.peer.as_ref().is_some_and(|it| it.place_dialled.or(it.place_dialling).is_some()))
    );
    for (lost, is_dialled) in lost.into_iter().zip([true, false]) {
        let is_its = |peer: &Identity| if is_dialled { peer.dialled.is_some() } else { peer.pseudonym.is_some() };
        let its = || migrated.gaps.iter().filter(|gap| gap.peer.as_ref().is_some_and(is_its));
        // Other payments can meet a count, so the stamps must not rest on those alone.
        let lasting = Vec::from_iter(its().filter(|it| it.end == GapEnd::Return).cloned());
        assert!(spans(&lasting, &SavedGap::undescribed(None, lost)), "{lost:?} is not in {lasting:?}");
        assert!(its().any(|it| it.is_awaited && it.is_borne_out && matches!(it.end, GapEnd::Arrival { .. })));
    }
}

#[test]
fn the_debts_of_0_2_1_become_gaps_with_their_peers_and_all_that_was_lost() {
    let state = include_str!("releases/0.2.1.state");
    let lost = [slices(28_118_028_130, 28_118_028_135), slices(28_118_028_209, 28_118_028_214)];
    upgrade(&[("state", state), ("state.tidewire-copy", state), ("state.complete", "")], lost);
}

#[test]
fn the_debts_of_0_2_0_become_gaps_with_their_peers_and_all_that_was_lost() {
    let state = include_str!("releases/0.2.0.state");
    let lost = [slices(28_118_028_130, 28_118_028_136), slices(28_118_028_214, 28_118_028_219)];
    upgrade(&[("state", state), ("state.tidewire-copy", state), ("state.complete", "")], lost);
}

#[test]
fn the_debts_of_0_1_1_become_gaps_with_their_peers_and_all_that_was_lost() {
    let lost = [slices(28_118_028_130, 28_118_028_136), slices(28_118_028_211, 28_118_028_216)];
    upgrade(&[("debts.txt", include_str!("releases/0.1.1.debts.txt")), ("debts.mark", "")], lost);
}

/// It forgot what its peers had shown at each restart.
#[test]
fn a_folder_of_0_1_0_has_no_gap() {
    let folder = Folder::new();
    for (name, text) in [("time", "1799553809129\n"), ("addresses.txt", "127.0.0.1:24151 anchor fc2cc592\n")] {
        fs::write(folder.file(name), text).unwrap();
    }
    assert_eq!((&*folder.kept().gaps, folder.kept().time_ms), (&[][..], Some(1_799_553_809_129)));
}

fn gaps_of(rest: &str) -> Option<Vec<SavedGap>> {
    read_debt(&format!("{:064x} {rest}", 1), Some(Slice(800).start_ms()))
}

fn undescribed(start: u64, end: u64) -> SavedGap {
    SavedGap { since: Slice(800), ..SavedGap::undescribed(listener(1), slices(start, end)) }
}

#[test]
fn each_word_of_a_debt_keeps_its_stamps_and_ends_no_sooner_as_a_gap() {
    let differing = |start, end| SavedGap { cause: GapCause::NoClaim, ..undescribed(start, end) };
    let end = GapEnd::Arrival { ids: Vec::new(), counts: vec![(slices(100, 116), 25)] };
    let counted = SavedGap { cause: GapCause::Unarrived, is_awaited: true, end, ..undescribed(100, 900) };
    let lead = Some(Lead { ms: 1, lapses_ms: 2, gained_ms: 3 });
    let many = String::from_iter((100..200).map(|at| format!(" {at}:200:5")));
    for (rest, expected) in [
        ("claimed 900 100:116:25", vec![counted.clone()]),
        ("claimed 900 100:116:25 16?32 32?48?3?0?5?6?7", vec![counted, differing(16, 48)]),
        ("claimed 900 16?1000", vec![differing(16, 900)]),
        ("claimed 900 4/5/6/7 5=9=3 9=12=1=5=6=7", vec![differing(4, 12)]),
        ("claimed 900 0:900:18446744073709551615", vec![SavedGap { is_awaited: true, ..undescribed(0, 900) }]),
        (&format!("claimed 900{many}"), vec![undescribed(100, 900)]),
        ("until:850 900 16?32", vec![SavedGap { end: GapEnd::Time(Slice(850)), ..undescribed(16, 32) }]),
        ("ahead:1:2:3 900 0?900", vec![SavedGap { lead, ..undescribed(0, 900) }]),
    ] {
        assert_eq!(gaps_of(&format!("192.0.2.1:7400 {rest}")), Some(expected), "{rest}");
    }
}

#[test]
fn a_debt_keeps_all_that_its_peer_is_known_by() {
    let peer_of = |line: &str| read_debt(line, None).unwrap().remove(0).peer;
    let numbers = String::from_iter((0..10).map(|index| format!(" 0/0/{}/{index}", 10 + index)));
    let expected = Identity {
        pseudonym: Some(Pseudonym([0xab; 16])),
        place_dialled: Some(Place { host: 10, boot: 11, path: 12 }),
        place_dialling: Some(Place { host: 13, boot: 14, path: 15 }),
        run: Some(Run { folder: 16, began_by: Slice(17), lasted_to: Slice(18) }),
        run_name: Some(Source(19)),
        dialled: None,
        ..listener(1).unwrap()
    };
    assert_eq!(peer_of(&format!("{:064x} ~{} claimed 9 1?2{numbers}", 1, "ab".repeat(16))), Some(expected));
    assert_eq!(peer_of(&format!("{} - claimed 9 1?2 0/0/77/10", "fe".repeat(32))), Some(Identity::of_way(77)));
    for key in ["fe", "ff"] {
        assert_eq!(peer_of(&format!("{} - claimed 9 1?2", key.repeat(32))), None);
    }
}

#[test]
fn only_a_dialler_that_could_not_be_asked_is_given_up_once_it_has_had_time_to_dial() {
    let end = SliceRange::END_MAX.0;
    let end_of = |name| gaps_of(&format!("{name} claimed {end} 0?{end}")).unwrap().remove(0).end;
    assert_eq!([end_of("-"), end_of("192.0.2.1:7400")], [GapEnd::TimeToDial, GapEnd::Return]);
}

#[test]
fn nothing_else_passes_for_a_debt() {
    for rest in [
        "",
        "- claimed",
        "- claimed 900 2:1:3",
        "- claimed 900 1:2",
        "- claimed 900 4/5/6",
        "- claimed 900 16?32?3",
        "- claimed 900 16=32=3=4",
        "- until:x 900 16?32",
        "~00 claimed 900 1:2:3",
        "- claimed 18446744073709551615 1:2:3",
    ] {
        assert_eq!(gaps_of(rest), None, "{rest}");
    }
}
