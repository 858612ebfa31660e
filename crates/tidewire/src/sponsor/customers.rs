//! A sponsor's customers: TOML, with a section for each. Every complaint names the line, and none shows a token.

use anyhow::{Context, Result, anyhow, bail, ensure};
use std::collections::HashSet;
use std::num::NonZeroU64;
use std::ops::Range;
use tidewire_grants::keys;
use tidewire_node::ApiToken;
use tidewire_sponsor::{Customer, Customers};
use toml::de::{DeTable, DeValue};

use crate::customers::texts;

const PER_MINUTE_DEFAULT: NonZeroU64 = NonZeroU64::new(60).unwrap();

pub fn parse(text: &str) -> Result<Customers> {
    let line = |span: Range<usize>| format!("line {}", 1 + text[..span.start].matches('\n').count());
    // The library's own report would quote the line.
    let sections =
        DeTable::parse(text).map_err(|it| anyhow!("{}: {}", line(it.span().unwrap_or(0..0)), it.message()))?;
    ensure!(!sections.get_ref().is_empty(), "there is none; each begins with its name in brackets, like [acme]");
    let mut customers = Customers::default();
    for (name, section) in sections.get_ref() {
        let place = || line(name.span());
        let DeValue::Table(section) = section.get_ref() else {
            bail!("{}: each customer begins with its name in single brackets, like [acme]", place())
        };
        // It becomes a label of the metrics.
        let is_plain = name.get_ref().chars().all(|it| !it.is_control() && !"\"\\".contains(it));
        ensure!(is_plain, "{}: a name has no quote, backslash or control character", place());
        let (name, keys) = (name.get_ref()[..].into(), HashSet::new());
        let mut customer = Customer { name, keys, per_minute: PER_MINUTE_DEFAULT, total_per_minute: None };
        let (mut tokens, mut seen) = (Vec::new(), HashSet::new());
        for (key, value) in section {
            let setting = key.get_ref().to_ascii_lowercase().replace('_', "-");
            set(&mut customer, &mut tokens, &setting, value.get_ref()).with_context(|| line(key.span()))?;
            ensure!(seen.insert(setting.clone()), "{}: `{setting}` is given twice", line(key.span()));
        }
        customers.add(customer, &tokens).with_context(place)?;
    }
    Ok(customers)
}

fn set<'a>(customer: &mut Customer, tokens: &mut Vec<&'a str>, setting: &str, value: &'a DeValue) -> Result<()> {
    ensure!(!value.is_table(), "a name with a dot needs quotes, like [\"acme.example\"]");
    let count = || {
        let count = match value {
            DeValue::Integer(number) => u64::from_str_radix(number.as_str(), number.radix()).ok(),
            other => other.as_str().and_then(|text| text.trim().parse().ok()),
        };
        count.and_then(NonZeroU64::new).with_context(|| format!("`{setting}` must be a whole number from 1 up"))
    };
    // An empty list must not pass for none, which allows more.
    let texts = || texts(value).and_then(|all| (!all.is_empty()).then_some(all).context("the list is empty"));
    match setting {
        "token" | "tokens" => {
            texts()?.into_iter().map(str::trim).try_for_each(|it| it.parse::<ApiToken>().map(|_| tokens.push(it)))?
        }
        "key" | "keys" => customer.keys.extend(texts()?.into_iter().map(keys::parse).collect::<Result<Vec<_>>>()?),
        "per-minute" => customer.per_minute = count()?,
        "total-per-minute" => customer.total_per_minute = Some(count()?),
        _ => bail!("a customer has only token, keys, per-minute and total-per-minute"),
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: &str = "ed4928c628d1c2c6eae90338905995612959273a5c63f93636c14614ac8737d1";

    #[test]
    fn a_sponsors_customers_read_the_same_as_people_type_them() {
        let plain = format!("[shop]\ntoken = 'correct-horse-battery'\nkeys = ['{KEY}']\nper-minute = 1000\n");
        let key = KEY.to_uppercase();
        let typed =
            format!("# ours\r\n[ shop ]\r\nTokens=[' correct-horse-battery ',]\r\nKey=' {key}'\r\nper_minute=1_000");
        assert_eq!(parse(&typed).unwrap(), parse(&plain).unwrap());
    }

    #[test]
    fn a_mistake_among_a_sponsors_customers_is_named_with_its_line_and_without_the_token() {
        for (mistake, complaint) in [
            ("per-minute = 0", "line 4: `per-minute` must be a whole number"),
            ("per-minute = '1.000'", "line 4: `per-minute` must be a whole number"),
            ("total_per_minute = 7", "`total-per-minute` is given twice"),
            ("keys = []", "line 4: the list is empty"),
            ("keys = ['abc']", "line 4: a key is 64 hex digits"),
            ("correct-horse-battery = 5", "line 4: a customer has only"),
            ("[two]", "line 4: `two` has neither"),
            ("[two]\ntoken = 'short'", "line 5: a token is one word"),
            ("[two]\ntoken = correct-horse-battery", "line 5: "),
            ("[two]\ntoken = 'another-horse-battery'", "line 4: `two` may bring any payer"),
            (
                "[two]\ntoken = 'correct-horse-battery'\ntotal-per-minute = 1",
                "line 4: `two` has the same token as `one`",
            ),
            (&format!("[p]\nkey = '{KEY}'\n[q]\nkey = '{KEY}'"), "line 6: `q` has the same key as `p`"),
            ("['a\"b']", "line 4: a name has no quote"),
        ] {
            let text = format!("[one]\ntoken = 'correct-horse-battery'\ntotal-per-minute = 5\n{mistake}");
            let error = format!("{:#}", parse(&text).unwrap_err());
            assert!(error.contains(complaint) && !error.contains("horse"), "{error}");
        }
    }
}
