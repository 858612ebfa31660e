# One table for the bytes of all messages

**Status:** current.

- **The problem.** Each message was written four times: as a type, a constant for its first byte, an encoder and a decoder. `wire/` had 2,383 lines against a budget of 1,400, and a new message touched up to five files.
- **The choice.** A macro, `layout!`, makes the encoder and the decoder from one row, which has the first bytes, the value as a pattern, and the fields. `wire/framing.rs` has the table of all types, and the parts have theirs beside their types.
- **The number.** 2,133 lines, which is 250 fewer. We had guessed 450.

The regular messages shrank from about eight lines to one. But the macro and the formats take 330 lines, and a dozen parts pack flags and kinds into the low bits of counts, so they still need a function each way.
The types and their comments are 1,050 lines, which no codec removes. So the budget is out of reach unless messages go.

| Option | Why not |
|---|---|
| A derive crate, such as `deku` or `binrw` | Not tried. Gaps between slices, packed counts and bodies that share the stream's buffer would all need custom functions, and every limit on a list would have to be checked again |
| A macro that declares the types too | Not tried. It would save about 100 lines, and hide the public types from `rustfmt` and from readers |

## The check

The old codec was kept as a twin for one run, on 10 million mutations of the examples. Of those 4.1 million decoded, and both encoders gave the same bytes for every one.
The decoders differed in three forms that no release sends. Two, in `Sources` and `Keeping`, were then put back as the specification has them. A handover's `Done` with no number, or more after it, is now taken.

The time to encode and decode was not measured. The loops over short IDs and bodies are unchanged.
