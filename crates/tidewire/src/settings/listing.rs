//! `tidewire config`: the settings in force, as a file that explains itself.

use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Command};
use std::fmt::{self, Display};
use toml::Value;

use super::{File, is_list, settings, variable};

const PREFACE: &str = "\
## Settings for `tidewire node --config FILE`. A line with one # shows the default; remove the # to change it.
## Each key is also a flag and a variable: `max-pool-size` is --max-pool-size and TIDEWIRE_MAX_POOL_SIZE.
## A flag overrides the variable, and the variable this file. Relative paths start from this file's folder.
";

/// Every setting, with what it means, its value, and where that came from.
pub struct Listing(Vec<Setting>);

struct Setting {
    key: String,
    heading: Option<String>,
    help: String,
    /// As TOML, or the name of what is expected if there is no value.
    value: String,
    /// `None` for a default.
    origin: Option<String>,
}

impl Listing {
    pub(super) fn new(command: &Command, matches: &ArgMatches, file: &File) -> Self {
        let describe = |(key, flag): (&str, &Arg)| Setting {
            key: key.into(),
            heading: flag.get_help_heading().map(Into::into),
            help: flag.get_long_help().or(flag.get_help()).map(ToString::to_string).unwrap_or_default(),
            // An empty list of seeds is refused, so it is not shown as the default.
            value: if key == "seed" && !file.has(key) && !matches.contains_id(key) {
                placeholder(flag)
            } else {
                value(flag, matches)
            },
            origin: match matches.value_source(flag.get_id().as_str()) {
                Some(ValueSource::CommandLine) => Some(format!("--{key}")),
                Some(ValueSource::EnvVariable) => Some(variable(key)),
                _ => file.has(key).then(|| "the file".into()),
            },
        };
        Self(settings(command).filter(|(_, flag)| !flag.is_hide_set()).map(describe).collect())
    }

    /// The keys whose values are not the same in the other.
    pub(crate) fn differences<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a str> {
        let is_same = |setting: &Setting| other.0.iter().any(|it| it.key == setting.key && it.value == setting.value);
        self.0.iter().filter(move |setting| !is_same(setting)).map(|setting| &*setting.key)
    }
}

fn value(flag: &Arg, matches: &ArgMatches) -> String {
    let texts = matches.get_raw(flag.get_id().as_str()).into_iter().flatten().map(|text| text.to_string_lossy());
    let mut values = texts.map(|text| {
        let number = text.parse::<i64>().ok().filter(|number| number.to_string() == text).map(Value::Integer);
        number.or(text.parse().ok().map(Value::Boolean)).unwrap_or_else(|| Value::String(text.into()))
    });
    if is_list(flag) {
        return Value::Array(values.collect()).to_string();
    }
    values.next().map_or_else(|| placeholder(flag), |value| value.to_string())
}

fn placeholder(flag: &Arg) -> String {
    Value::from(format!("<{}>", flag.get_value_names().map_or("VALUE", |names| &names[0]))).to_string()
}

impl Display for Listing {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(PREFACE)?;
        let mut section = &None;
        for Setting { key, heading, help, value, origin } in &self.0 {
            if let Some(title) = heading.as_ref().filter(|_| heading != section) {
                writeln!(out, "\n## ---- {title} ----")?;
            }
            section = heading;
            writeln!(out)?;
            help.lines().filter(|line| !line.is_empty()).try_for_each(|line| writeln!(out, "## {line}"))?;
            match origin {
                Some(origin) => writeln!(out, "{key} = {value}  # from {origin}")?,
                None => writeln!(out, "# {key} = {value}")?,
            }
        }
        Ok(())
    }
}
