# The report as a page

**Status:** current.

- **The problem.** An engineer who must decide whether to go to 32 links will be sent a file by someone else. It must open anywhere, give the answer first, and carry every reason to doubt it.
- **The choice.** One HTML file with no scripts, made from the JSON report alone.
- **The evidence.** No measurement settled it. Looking at it in a browser found that it said yes to 32 links for a network that held 7.5.

## Choices

Only the chosen options were built. The others were reasoned about.

- **Charts.** The README's were drawn with plotters already, so the page uses the same `Chart`, and the README's files came
  out the same to the byte. A charting script would give tooltips, but shows nothing where scripts are blocked. Drawing by
  hand would scale better on a phone, and be a second copy of axes and ticks. Instead the page's charts are narrow, and
  their titles and legends are HTML, which wraps. That also keeps all of a report's text out of the SVG.
- **Templates.** maud escapes everything unless told not to, which it is in two places: the style sheet and the charts.
- **The distribution.** A histogram shows the bulk, and the promise is about the tail. So the axis is in nines (90%, 99%,
  99.9%), and the limit is a line that ends at 99%. The report keeps ten points for each nine, not every time.
- **One function from reports to a page.** `--html` and `tidewire-lab report` call the same one, and a test demands the same
  bytes from both. JSON writes *never* as `null`, which has to be read back as infinity and not as "not measured".
- **Simulated or not** is read from whether the report has any gauges of the harness. A new field would have been plainer,
  but would have left every report already kept with no answer, or a wrong one.

## What the browser showed

Screenshots from headless Chromium at 1,280 and 375 pixels, light and dark.

- **A yes that meant nothing.** A page said "32 outbound links" of 16 nodes, which cannot have them. In
  `tidewire-lab sim --compare-outbound 8,32` both runs hold 7.5 links a node, so overhead hardly grows, and the first version
  would have said yes. Now the links held are among the key figures, and a network with no room for 90% of them gives no
  answer. The terminal called that a pass for a while longer. Now `--compare-outbound` refuses before it runs.
- **A title is not evidence.** "With a partition and a crash" stood over a run whose faults `--set` had removed. The line
  under the title now counts them.
- **Shading does not scale.** With `churn.toml` the faults made one dark block, under names that belonged to nothing in
  particular. More than three now get a lane for each kind, above the lines.
- A change of "+24045%" against flooding pushed the table off a phone. From double upwards it is now a factor.
