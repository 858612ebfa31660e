//! The lines of a file as people save it.
//!
//! A line ends with LF, and any CRs before that are dropped. Any other CR is a part of its line, since to split there would
//! make two payments of one. Only in a file without any LF does CR end lines.

use anyhow::{Context, Result, ensure};
use encoding_rs_io::DecodeReaderBytesBuilder;
use std::io::{self, BufRead, BufReader, Cursor, Read};
use tidewire_client::Transaction;

/// The longest transaction in hex, and some blanks around it.
const LINE_SIZE_MAX: usize = 2 * Transaction::SIZE_MAX + 64;
const NOT_TEXT: &str =
    "it has a zero byte, so it is not UTF-8 text. Save it as that, or write binary payloads in hex or base64";
const NOT_UTF_16: &str = "it is not valid UTF-16, as when a file is cut short";

/// Lines without their ends, as they come. Text that begins with a byte order mark, as Windows saves it, is made UTF-8.
///
/// One that is too long is an error, and is passed over without being held in memory. Only a failure to read ends them, or
/// a first line which shows that the whole would be misread.
pub(super) fn lines(input: impl Read + Send + 'static) -> impl Iterator<Item = Result<Vec<u8>>> {
    let lines = std::iter::once(input).flat_map(|input| {
        let mut text = Some(open(input));
        std::iter::from_fn(move || {
            let (mut rest, end, is_wide) = match text.take()? {
                Ok(opened) => opened,
                Err(error) => return Some(Err(error)),
            };
            let line = read_line(&mut rest, end).transpose()?;
            text = line.is_ok().then_some(Ok((rest, end, is_wide)));
            Some(line.map(|line| (line, is_wide)))
        })
    });
    lines.map(|line: io::Result<(Vec<u8>, bool)>| {
        let (line, is_wide) = line.context("cannot read this line, or any after it")?;
        ensure!(line.len() <= LINE_SIZE_MAX, "the line is longer than any transaction");
        ensure!(!line.contains(&0), NOT_TEXT);
        // The decoder has put that in the place of what it could not read.
        ensure!(!is_wide || !String::from_utf8_lossy(&line).contains(char::REPLACEMENT_CHARACTER), NOT_UTF_16);
        Ok(line)
    })
}

/// The text, the byte that ends its lines, and whether it was UTF-16.
fn open(input: impl Read + Send + 'static) -> io::Result<(impl BufRead + Send, u8, bool)> {
    let mut input = BufReader::new(input);
    let is_wide = matches!(input.fill_buf()?, [0xfe | 0xff] | [0xfe, 0xff, ..] | [0xff, 0xfe, ..]);
    // The decoder waits for three bytes, and the first line of a conversation may have two.
    let text: Box<dyn Read + Send> = match input.buffer() {
        [] => Box::new(io::empty()),
        [0xef | 0xfe | 0xff, ..] => {
            Box::new(DecodeReaderBytesBuilder::new().strip_bom(true).utf8_passthru(true).build(input))
        }
        _ => Box::new(input),
    };
    let (mut text, mut first) = (BufReader::new(text), Vec::new());
    text.by_ref().take(LINE_SIZE_MAX as u64 + 3).read_until(b'\n', &mut first)?;
    let (has_lf, has_cr) = (first.ends_with(b"\n"), first.contains(&b'\r'));
    let is_all = !has_lf && first.len() < LINE_SIZE_MAX + 3;
    if first.contains(&0) {
        return Err(io::Error::other(NOT_TEXT));
    } else if is_all && has_cr && !first.ends_with(b"\r") {
        return Err(io::Error::other(
            "it has a CR and no line end, so it may be one line or several. End its last line too",
        ));
    }
    // A terminal would have to be told the end twice.
    let rest = text.take(if is_all { 0 } else { u64::MAX });
    Ok((Cursor::new(first).chain(rest), if has_cr && !has_lf { b'\r' } else { b'\n' }, is_wide))
}

/// Of a line that is too long, only a little more than the limit is kept.
fn read_line(text: &mut impl BufRead, end: u8) -> io::Result<Option<Vec<u8>>> {
    let mut line = Vec::new();
    if text.take(LINE_SIZE_MAX as u64 + 1).read_until(end, &mut line)? == 0 {
        return Ok(None);
    }
    if line.pop_if(|last| *last == end).is_none() && line.len() > LINE_SIZE_MAX {
        text.skip_until(end)?;
    } else {
        while line.pop_if(|last| *last == b'\r').is_some() {}
    }
    Ok(Some(line))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With `-` for an error. It must not matter where a pipe cuts the input.
    fn read(input: &'static [u8]) -> Vec<String> {
        let read_cut_at = |at| {
            let lines = lines(input[..at].chain(&input[at..]));
            Vec::from_iter(lines.map(|line| line.map_or("-".into(), |it| String::from_utf8(it).unwrap())))
        };
        (1..input.len()).for_each(|at| assert_eq!(read_cut_at(at), read_cut_at(0), "cut at {at}"));
        read_cut_at(0)
    }

    #[test]
    fn a_cr_ends_lines_only_in_a_file_that_has_no_other_line_end() {
        assert_eq!(read(b"a\r,1\nb\r,2\n"), ["a\r,1", "b\r,2"]);
        assert_eq!(read(b"a\r\r\n\r\nb"), ["a", "", "b"]);
        assert_eq!(read(b"a\r\rb\r"), ["a", "", "b"]);
        assert_eq!(read(b"a\rb"), ["-"]);
    }

    /// W1780.
    #[test]
    fn damaged_wide_text_is_not_taken_for_other_letters() {
        assert_eq!(read(b"\xff\xfea\0\n\0b\0c"), ["a", "-"]);
        assert_eq!(read(b"\xfe\xff\xd8\x01\0a\0\n\0b"), ["-", "b"]);
        assert_eq!(read("\u{FEFF}\u{FFFD}".as_bytes()), ["\u{FFFD}"]);
    }

    #[test]
    fn wide_text_is_decoded_or_refused() {
        assert_eq!(read(b"\xff\xfea\0\n\0b\0"), ["a", "b"]);
        assert_eq!(read(b"\xff\xfe"), [""; 0]);
        assert_eq!(read(b"a\0\n\0b\0\n\0"), ["-"]);
        assert_eq!(read(b"\xff\xfe\0\0a\0\0\0\n\0\0\0"), ["-"]);
        assert_eq!(read(b"\0\0\xfe\xff\0\0\0a"), ["-"]);
    }
}
