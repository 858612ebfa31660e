# A file that may be the node's own is damage

**Status:** current.

- **The problem.** A segment was the store's only if the manifest listed it. So to lose the manifest was to disown intact payments, and deny them ([W289](../bugs/closed/W289-copied-pool-disowns-the-newest-segment.md), [W290](../bugs/closed/W290-intact-segment-is-disowned.md)).
- **The choice.** An unlisted segment is foreign only if an intact manifest accounts for its number. A running store also keeps the manifest intact.
- **The number.** Two lost small files had 20 of 20 accepted payments denied, and now none.

| Option | Why not |
|---|---|
| Take in every file that passes the pool's checksum | A copy that has only paused would be salvaged and removed ([L15](../bugs/closed/L15-removed-while-being-copied-back.md)), and foreign files are promised never to be read |
| Only write the manifest again while running | It does nothing for a stopped node, or a kill within 5 s |
| Quarantine only if the roll or the watermark is damaged | Those of a clone pass the checksum |
| **That, or if a run had come to the file's number and neither expiry nor a loss explains its absence** | Chosen |

The others were only reasoned. The last clause is off in a folder that has ever recorded a loss, since closed gaps keep no numbers.

Quarantine removes a file that holds nothing which the pool lacks. A foreign one that could not be read at the start would look just so later, so one without any record of this pool is kept as `*.foreign`.

## What is no bug

| Suspicion | Why not |
|---|---|
| A disk that undoes a sync makes up to 1 MiB of OKs pass for a torn write | Byte for byte, it leaves what a loss of power just before that sync leaves. To refuse would mean refusing after every loss of power under load. A second sync helps only if the disk keeps that one ([one-sync](one-sync.md)), and the watermark is still written after each. The promise asks for an honest disk |
| `chown -R` makes `state` look restored | It leaves the same times as a backup that is moved back. The node then waits for one peer to tell it the time, and for its diallers, which is the safe side |
| A restart on a full disk that cannot overwrite can stop listings | A debt that could not be saved is assumed to be owed. To list would risk a wrong answer |

These three were reasoned, and not run.
