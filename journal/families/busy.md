# `busy`, too late or without cause

A node accepted what could not spread in time, or refused what could.

**How it went.** A thin uplink went unnoticed ([T1](../bugs/closed/T1-thin-uplink-never-busy.md), [T46](../bugs/closed/T46-thin-uplink-never-noticed.md), [T76](../bugs/closed/T76-cap-is-never-noticed.md)). Each detector that was added then took something else for an overload: long paths ([T17](../bugs/closed/T17-long-paths-pass-for-overload.md)), cold links ([T25](../bugs/open/T25-a-burst-on-cold-links.md)), a cut ([T24](../bugs/open/T24-busy-though-no-honest-peer-hears.md)), four strangers ([H4](../bugs/closed/H4-false-alarm.md)).

**What it taught.** A cut, a thin line, a slow peer and an attacker [all look like lateness](../decisions/overload.md). Quick refusals and rare ones cannot both be had from a delay alone.

**What ended it.** Not yet. A node judges its line by [one queue](../decisions/one-queue.md). Strangers that fall behind cannot be told from strangers that pretend to ([N26](../bugs/closed/N26-thin-uplink-between-peers.md)).
