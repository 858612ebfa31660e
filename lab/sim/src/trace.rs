#![allow(missing_docs)]
use std::sync::Mutex;
use tidewire_protocol::{Message, wire::Reason};
use crate::world::World;
#[derive(Clone, Copy, Default)]
pub struct Hop { pub at: u32, pub from: u32, pub how: u8 }
pub static HOPS: Mutex<Vec<(usize, Vec<Hop>)>> = Mutex::new(Vec::new());
pub fn on() -> usize { static K: std::sync::OnceLock<usize> = std::sync::OnceLock::new(); *K.get_or_init(|| std::env::var("TRACE").map_or(0, |it| it.parse().unwrap())) }
pub fn how<M: 'static>(m: &M) -> u8 {
    match (m as &dyn std::any::Any).downcast_ref::<Message>() {
        Some(Message::Bodies { reason: Reason::Pulled, .. }) => b'L',
        Some(Message::Bodies { reason: Reason::Pushed{..}, .. }) => b'p',
        Some(Message::Bodies { .. }) => b'r',
        _ => b'?',
    }
}
pub fn show(world: &World) {
    let mut all = std::mem::take(&mut *HOPS.lock().unwrap());
    if on() == 0 { return; }
    all.sort_by_key(|it| it.0);
    let t = &world.plan.topology;
    let start = crate::world::instant(world.plan.scenario.warm_up).since_start().as_millis() as u32;
    let mut rows = Vec::new();
    for n in 0..all[0].1.len() {
        let Some(first) = all.iter().filter(|it| it.1[n].at > 0).min_by_key(|it| it.1[n].at) else { continue };
        let last = all.iter().filter(|it| !t.is_distant(it.0)).max_by_key(|it| it.1[n].at).unwrap();
        if first.1[n].at < start || t.is_distant(first.0) { continue; }
        let mut ts: Vec<_> = all.iter().filter(|it| t.listens(it.0)).map(|it| it.1[n].at.saturating_sub(first.1[n].at)).collect();
        ts.sort();
        rows.push((last.1[n].at - first.1[n].at, n, last.0, first.1[n].at - start, [ts[ts.len()/100], ts[ts.len()/2], ts[ts.len()*99/100], ts[ts.len()-1]]));
    }
    rows.sort();
    let len = rows.len();
    for k in (0..2).map(|i| len / 2 + 9*i).chain((0..5).map(|i| len * (900 + 20 * i) / 1000)).chain((0..7).map(|i| len * (986 + 2*i) / 1000)).chain([len-3, len-1]) {
        let (took, n, mut node, made, q) = rows[k];
        let mut path = Vec::new(); let mut seen = vec![];
        while path.len() < 40 && !seen.contains(&node) {
            let h = all[node].1[n]; seen.push(node);
            let name = format!("{}{}{}", if t.listens(node) {"L"} else {"d"}, ["E","W","U","A","S"][t.region(node)], if t.is_thin(node) {"t"} else {""});
            if h.how == 0 || h.from as usize >= all.len() { path.push(name); break; }
            let from = h.from as usize;
            path.push(format!("{}{}/{} {name}", h.how as char, h.at as i64 - all[from].1[n].at as i64, t.round_trip(from, node).as_millis()));
            node = from;
        }
        path.reverse();
        eprintln!("T {:.3} {took} @{made} par{} {q:?}: {} #{}", k as f64 / len as f64, world.catalog.transactions[n * on()].parents().len(), path.join(" "), rows[k].2);
    }
}
