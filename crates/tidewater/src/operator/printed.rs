//! Tests that the commands in the operator's manual and in the alerts have the options that they need.

use std::{fs, path::Path};

use clap::{CommandFactory, builder::ValueParser, error::ErrorKind};

/// Takes any word for a value, since the manual has placeholders.
fn lenient(command: clap::Command) -> clap::Command {
    let any_value = |arg: clap::Arg| match arg.get_action().takes_values() {
        true => arg.value_parser(ValueParser::string()),
        false => arg,
    };
    command.mut_args(any_value).mut_subcommands(lenient)
}

/// Those in backticks, and those that begin a line.
fn commands(text: &str) -> Vec<String> {
    let text = text.replace("\\\n", " ");
    let quoted = text.split('`').filter(|part| !part.contains('\n'));
    let all = quoted.chain(text.lines().map(str::trim)).filter(|part| part.starts_with("tidewater "));
    all.map(|line| line.split(['>', '|', '#']).next().unwrap_or(line).into()).collect()
}

#[test]
fn every_command_in_the_operators_manual_parses() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let pages = fs::read_dir(root.join("docs/operating")).unwrap().map(|entry| entry.unwrap().path());
    let texts = pages.chain([root.join("deploy/alerts.yml")]).map(|page| fs::read_to_string(page).unwrap());
    let lines = Vec::from_iter(texts.flat_map(|text| commands(&text)));
    assert!(lines.len() > 30);
    let fault = |line: &String| {
        let error = lenient(crate::Cli::command()).try_get_matches_from(shlex::split(line).unwrap()).err()?;
        // One without options only names a command, and dots stand for what is given elsewhere.
        let (is_name, has_dots) = (!line.contains(" --"), line.contains("..."));
        let lacks_words = matches!(
            error.kind(),
            ErrorKind::MissingRequiredArgument | ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand
        );
        (!(has_dots || is_name && lacks_words)).then(|| format!("{line}: {error}"))
    };
    assert_eq!(Vec::from_iter(lines.iter().filter_map(fault)), [""; 0]);
}
