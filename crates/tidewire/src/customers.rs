//! The `customers-file`: TOML, with a section for each customer. Every complaint names the line, and none shows a token.

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytesize::ByteSize;
use std::num::NonZeroU64;
use std::ops::Range;
use std::path::Path;
use tidewire_node::{ApiToken, CustomerConfig, DEFAULT_CUSTOMER, Limit, Scope};
use toml::de::{DeTable, DeValue};

/// Reads the file. No customer may have one of the `taken` tokens, or another customer's.
pub fn read(path: &Path, taken: impl IntoIterator<Item = ApiToken>) -> Result<Vec<CustomerConfig>> {
    let text = crate::connect::read_text(path);
    let customers = text.map_err(Into::into).and_then(|text| parse(&text, Vec::from_iter(taken)));
    customers.with_context(|| format!("cannot use the customers in {}", path.display()))
}

fn parse(text: &str, mut taken: Vec<ApiToken>) -> Result<Vec<CustomerConfig>> {
    let line = |span: Range<usize>| format!("line {}", 1 + text[..span.start].matches('\n').count());
    // The library's own report would quote the line.
    let sections =
        DeTable::parse(text).map_err(|it| anyhow!("{}: {}", line(it.span().unwrap_or(0..0)), it.message()))?;
    let mut customers = Vec::new();
    for (name, section) in sections.get_ref() {
        let (place, name) = (line(name.span()), name.get_ref().to_string());
        let DeValue::Table(section) = section.get_ref() else {
            bail!("{place}: each customer begins with its name in single brackets, like [acme]")
        };
        ensure!(name != DEFAULT_CUSTOMER, "{place}: `{name}` stands for the node's own tokens; choose another name");
        let scopes = vec![Scope::Submit, Scope::Read];
        let mut customer = CustomerConfig { name, tokens: Vec::new(), scopes, limits: Vec::new() };
        for (key, value) in section {
            set(&mut customer, key.get_ref(), value.get_ref()).with_context(|| line(key.span()))?;
        }
        let CustomerConfig { name, tokens, .. } = &customer;
        ensure!(!tokens.is_empty(), "{place}: `{name}` has no `token`");
        ensure!(
            tokens.iter().all(|it| !taken.contains(it)),
            "{place}: `{name}` has a token that is somebody else's too"
        );
        taken.extend(tokens);
        customers.push(customer);
    }
    Ok(customers)
}

fn set(customer: &mut CustomerConfig, key: &str, value: &DeValue) -> Result<()> {
    ensure!(!value.is_table(), "a name with a dot needs quotes, like [\"acme.example\"]");
    let key = key.to_ascii_lowercase().replace('_', "-");
    match (key.as_str(), Limit::ALL.into_iter().find(|limit| limit.name() == key)) {
        ("token" | "tokens", _) => {
            texts(value)?.into_iter().try_for_each(|it| it.trim().parse().map(|it| customer.tokens.push(it)))?;
        }
        ("scope" | "scopes", _) => {
            let words = texts(value)?.into_iter().flat_map(|it| it.split([',', ' '])).filter(|it| !it.is_empty());
            let scope = |word: &str| Scope::ALL.into_iter().find(|it| it.name().eq_ignore_ascii_case(word));
            let known = || format!("the scopes are {}", Scope::ALL.map(Scope::name).join(", "));
            customer.scopes = words.map(scope).collect::<Option<_>>().with_context(known)?;
        }
        (_, Some(limit)) => {
            ensure!(customer.limits.iter().all(|(it, _)| *it != limit), "`{key}` is given twice");
            customer.limits.push((limit, amount(limit, value)?));
        }
        _ => bail!("a customer has only token, scopes, {}", Limit::ALL.map(Limit::name).join(", ")),
    }
    Ok(())
}

/// One text, or an array of them.
pub fn texts<'a>(value: &'a DeValue) -> Result<Vec<&'a str>> {
    let texts = match value {
        DeValue::Array(items) => items.iter().map(|item| item.get_ref().as_str()).collect(),
        single => single.as_str().map(|text| vec![text]),
    };
    texts.context("expected text in quotes, or an array of that")
}

fn amount(limit: Limit, value: &DeValue) -> Result<NonZeroU64> {
    let is_size = limit == Limit::BytesPerSecond;
    let amount = match value {
        DeValue::Integer(number) => u64::from_str_radix(number.as_str(), number.radix()).ok(),
        // Without a unit, "1.000" may mean a thousand.
        DeValue::String(text) if is_size && text.contains(char::is_alphabetic) => {
            text.trim().parse().ok().map(|size: ByteSize| size.as_u64())
        }
        DeValue::String(text) => text.trim().parse().ok(),
        _ => None,
    };
    let form = if is_size { "a size like \"400kB\"" } else { "a whole number from 1 up" };
    amount
        .and_then(NonZeroU64::new)
        .with_context(|| format!("`{}` must be {form}; for no limit, leave it out", limit.name()))
}

#[cfg(test)]
mod tests {
    use super::*;

    const TOKEN: &str = "correct-horse-battery";

    #[test]
    fn it_reads_the_same_as_windows_saves_it_and_as_people_type_it() {
        let plain = format!("[shop]\ntoken = '{TOKEN}'\nscopes = ['submit', 'metrics']\nbytes-per-second = 2000\n");
        let typed = format!(
            "# ours\r\n[ shop ]\r\nTokens=[' {TOKEN} ',]\r\nscope='Submit, metrics'\r\nbytes_per_second='2 kB'"
        );
        let utf16 = format!("\u{feff}{typed}").encode_utf16().flat_map(u16::to_le_bytes).collect();
        for bytes in [format!("\u{feff}{plain}").into_bytes(), plain.into_bytes(), typed.into_bytes(), utf16] {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, bytes).unwrap();
            let expected = CustomerConfig {
                name: "shop".into(),
                tokens: vec![TOKEN.parse().unwrap()],
                scopes: vec![Scope::Submit, Scope::Metrics],
                limits: vec![(Limit::BytesPerSecond, 2000.try_into().unwrap())],
            };
            assert_eq!(read(file.path(), []).unwrap(), [expected]);
        }
    }

    #[test]
    fn a_mistake_is_named_with_its_line_and_without_the_token() {
        for (mistake, complaint) in [
            ("scopes = ['write']", "line 3: the scopes are submit, read, metrics"),
            ("rate = 5", "line 3: a customer has only token, scopes, transactions-per-second"),
            ("open-reads = 0", "line 3: `open-reads` must be a whole number from 1 up"),
            ("reads-per-second = 1.000", "line 3: `reads-per-second` must be"),
            ("bytes-per-second = '1.000'", "line 3: `bytes-per-second` must be a size"),
            ("[two]", "line 3: `two` has no `token`"),
            ("[two]\ntoken = 'short'", "line 4: a token is one word"),
            ("[two]\ntoken = 'correct-horse-battery'", "line 3: `two` has a token that is somebody else's"),
            ("[two]\ntoken = correct-horse-battery", "line 4: "),
            ("[two]\ncorrect-horse-battery = 5", "line 4: a customer has only"),
            ("[two.example]", "line 3: a name with a dot needs quotes"),
            ("[[two]]", "line 3: each customer begins with its name"),
            ("[default]", "line 3: `default` stands for"),
            ("[one]", "line 3: "),
        ] {
            let error =
                format!("{:#}", parse(&format!("[one]\ntoken = '{TOKEN}'\n{mistake}"), Vec::new()).unwrap_err());
            assert!(error.contains(complaint) && !error.contains("horse"), "{error}");
        }
    }
}
