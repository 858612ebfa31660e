# Denying what exists

A node said 404, or gave a digest, while a payment that it lacked was elsewhere.

**How it went.** It began with a node that denied while it knew that it was behind ([W1](../bugs/closed/W1-denials-while-behind.md)). Each fix kept one more kind of evidence: through a pause ([W2](../bugs/closed/W2-short-pause-and-suspend.md)), after the holder left ([W4](../bugs/closed/W4-what-was-shown-was-forgotten.md)), when other payments met a count ([W33](../bugs/closed/W33-debts-met-by-others.md)), in a slice that kept gaining ([W103](../bugs/closed/W103-slice-that-keeps-gaining.md)). The evidence then outlived its use, and healthy nodes refused until expiry ([T33](../bugs/closed/T33-unproven-for-a-lifetime.md), [H85](../bugs/closed/H85-all-refuse-after-many-faults.md)).

**What it taught.** A standing proof about all IDs fails both ways. Every rule that drops evidence is a wrong answer, and every rule that keeps it is a lasting refusal.

**What ended it.** A node [asks its peers about the very ID](../decisions/asking-before-a-denial.md), keeps [only what it was shown itself](../decisions/spreading-doubt.md), and never denies [an ID that was named](../decisions/digests-and-names.md). That has narrowed the family, and not ended it: a holder can die before it has named anything ([W47](../bugs/closed/W47-debt-settled-behind-a-balancer.md), [W98](../bugs/closed/W98-cloned-dialler.md)).
