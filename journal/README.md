# Journal

One entry for each decision that shaped Tidewire. Each opens with the problem, the choice and the number that settled it, and goes on to
the other options, the failures and the wrong guesses. [The glossary](../docs/glossary.md) has our terms. A cost in B or µs is for each transaction at each node,
and a bare *p99* is of the time from a client's OK until the last node has the transaction.

Figures in an entry are from the time of that decision, often single runs on a busy machine. The ones to quote are in
[docs/results.md](../docs/results.md). **The first commit that did the job from start to finish is `ac8c8c6`:** it delivered
7,000 tx/s to 120 processes at 13.0 B of overhead. The rules that decide whom to ask, and for how much, were later replaced. *The first design* is the code before that, and ends at `d40050c`.

## Ten to read first

1. [time-in-the-id](time-in-the-id.md): the idea that the rest follows from.
2. [baselines](baselines.md): what flooding and Erlay cost at their best.
3. [mesh](mesh.md): how a few links for each node reach the last of 60,000 nodes, and where the time goes.
4. [short-ids](short-ids.md): how 20 bits are enough.
5. [reconcilers](reconcilers.md): PinSketch against rateless IBLTs and ranges, and where it loses.
6. [salts](salts.md): what can be forged without them.
7. [slow-nodes](slow-nodes.md): why timeouts could not be fixed.
8. [second-design](second-design.md): what replaced them, and what that did and did not gain.
9. [windows](windows.md): the one rule at its centre.
10. [audit-of-promises](audit-of-promises.md): what an outsider found by recording real nodes under faults.

## Bugs

Each file says how the bug showed, its cause, its fix and its test. Those in bold are [open](../README.md#known-issues), wholly or in part. [Testing](testing.md) has what each round of tests found, and which fixes have been attacked. [`audit/cases`](../audit/README.md#the-cases) has those that were shown with real processes. [Together the fixes cost](cost-of-the-fixes.md) up to a sixth more processor time under a steady load, and nearly half more in a run with a heal.

| Kind | Bugs |
|---|---|
| A payment is lost, or confirmed falsely | [L1](bug-L1-read-outage.md), [L2](bug-L2-removed-segment.md), [L3](bug-L3-ok-for-a-lost-member.md), [L4](bug-L4-ancestor-not-synced.md), [L5](bug-L5-stopping-together.md), [L6](bug-L6-handover-by-a-wrong-clock.md), [L7](bug-L7-submit-exits-0.md), [L8](bug-L8-long-line.md), [L9](bug-L9-longer-ttl.md), **[L10](bug-L10-one-wrong-clock.md)**, [L11](bug-L11-procedures.md), [L12](bug-L12-bridge-parent-ahead.md), [L13](bug-L13-dropped-for-a-removed-copy.md), [L14](bug-L14-quarantine-expired-by-a-clock-step.md), [L15](bug-L15-removed-while-being-copied-back.md), [L16](bug-L16-clock-set-back-during-a-downtime.md), [L17](bug-L17-full-disk-leaves-the-manifest-behind.md), [L18](bug-L18-all-clear-overlooks-a-returned-file.md), [L19](bug-L19-bridge-misses-a-restart.md), [L20](bug-L20-bridge-and-a-wrong-clock.md), [L21](bug-L21-all-clear-overlooks-a-replaced-file.md), [L22](bug-L22-segments-of-another-pool.md), [L23](bug-L23-all-clear-overlooks-other-files.md), [L24](bug-L24-promise-of-unread-damage.md), [L25](bug-L25-promise-by-a-clock-that-is-ahead.md), [L26](bug-L26-repeat-during-a-handover.md), [L27](bug-L27-bridge-and-damage.md), [L28](bug-L28-promise-before-the-news-of-a-loss.md), [L29](bug-L29-full-pool-destroys-a-backup.md), [L30](bug-L30-own-segment-taken-for-anothers.md), [L31](bug-L31-slow-answer-hides-a-restart.md), [L32](bug-L32-copy-that-pauses-often.md), [L33](bug-L33-promise-stood-after-damage.md), [L34](bug-L34-promise-outlasts-known-damage.md), [L35](bug-L35-damaged-time-is-believed.md), [L36](bug-L36-kill-while-saving-the-time.md), [L37](bug-L37-paused-machine.md), [L38](bug-L38-one-wrong-peer-confirms.md), [L39](bug-L39-one-dialler-outvotes.md), [L40](bug-L40-cut-leaves-a-wrong-peer.md), [L41](bug-L41-second-jump.md), [L42](bug-L42-downtime-passes-for-a-correction.md), [L43](bug-L43-client-stamps-by-an-old-vote.md), [L44](bug-L44-example-wallets-stamp-by-any-clock.md), [L45](bug-L45-fast-clock-deletes.md), [L46](bug-L46-pool-moved-back.md), [L47](bug-L47-format-is-never-read-again.md), [L48](bug-L48-all-clear-omits-latecomers.md), [L49](bug-L49-listener-left-with-a-wrong-dialler.md), [L50](bug-L50-step-back-after-a-reboot.md), [L51](bug-L51-going-back-forgets-a-refutation.md), [L52](bug-L52-another-file-under-the-name.md), [L53](bug-L53-putting-back-overwrites.md), [L54](bug-L54-reading-stands-for-later-records.md), [L55](bug-L55-copy-in-place-hides-later-oks.md), [L56](bug-L56-all-clear-for-what-is-hidden-and-kept.md), [L57](bug-L57-oks-inside-a-copy.md), [L58](bug-L58-all-clear-once-the-clock-is-right.md), [L59](bug-L59-backup-from-before-an-adoption.md), [L60](bug-L60-all-clear-after-a-reboot.md), [L61](bug-L61-second-reboot.md), [L62](bug-L62-earlier-time-after-a-pause.md), [L63](bug-L63-going-back-loses-a-rest.md), [L64](bug-L64-copy-over-a-segment-written-again.md), [L65](bug-L65-crash-after-the-first-ok.md), [L66](bug-L66-all-clear-from-a-peer-left-ahead.md), [L67](bug-L67-all-clear-from-an-only-peer-left-ahead.md), [L68](bug-L68-step-back-and-a-boot-ahead.md), [L69](bug-L69-stalled-with-a-fast-clock.md), [L70](bug-L70-boot-drops-a-word.md), [L71](bug-L71-power-cut-after-a-move.md), [L72](bug-L72-damaged-copy-over-a-sealed-segment.md), [L73](bug-L73-all-clear-from-an-earlier-peer.md), [L74](bug-L74-all-clear-after-two-jumps.md), [L75](bug-L75-all-clear-overlooks-a-like-name.md), [L76](bug-L76-failed-read-ends-a-paused-copy.md), [L77](bug-L77-failed-read-at-a-start.md), [L78](bug-L78-failed-read-hollows-a-segment.md), [L79](bug-L79-file-that-cannot-be-opened.md), [L80](bug-L80-segment-under-a-wrong-name.md), [L82](bug-L82-damaged-end-passes-for-torn.md), [L83](bug-L83-swapped-folder.md) |
| A wrong answer | [W1](bug-W1-denials-while-behind.md), [W2](bug-W2-short-pause-and-suspend.md), [W3](bug-W3-silent-cut.md), [W4](bug-W4-what-was-shown-was-forgotten.md), [W5](bug-W5-wiped-node-vouches.md), [W6](bug-W6-slow-source.md), [W7](bug-W7-ready-without-proof.md), [W8](bug-W8-first-node-afresh.md), [W9](bug-W9-refuted-clock-forgotten.md), [W10](bug-W10-child-before-parent.md), [W11](bug-W11-stranger-revives.md), [W12](bug-W12-false-receipt.md), [W13](bug-W13-hidden-by-key.md), [W14](bug-W14-cursor-from-a-clone.md), [W15](bug-W15-from-ms.md), [W16](bug-W16-returned-file.md), [W17](bug-W17-broken-listing-over-http-1-0.md), [W18](bug-W18-get-not-held.md), [W19](bug-W19-second-envelope-invalid.md), [W20](bug-W20-false-alarms.md), [W21](bug-W21-config-passes-bad-settings.md), [W22](bug-W22-failed-start-hides-a-loss.md), [W23](bug-W23-full-node-forgets.md), [W24](bug-W24-clock-behind-denies.md), [W25](bug-W25-page-after-a-wait.md), [W26](bug-W26-repeat-beside-a-failed-sync.md), [W27](bug-W27-clock-set-back-revives.md), [W28](bug-W28-future-start-is-forgotten.md), [W29](bug-W29-repaired-records-are-denied.md), [W30](bug-W30-more-damage-before-the-repair.md), [W31](bug-W31-from-ms-and-a-later-setback.md), [W32](bug-W32-wrapped-anew-for-a-wrong-clock.md), [W33](bug-W33-debts-met-by-others.md), [W34](bug-W34-stream-steps-over-what-comes-back.md), **[W35](bug-W35-denied-behind-a-full-peer.md)**, [W36](bug-W36-covered-before-it-was-shown.md), [W37](bug-W37-no-more-for-a-key.md), [W38](bug-W38-returned-file-passes-for-the-newest.md), [W39](bug-W39-time-within-damage.md), [W40](bug-W40-backlog-among-shared-payments.md), [W41](bug-W41-no-parent-missing.md), [W42](bug-W42-debtor-dials-in-first.md), [W43](bug-W43-debts-expire-by-a-wrong-clock.md), [W44](bug-W44-clock-set-ahead-during-a-downtime.md), [W45](bug-W45-unknown-parameter-of-the-description.md), [W46](bug-W46-debts-and-a-clock-that-is-behind.md), **[W47](bug-W47-debt-settled-behind-a-balancer.md)**, [W48](bug-W48-backlog-that-comes-by-other-peers.md), [W49](bug-W49-late-after-a-small-step.md), [W50](bug-W50-restarts-keep-a-step-in-doubt.md), [W51](bug-W51-partial-listing-gives-an-orphan.md), [W52](bug-W52-slow-stop-passes-for-a-step.md), [W53](bug-W53-clock-behind-by-more-than-a-ttl.md), [W54](bug-W54-second-step-ahead.md), [W55](bug-W55-wrapped-anew-though-still-good.md), [W56](bug-W56-backlog-behind-a-peer.md), [W57](bug-W57-steps-lost-to-damage.md), [W58](bug-W58-step-after-the-first-payment.md), [W59](bug-W59-debts-among-wrong-clocks.md), [W60](bug-W60-new-debt-saved-a-tick-late.md), [W61](bug-W61-damage-revives-after-a-reboot.md), [W62](bug-W62-damaged-steps-revive-after-a-reboot.md), [W63](bug-W63-both-records-of-hiding-damaged.md), [W64](bug-W64-refusals-renew-the-lease.md), [W65](bug-W65-paused-relay-does-not-wait.md), [W66](bug-W66-confirmed-clock-denies.md), [W67](bug-W67-step-after-a-reboot.md), [W68](bug-W68-refuted-clock-admits-orphans.md), [W69](bug-W69-child-stays-listed-first.md), [W70](bug-W70-expired-is-served-on-waking.md), [W71](bug-W71-one-peer-renews-for-another.md), [W72](bug-W72-listener-never-asks.md), [W73](bug-W73-behind-a-flooded-peer.md), [W74](bug-W74-shown-after-a-pause.md), [W75](bug-W75-burst-is-forgotten.md), [W76](bug-W76-behind-a-peer-that-is-owed.md), [W77](bug-W77-listener-does-not-wait.md), [W78](bug-W78-end-of-a-catch-up.md), [W79](bug-W79-stalled-holder.md), [W80](bug-W80-pull-without-bodies.md), [W81](bug-W81-receipt-for-a-body-left-out.md), [W82](bug-W82-unread-file-vouches.md), [W83](bug-W83-refuted-peer-renews.md), [W84](bug-W84-wrong-clock-closes-stamps.md), [W85](bug-W85-stamps-far-ahead.md), [W86](bug-W86-seed-ready-in-a-backlog.md), [W87](bug-W87-slow-handshake.md), [W88](bug-W88-follower-stays-with-a-full-node.md), [W89](bug-W89-pages-behind-a-balancer.md), [W90](bug-W90-follower-behind-a-balancer.md), [W91](bug-W91-bridge-wraps-while-catching-up.md), [W92](bug-W92-bridge-with-a-clock-a-minute-out.md), [W93](bug-W93-moving-back-repeats-the-pool.md), [W94](bug-W94-not-done-of-an-accepted-payment.md), [W95](bug-W95-bridge-drops-without-a-word.md), [W96](bug-W96-verify-overlooks-small-files.md), [W97](bug-W97-bridge-held-up-skips.md), **[W98](bug-W98-cloned-dialler.md)**, [W99](bug-W99-ledger-books-a-payment-signed-again.md), [W100](bug-W100-pages-stand-still-in-a-compacted-segment.md), [W101](bug-W101-child-sent-again.md), [W102](bug-W102-lone-node-not-caught-up.md), [W103](bug-W103-slice-that-keeps-gaining.md), [W104](bug-W104-dead-link-ends-the-wait.md), [W105](bug-W105-flooded-backlog.md), **[W106](bug-W106-expiry-waits-for-wrong-peers.md)**, [W107](bug-W107-receipt-for-a-dropped-part.md), [W108](bug-W108-restart-after-a-small-step-back.md), [W109](bug-W109-checkpoint-covers-what-was-hidden.md), [W110](bug-W110-reload-ignores-the-rule-file.md), [W111](bug-W111-scrub-skips-indexes.md), [W112](bug-W112-missing-parent-in-the-same-batch.md), [W113](bug-W113-receipt-for-a-repeat-beside-a-push.md), [W114](bug-W114-receipt-for-a-dropped-orphan.md), [W115](bug-W115-one-dialler-discredits-five.md), [W116](bug-W116-tie-hides-what-was-accepted.md), [W117](bug-W117-keeps-hiding-by-a-clock-put-right.md), [W118](bug-W118-sound-bans-pass-for-damaged.md), [W119](bug-W119-right-clocks-double-late-payments.md), [W120](bug-W120-status-1-when-an-answer-is-lost.md), [W121](bug-W121-ledger-stays-with-an-old-node.md), [W122](bug-W122-follower-is-not-told.md), [W123](bug-W123-receipt-from-a-stopping-node.md), [W124](bug-W124-full-peer-gets-room.md), [W125](bug-W125-worlds-that-still-fail.md), [W126](bug-W126-diallers-with-several-seeds.md), [W127](bug-W127-stepped-peer.md), [W128](bug-W128-clock-for-a-repeat-stamped-ahead.md), [W129](bug-W129-copy-without-its-parents.md), [W130](bug-W130-verify-after-a-loss-of-power.md), [W131](bug-W131-from-now-skips.md), [W132](bug-W132-curl-fails-though-accepted.md), [W133](bug-W133-behind-a-node-that-waits-for-a-dialler.md), [W134](bug-W134-shown-in-the-floods-slices.md), [W135](bug-W135-unproven-of-an-inbound-peer.md), [W136](bug-W136-debts-that-do-not-fit.md), [W137](bug-W137-healed-payments-come-back-doubled.md), [W138](bug-W138-overdue-by-a-refuted-clock.md), [W139](bug-W139-scrub-is-late.md), [W140](bug-W140-pinned-diallers.md), [W141](bug-W141-stale-diallers.md), [W142](bug-W142-downtime-taken-for-none.md), [W143](bug-W143-cut-then-downtime.md), [W144](bug-W144-put-back-after-adopt.md), [W145](bug-W145-refuses-and-leaves.md), [W146](bug-W146-deliveries-that-did-not-count.md), [W147](bug-W147-ready-with-a-record-that-overflowed.md), [W148](bug-W148-from-now-behind-a-balancer.md), [W149](bug-W149-volume-on-the-same-device.md), [W150](bug-W150-once-ahead-never-heeded.md), [W151](bug-W151-going-back-reads-a-claim.md), [W152](bug-W152-clock-put-right-in-steps.md), [W153](bug-W153-new-ledger-is-warned.md), [W154](bug-W154-last-payment-before-a-cut.md), **[W155](bug-W155-more-worlds-that-fail.md)**, [W156](bug-W156-next-runs-segment-escapes.md), [W157](bug-W157-from-now-at-an-earlier-release.md), [W158](bug-W158-false-start.md), [W159](bug-W159-kill-between-two-saves.md), [W160](bug-W160-from-now-at-earlier-releases.md), [W161](bug-W161-what-most-diallers-showed.md), [W162](bug-W162-five-links-away.md), [W163](bug-W163-from-ago-by-the-wrong-clock.md), [W164](bug-W164-run-without-listen.md), [W165](bug-W165-missing-parents-for-an-aged-stamp.md), [W166](bug-W166-refused-start-salvages.md), [W167](bug-W167-checkpoint-of-a-cut-off-node.md), [W168](bug-W168-follower-from-a-parted-site.md), [W169](bug-W169-bridge-at-a-cut-off-site.md), [W170](bug-W170-children-of-a-misdated-payment.md), [W171](bug-W171-stop-on-waking.md), [W172](bug-W172-no-list-passes-for-linked.md), [W173](bug-W173-burst-behind-a-thin-uplink.md), [W174](bug-W174-sound-backup-filed-as-read.md), [W175](bug-W175-boot-in-1970-revives.md), [W176](bug-W176-curl-sh-prints-more-than-the-id.md), [W177](bug-W177-burst-of-a-holder-that-dies.md), [W178](bug-W178-failed-read-of-the-roll.md), [W179](bug-W179-no-overdue-for-what-was-owed.md), [W180](bug-W180-diallers-burst-is-denied.md), [W181](bug-W181-second-boot-in-1970.md), [W182](bug-W182-no-follow-ends-at-a-cut-off-old-node.md), [W183](bug-W183-site-that-comes-back-doubles.md), [W184](bug-W184-what-a-dialler-has-shown.md), **[W185](bug-W185-doubt-fades.md)**, [W186](bug-W186-last-seconds-are-denied.md), **[W187](bug-W187-ready-though-behind.md)**, [W188](bug-W188-from-drops-the-time-zone.md), [W189](bug-W189-wallet-ahead-doubles.md), [W190](bug-W190-stopping-node-still-vouches.md), [W191](bug-W191-adopt-hides-damage.md), [W192](bug-W192-slow-change-of-settings.md), [W193](bug-W193-another-historys-segment.md), [W194](bug-W194-wallet-cannot-print.md), [W195](bug-W195-damaged-format-is-not-counted.md), [W196](bug-W196-old-diallers-come-back-too-late.md), [W197](bug-W197-going-back-revives-a-file.md), [W198](bug-W198-torn-roll-during-a-deletion.md), [W199](bug-W199-unreadable-holder-settles-its-debt.md), [W200](bug-W200-finished-copy-is-denied.md), [W201](bug-W201-unopenable-backup-is-denied.md), [W202](bug-W202-upgraded-listener-does-not-wait.md), [W203](bug-W203-short-pause-beside-a-capped-holder.md), [W204](bug-W204-late-end-of-a-handover.md), [W240](bug-W240-ledgers-disagree-on-a-double-spend.md) |
| A payment does not arrive | [N1](bug-N1-heal-starved-by-chains.md), [N2](bug-N2-new-node-chases-expiry.md), [N3](bug-N3-chain-under-one-stamp.md), [N4](bug-N4-lost-parent-silences-a-node.md), [N5](bug-N5-full-node-keeps-its-payments.md), [N6](bug-N6-partition-within-netgroups.md), [N7](bug-N7-slow-name-server.md), [N8](bug-N8-seed-that-led-to-itself.md), [N9](bug-N9-old-stamps-hide-a-backlog.md), [N10](bug-N10-four-strangers-starve-a-dialler.md), [N11](bug-N11-thin-backlog-heals-late.md), [N12](bug-N12-large-transactions-on-a-thin-line.md), [N13](bug-N13-stuck-behind.md), [N14](bug-N14-orphan-in-a-large-slice.md), [N15](bug-N15-late-stamps-hide-a-withheld-payment.md), [N16](bug-N16-newcomer-among-full-pools.md), [N17](bug-N17-pairs-behind-a-balancer.md), [N18](bug-N18-slow-clock-holds-up-a-heal.md), [N19](bug-N19-comparisons-fill-the-upload-cap.md), [N20](bug-N20-live-link-taken-for-dead.md), [N21](bug-N21-run-of-orphans-holds-up-the-rest.md), [N22](bug-N22-lost-parent-holds-up-the-rest.md), [N23](bug-N23-bridge-full-batch.md), [N24](bug-N24-bridge-waits-for-a-whole-listing.md), [N25](bug-N25-stamps-ahead-hold-up-a-heal.md), **[N26](bug-N26-thin-uplink-between-peers.md)**, [N27](bug-N27-orphan-of-a-hidden-parent.md), [N28](bug-N28-bridge-and-small-clock-steps.md), [N29](bug-N29-bridge-and-a-lost-parent.md), [N30](bug-N30-strangers-use-up-the-room-for-answers.md), [N31](bug-N31-backlog-hides-its-parent.md), [N32](bug-N32-bridge-and-recurring-damage.md), [N33](bug-N33-repair-on-a-full-disk.md), [N34](bug-N34-strangers-take-all-passages.md), [N35](bug-N35-reader-holds-up-a-repair.md), [N36](bug-N36-older-peers-keep-a-taker-busy.md), [N37](bug-N37-refused-walk.md), [N38](bug-N38-walk-outruns-orphans.md), [N39](bug-N39-own-pulls-starve-answers.md), [N40](bug-N40-count-passes-for-a-parent.md), [N41](bug-N41-cap-strands-children.md), [N42](bug-N42-full-holder-behind-a-full-node.md), [N43](bug-N43-chain-stalls-at-a-ferry.md), [N44](bug-N44-ferry-leaves-a-growing-slice.md), **[N45](bug-N45-ferry-falls-behind.md)**, [N46](bug-N46-other-settings-empty-the-book.md), [N47](bug-N47-dialler-in-1970.md), [N48](bug-N48-stubs-under-an-admitted-parent.md), [N49](bug-N49-legacy-payment-does-not-fit.md), [N50](bug-N50-adopt-by-a-wrong-clock.md), [N51](bug-N51-misdated-payment-ends-a-chain.md), [N52](bug-N52-loads-shrink-to-one.md), [N53](bug-N53-strays-cut-a-row.md), [N54](bug-N54-stale-walks-at-a-ferry.md), [N55](bug-N55-chain-of-a-full-holder.md), [N56](bug-N56-put-back-needs-room-twice.md), [N57](bug-N57-dead-seeds-push-out-a-lost-peer.md), [N58](bug-N58-child-before-its-unnamed-parent.md), [N59](bug-N59-descendants-of-a-late-payment.md), [N60](bug-N60-ledger-stays-behind-a-gateway.md), [N61](bug-N61-ledger-behind-a-half-upgraded-balancer.md), [N62](bug-N62-watch-stays-behind-a-gateway.md), [N63](bug-N63-cut-and-damaged-takes-its-room-twice.md), [N64](bug-N64-replay-needs-a-second-link.md), [N65](bug-N65-strays-starve-the-repair.md), [N66](bug-N66-announced-again-for-ever.md), [N68](bug-N68-bad-line-costs-those-behind-it.md), [N69](bug-N69-ledger-never-tries-its-last-node.md), [N70](bug-N70-adopt-by-a-reckoning-that-is-ahead.md), [N71](bug-N71-ledger-at-a-half-upgraded-pair.md), [N72](bug-N72-client-sticks-to-one-node.md), [N73](bug-N73-unready-bridge-on-a-thin-line.md), [N74](bug-N74-chain-behind-a-balancer.md), [N75](bug-N75-chain-stalls-behind-a-capped-node.md), [N90](bug-N90-chain-dies-with-its-node.md) |
| A crash, a hang or a hole | [H1](bug-H1-duration-aborts-the-node.md), [H2](bug-H2-reload-ends-the-node.md), [H3](bug-H3-orphans-hang-the-relay.md), [H4](bug-H4-false-alarm.md), [H5](bug-H5-stranger-keeps-a-node-unready.md), [H6](bug-H6-heavy-messages.md), [H7](bug-H7-dial-backs.md), [H8](bug-H8-rehashing.md), [H9](bug-H9-deaf-strangers.md), [H10](bug-H10-digests-take-memory.md), [H11](bug-H11-uploads-livelock.md), [H12](bug-H12-gone-waiters-keep-seats.md), [H13](bug-H13-strangers-lock-out-submitters.md), [H14](bug-H14-submissions-unanswered.md), [H15](bug-H15-sync-peers-not-replaced.md), [H16](bug-H16-full-disk-at-start.md), [H17](bug-H17-follower-hangs.md), [H18](bug-H18-bridge-half-open.md), [H19](bug-H19-second-sponsor.md), [H20](bug-H20-stream-outlives-its-token.md), [H21](bug-H21-slow-rule.md), [H22](bug-H22-all-wait-for-a-holder.md), [H23](bug-H23-no-start-where-overwriting-fails.md), [H24](bug-H24-stop-on-a-full-disk.md), [H25](bug-H25-wrong-clock-lifts-bans.md), [H26](bug-H26-one-full-peer-unsettles-the-rest.md), [H27](bug-H27-slow-syncs-drag-out-a-stop.md), [H28](bug-H28-reads-that-hang.md), [H29](bug-H29-stop-while-the-disk-hangs.md), [H30](bug-H30-liars-use-the-ferry.md), [H31](bug-H31-salvage-aborts-a-node-with-debts.md), **[H32](bug-H32-all-wait-for-a-peer-that-was-behind.md)**, [H33](bug-H33-damaged-bans-stop-the-start.md), [H34](bug-H34-uncontested-word-keeps-nodes-unready.md), **[H35](bug-H35-claim-passes-for-a-delivery.md)**, [H36](bug-H36-damaged-ban-is-lifted.md), [H37](bug-H37-second-copies-outlive-their-files.md), [H38](bug-H38-partial-listing-never-ends.md), [H39](bug-H39-ledger-stays-with-a-lost-parent.md), [H40](bug-H40-submit-keeps-to-a-refuted-clock.md), [H41](bug-H41-removed-seed-is-dialled.md), [H42](bug-H42-ban-of-a-mapped-subnet.md), [H43](bug-H43-full-btrfs.md), [H44](bug-H44-early-children-hang-the-relay.md), [H45](bug-H45-orphans-of-departed-strangers.md), [H46](bug-H46-readyz-takes-the-turns.md), [H47](bug-H47-empty-answers-take-memory.md), [H48](bug-H48-readers-hang-up-on-each-other.md), [H49](bug-H49-large-early-children.md), [H50](bug-H50-reload-hangs-on-a-pipe.md), [H51](bug-H51-no-discovery-empties-the-book.md), [H52](bug-H52-pin-with-a-banned-key.md), [H53](bug-H53-clients-take-the-pools-files.md), [H54](bug-H54-sketch-too-large.md), [H55](bug-H55-submit-keeps-the-stamp-of-a-full-node.md), [H56](bug-H56-submit-on-a-thin-line.md), [H57](bug-H57-crash-while-making-the-key.md), [H58](bug-H58-child-of-an-expired-parent.md), [H59](bug-H59-failed-adopt-changes-the-label.md), [H60](bug-H60-removed-name-takes-its-siblings.md), [H61](bug-H61-few-seats-at-a-low-limit.md), [H62](bug-H62-one-payer-stops-the-bridge.md), [H63](bug-H63-ledger-ends-at-a-gateway.md), [H64](bug-H64-followers-end-for-one-refusal.md), [H65](bug-H65-ledger-crashes-on-doubled-books.md), [H66](bug-H66-wiped-dialler.md), [H67](bug-H67-reload-drops-the-key-of-a-pin.md), [H68](bug-H68-from-now-needs-the-status.md), [H69](bug-H69-new-volume.md), [H70](bug-H70-message-on-a-closed-link.md), [H71](bug-H71-failed-adopt-after-an-upgrade.md), [H73](bug-H73-pin-loses-its-key-again.md), [H74](bug-H74-ban-by-a-clock-that-is-behind.md), **[H75](bug-H75-read-only-disk.md)**, **[H76](bug-H76-ferried-load-beyond-the-limit.md)**, [H77](bug-H77-submit-whole-floods-a-thin-line.md), [H78](bug-H78-ban-goes-by-a-present-peer.md), [H79](bug-H79-from-ago-ends-at-an-earlier-release.md), [H80](bug-H80-cursor-refused-after-going-back.md), [H81](bug-H81-silent-death-leaves-a-debt.md), **[H82](bug-H82-dialler-is-known-by-its-place.md)**, [H83](bug-H83-bridge-keeps-a-dead-link.md), [H84](bug-H84-ledger-crashes-on-locked-books.md), [H85](bug-H85-all-refuse-after-many-faults.md), [H95](bug-H95-browsers-stop-after-a-503.md) |
| Late, needlessly `busy`, or too many bytes | [T1](bug-T1-thin-uplink-never-busy.md), **[T2](bug-T2-accepted-before-noticing.md)**, **[T3](bug-T3-busy-with-an-idle-uplink.md)**, **[T4](bug-T4-overload-cycle.md)**, [T5](bug-T5-heal-from-few-holders.md), [T6](bug-T6-long-cut.md), **[T7](bug-T7-heal-short-of-processor-time.md)**, **[T8](bug-T8-growth-from-8-links-to-32.md)**, **[T9](bug-T9-other-broken-promises.md)**, [T10](bug-T10-eased-tests-of-admission.md), **[T11](bug-T11-slow-after-failed-reads.md)**, **[T12](bug-T12-overload-cpu-is-later.md)**, [T13](bug-T13-one-netgroup-is-outvoted.md), [T14](bug-T14-two-copies-to-one-peer.md), [T15](bug-T15-bridge-small-batch.md), [T16](bug-T16-tail-of-a-backlog-comes-many-times.md), [T17](bug-T17-long-paths-pass-for-overload.md), [T18](bug-T18-child-grows-old-while-it-waits.md), **[T20](bug-T20-only-outbound-peer-falls-silent.md)**, **[T21](bug-T21-comparisons-exceed-the-cap.md)**, **[T22](bug-T22-siege-behind-a-thin-uplink.md)**, [T23](bug-T23-late-behind-its-own-queue.md), **[T24](bug-T24-busy-though-no-honest-peer-hears.md)**, **[T25](bug-T25-a-burst-on-cold-links.md)**, **[T26](bug-T26-strangers-splits-take-a-core.md)**, [T27](bug-T27-clock-ahead-is-ready-late.md), [T28](bug-T28-stamp-beyond-a-short-ttl.md), **[T29](bug-T29-siege-while-short-of-time.md)**, [T30](bug-T30-waiter-misses-what-comes-back.md), [T31](bug-T31-capped-bodies-pass-for-dropped.md), **[T32](bug-T32-one-link-behind-a-balancer.md)**, **[T33](bug-T33-unproven-for-a-lifetime.md)**, **[T34](bug-T34-ferry-unsettles-sound-peers.md)**, **[T35](bug-T35-visits-to-a-liar.md)**, [T36](bug-T36-all-listeners-drained.md), **[T37](bug-T37-long-heal-collapses.md)**, **[T38](bug-T38-stop-on-a-hung-disk-is-late.md)**, [T39](bug-T39-caveats-that-stay.md), [T40](bug-T40-busy-beside-a-peer-that-fills.md), **[T41](bug-T41-debts-beside-a-full-pool.md)**, [T42](bug-T42-jittery-lines-pass-for-a-long-heal.md), **[T43](bug-T43-strangers-dilute-the-crossings.md)**, [T44](bug-T44-ready-a-moment-before-it-denies.md), **[T45](bug-T45-bursts-among-very-short-ids.md)**, [T46](bug-T46-thin-uplink-never-noticed.md), [T47](bug-T47-wiped-during-a-pause.md), [T48](bug-T48-brief-debts-prove-nothing.md), [T49](bug-T49-stale-claim.md), **[T50](bug-T50-thin-backlog-by-round-trips.md)**, [T51](bug-T51-lone-listener-puts-diallers-off.md), [T52](bug-T52-chains-among-wrong-clocks.md), [T53](bug-T53-paused-peers-delay-the-others.md), [T54](bug-T54-kill-while-deleting.md), [T55](bug-T55-start-among-wrong-clocks.md), [T56](bug-T56-search-stalls-followers.md), [T57](bug-T57-full-disk-spoils-the-debts.md), [T58](bug-T58-suspend-with-a-peer-down.md), [T59](bug-T59-departed-seed.md), [T60](bug-T60-stop-during-a-deletion.md), [T61](bug-T61-lone-listener-sends-all-a-copy.md), [T62](bug-T62-stop-between-loaded-peers.md), [T63](bug-T63-bridge-stays-behind.md), [T64](bug-T64-bridge-waits-for-its-own-backlog.md), [T65](bug-T65-follower-of-a-partial-node.md), [T66](bug-T66-clock-ahead-unready-after-a-heal.md), [T67](bug-T67-history-ahead-under-a-cap.md), **[T68](bug-T68-one-liar-of-two.md)**, [T69](bug-T69-large-pulls-on-a-thin-line.md), [T70](bug-T70-gaps-at-a-capped-passage.md), [T71](bug-T71-slow-keeper-gives-no-all-clear.md), **[T72](bug-T72-one-word-of-a-stranger.md)**, [T73](bug-T73-held-chain-passes-one-a-second.md), [T74](bug-T74-own-turns-cut-a-row.md), [T75](bug-T75-busy-for-dropped-orphans.md), [T76](bug-T76-cap-is-never-noticed.md), [T77](bug-T77-large-pool-gets-no-all-clear.md), [T78](bug-T78-held-chain-falls-behind.md), **[T79](bug-T79-fed-by-pulls-among-wrong-clocks.md)**, [T80](bug-T80-second-seed-gets-no-receipts.md), **[T81](bug-T81-distant-peers-take-turns.md)**, **[T82](bug-T82-needless-warning-after-a-clock-behind.md)**, **[T83](bug-T83-starved-node-does-not-sweep.md)**, [T84](bug-T84-old-seed-passes-for-full.md), [T85](bug-T85-backlog-stops-live-relay.md), [T86](bug-T86-small-bursts-are-rationed.md), [T87](bug-T87-window-never-opens-for-batches.md), [T88](bug-T88-reboot-makes-up-a-word.md), [T89](bug-T89-last-of-a-large-slice.md), **[T90](bug-T90-holder-waits-for-its-copiers.md)**, [T91](bug-T91-debts-pile-up.md), [T92](bug-T92-keeper-reads-for-ever.md), **[T93](bug-T93-two-backlogs-take-turns.md)**, [T94](bug-T94-conduit-on-a-thin-line.md), [T95](bug-T95-many-repeats-are-not-relayed.md), [T96](bug-T96-conduit-never-closes.md), [T97](bug-T97-one-peer-leaves-and-deleting-stops.md), **[T98](bug-T98-burst-leaves-in-several-copies.md)**, **[T99](bug-T99-capped-listener-stops-404s.md)**, **[T100](bug-T100-thin-uplink-resets-links.md)**, [T101](bug-T101-own-uploads-starve-one.md), **[T102](bug-T102-busy-is-late-while-reads-hang.md)**, [T103](bug-T103-wait-of-a-half-closed-client.md), [T104](bug-T104-paused-get-gives-up.md), **[T105](bug-T105-clean-stop-after-a-cut.md)**, **[T106](bug-T106-chains-from-many-sides.md)**, [T107](bug-T107-own-rest-turns-foreign.md), [T108](bug-T108-submit-outlasts-its-patience.md), [T109](bug-T109-own-joined-file-passes-for-another.md), [T110](bug-T110-repeat-is-busy-during-a-rewrite.md), **[T111](bug-T111-thin-dialler-with-late-stamps.md)**, **[T112](bug-T112-bridged-listeners-refuse.md)**, **[T113](bug-T113-late-to-deny-in-the-audit.md)**, **[T114](bug-T114-kept-for-peers-takes-clients-room.md)**, **[T115](bug-T115-a-name-stops-digests-until-expiry.md)** |

## All entries

| The protocol | |
|---|---|
| [time-in-the-id](time-in-the-id.md) | Why an ID begins with its time |
| [short-ids](short-ids.md), [salts](salts.md) | From 32 bits to 20, and who chooses each salt |
| [reconcilers](reconcilers.md), [pinsketch](pinsketch.md) | Which scheme reconciles a slice, and making it cheap |
| [estimating](estimating.md), [failed-decodes](failed-decodes.md) | How large a sketch to send, and what follows if it was too small |
| [second-design](second-design.md) | Why the first design was replaced |
| [mesh](mesh.md) | The flood at 60,000 nodes, its variants, and thin and distant listeners |
| [origins](origins.md) | What spies learn from the first hop, beside flooding and Erlay |
| [windows](windows.md) | How many requests may be open with one peer |
| [saying-busy](saying-busy.md), [thin-uplinks](thin-uplinks.md), [busy](busy.md), [arrears](arrears.md) | When to refuse clients: for the network's sake, and for the node's own uplink |
| [full-node-as-carrier](full-node-as-carrier.md) | Whether a full node could only carry its peers' repair |
| [bursts](bursts.md) | Why a burst waits at its origin, and is not announced all at once |
| [catching-up](catching-up.md) | Comparing counts, and seldom, in a heal |
| [suppliers](suppliers.md) | How much of a backlog a comparison lists, and with which peer |
| [yielding](yielding.md) | Keeping a catch-up from crowding out the flood |
| [overtaking](overtaking.md) | When a pull gets a transaction before the flood does |
| [ablations](ablations.md) | What each rule buys, and the two that bought nothing |
| [siege](siege.md) | A node with one honest peer among 32 |
| [orphans](orphans.md) | Limiting the memory for orphans, so that no one link can fill it |
| [stuffed-slices](stuffed-slices.md) | A million transactions in one slice |
| [unasked-answers](unasked-answers.md) | Unsolicited answers that took sixteen times their size in memory |
| [readiness](readiness.md), [wiped-nodes](wiped-nodes.md), [one-record-for-each-peer](one-record-for-each-peer.md), [where-a-node-runs](where-a-node-runs.md) | When a node may say that it has caught up |
| [snapshots](snapshots.md) | How a node proves that it holds all that a dead peer did |
| [spreading-doubt](spreading-doubt.md) | Why one unsure node stopped all others, and what `/readyz` says of a backlog |
| [asking-before-a-denial](asking-before-a-denial.md) | Why a 404 also takes the peers' "no", whom it waits for, and who forwards the question |
| [digests-and-names](digests-and-names.md) | How a digest is checked against peers under load, and why an ID that a peer has named outlives it |
| [trusting-the-clock](trusting-the-clock.md) | Peers may refute a node's clock, but not set it |
| [clock-rules](clock-rules.md) | A life is measured only by a clock that somebody has witnessed, and a disputed time gets 503 |
| [small-files](small-files.md) | One sealed record of the time, bans that count down, and what a disk that cannot overwrite still allows |
| [discovery](discovery.md), [referrals](referrals.md), [partitions](partitions.md) | Finding peers, finding the last free slots, and finding peers again |

| Code that is gone | Its lesson |
|---|---|
| [slow-nodes](slow-nodes.md) | What a node learns of its own slowness from peers, they can fake |
| [hostile-peers](hostile-peers.md) | Write the attackers first. A score needs a rule for each way of gaming it |
| [censorship](censorship.md) | No wait may be one that an attacker can renew |
| [overload](overload.md) | A cut, a thin uplink and an attacker all look like lateness |
| [custody](custody.md) | Do not infer delivery. Acknowledge it |
| [flood](flood.md), [push](push.md) | Two upstream peers are enough; and a tree that pushes bodies is fast, but fragile |
| [gaps-in-the-flood](gaps-in-the-flood.md) | One-way subscriptions fail in a network that grew node by node |
| [wrong-clocks](wrong-clocks.md), [stragglers](stragglers.md) | No waiting time makes a slice final |
| [healing](healing.md) | Work that grows with a backlog feeds on itself |
| [repair](repair.md) | Which end decodes, and which lists |
| [refusing-old-peers](refusing-old-peers.md) | A fallback for a peer that lacks a message cannot be as right as the message |

| The node | |
|---|---|
| [store-index](store-index.md), [store-recovery](store-recovery.md) | 50 million transactions in little memory, and through a loss of power |
| [store-failed-reads](store-failed-reads.md) | "Cannot read" is not "not held"; and noticing a segment that has vanished |
| [parents-after-damage](parents-after-damage.md) | Listing a lost parent ahead of its children again; and a scrub |
| [only-the-node-writes](only-the-node-writes.md) | Why the store stopped taking in files that are copied into its folder, and how they are kept off its own |
| [import](import.md) | Restoring and retiring by a command: what it sends, in what order, and what its exit status rests on |
| [trying-the-last-fixes](trying-the-last-fixes.md) | What a user found in imports, upgrades, the rules of time and the clients |
| [store-time-bomb](store-time-bomb.md) | An attack that makes every look-up read every file of the store |
| [audit-of-durability](audit-of-durability.md) | Never delete data because of a fault that may be temporary |
| [node-threads](node-threads.md), [node-encryption](node-encryption.md), [node-api](node-api.md) | Threads, encryption of links, and the API's memory |
| [api-refusals](api-refusals.md) | Three cases in which the API refuses rather than mislead |
| [retry-storms](retry-storms.md) | An API that evicted the clients that waited for it, and a refusal that shed no load |
| [clean-stop](clean-stop.md), [a-stop-claims-nothing](a-stop-claims-nothing.md) | How a stopping node hands over, and why it no longer says that its pool may be removed |
| [changing-keys](changing-keys.md) | Changing the keys of a link, and the secrets of the hash tables |
| [data-folder](data-folder.md) | A folder that records its network, and no longer holds a key |
| [pins-and-bans](pins-and-bans.md) | Keys that last only where they are pinned, and who may choose a node's peers |
| [reachability](reachability.md) | Asking to be dialled back, since a sound listener may wait long for its first caller |
| [live-page](live-page.md) | A read-only status page on every node, and measuring delivery time for 4 ns |
| [client](client.md) | When to stamp a payment anew, and how a follower first moved from node to node |
| [submit-in-batches](submit-in-batches.md) | One batch at a time in place of lanes, and sending a chain again |
| [failover](failover.md) | A cursor that is good at any node, and what starting at a time would skip |
| [waiters](waiters.md) | Ten thousand payees on one node, and readers that starved submitters |
| [relayed](relayed.md) | What a payer can learn from a peer's receipt |
| [settings](settings.md), [operating](operating.md) | One declaration for each setting; and what trying the runbook showed |
| [log-formats](log-formats.md) | What had to change for libraries to write the log |
| [static-release](static-release.md) | musl's allocator cost a fifth more CPU; and why not static glibc |
| [bridge](bridge.md), [bridge-without-a-clock](bridge-without-a-clock.md) | How bridges that cannot talk make one transaction of one payment, and why the stamp no longer moves |
| [validator](validator.md) | Where a network's own rule is applied, and what signatures cost |
| [spam](spam.md) | A limit for each payer on which all nodes agree: a sponsor counts, and nodes check its signature |
| [gossipsub](gossipsub.md) | Beside libp2p's GossipSub: fewer bytes and less CPU, but slower |
| [cpu](cpu.md) | Where the time goes, and which savings are worth their price |
| [allocator](allocator.md), [profiled-builds](profiled-builds.md) | What other allocators did not gain, and what the compiler did |
| [cold-caches](cold-caches.md) | Batches into the store, huge pages and fewer look-ups: a quarter less CPU, and why not more |
| [scale](scale.md) | A full pool and ten times the peak, on real nodes |

| Testing | |
|---|---|
| [testnet-wires](testnet-wires.md), [testnet-checker](testnet-checker.md), [testnet-faults](testnet-faults.md) | Real processes, judged from outside |
| [audit-of-promises](audit-of-promises.md) | An outsider's recorder, and what it found |
| [changed-tests](changed-tests.md) | Which tests had been eased, and the attacks that reviewers wrote |
| [contradictions](contradictions.md) | Where the documents contradicted each other, and how each was settled |
| [measuring-cpu](measuring-cpu.md) | Why two builds must run at the same time |
| [one-page-of-results](one-page-of-results.md) | Why a script writes the page of results |
| [fleet](fleet.md), [fleet-runs](fleet-runs.md) | One verdict from many machines, and how many nodes each can carry |
| [ten-thousand](ten-thousand.md) | 10,000 real nodes at the peak, a heal that took too long, and how one machine sets every figure |
| [fleet-real-network](fleet-real-network.md) | A fleet with no proxy: the kernel counts and caps, and probes find out when the network was cut |
| [fuzzing](fuzzing.md) | Getting past checksums and handshakes, and what lay behind them |
| [html-report](html-report.md) | A run's report as one HTML file, for a reader who did not make the run |
| [sweep](sweep.md) | Every scenario over many seeds, shrunk; and a simulator in which processors and paths can be slow |
| [simulator](simulator.md), [baselines](baselines.md), [bugs-found-by-search](bugs-found-by-search.md) | The same protocol in virtual time |
