# Settings: one declaration for each

**Status:** current.

- **The problem.** A node had 18 flags, and operators wanted a file and variables too. With the documents, that is four spellings to keep in step.
- **The choice.** Declare each setting once, as a flag, and derive the rest from clap's description of it.
- **The number.** It is under 300 lines, and the next three settings needed no work beyond their flags.

## The options

Only the last was built.

| | For | Against |
|---|---|---|
| A serde structure for the file, beside clap's, and a merge | Plain, and errors with lines come free | Each setting is written three times, and parsed in two ways |
| A library that layers sources, such as figment | Little code | The flags must all be optional, so `--help` loses its defaults; and printing documented defaults needs another derive |
| Turn the file into arguments, put before the real ones | Tiny | The file would beat the environment, lists would add up, and errors would name flags that nobody typed |
| **Walk clap's description of the flags**, and give it the file's values as defaults | One declaration, one parser, and clap's own order of precedence | The file is flat; clap's `requires` does not see it; the command line is parsed twice |

## What went wrong

- Giving *every* flag of a command a variable was fine for `node`, and would have given `submit` a `TIDEWIRE_PARENT`. Now
  only the node's settings have one.
- With `TIDEWIRE_OUTBOUND=x`, clap blamed `--outbound`, which nobody had typed. The error now names the variable.
- The test network's nodes inherited the environment. Anyone who had exported `TIDEWIRE_CONFIG`, as our own guide suggests,
  would have given them real seeds, and sent test load into a real network. This was noticed by reading, and not by doing it.
