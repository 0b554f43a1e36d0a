//! Tests that the commands in the operator's manual, the alerts and the program's messages have the options that they need.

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

/// Those that do not parse. Dots stand for what is given elsewhere.
fn faults(lines: &[String]) -> impl Iterator<Item = (&String, clap::Error)> {
    lines.iter().filter(|line| !line.contains("...")).filter_map(|line| {
        let error = lenient(crate::Cli::command()).try_get_matches_from(shlex::split(line).unwrap()).err()?;
        (error.kind() != ErrorKind::DisplayHelp).then_some((line, error))
    })
}

#[test]
fn every_command_in_the_operators_manual_parses() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let pages = fs::read_dir(root.join("docs/operating")).unwrap().map(|entry| entry.unwrap().path());
    let texts = pages.chain([root.join("deploy/alerts.yml")]).map(|page| fs::read_to_string(page).unwrap());
    let lines = Vec::from_iter(texts.flat_map(|text| commands(&text)));
    assert!(lines.len() > 30);
    // One without options only names a command.
    let is_name = |line: &str, error: &clap::Error| {
        let lacks_words = [ErrorKind::MissingRequiredArgument, ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand];
        !line.contains(" --") && lacks_words.contains(&error.kind())
    };
    let faults = faults(&lines).filter(|(line, error)| !is_name(line, error));
    assert_eq!(Vec::from_iter(faults.map(|(line, error)| format!("{line}: {error}"))), [""; 0]);
}

/// The Rust files beneath `dir`, without their comments and those of the files that they write.
fn code_in(dir: &Path) -> Vec<String> {
    let read = |path: &Path| match path.extension() {
        _ if path.is_dir() => code_in(path),
        Some(extension) if extension == "rs" => {
            let text = fs::read_to_string(path).unwrap();
            let is_comment = |line: &str| ["//", "\"# "].iter().any(|start| line.trim_start().starts_with(start));
            vec![Vec::from_iter(text.lines().filter(|line| !is_comment(line))).join("\n")]
        }
        _ => Vec::new(),
    };
    fs::read_dir(dir).unwrap().flat_map(|entry| read(&entry.unwrap().path())).collect()
}

#[test]
fn every_command_in_a_message_has_its_options() {
    let crates = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("..")).unwrap();
    let code = crates.flat_map(|entry| code_in(&entry.unwrap().path().join("src")));
    // The doctor knows that status by its words, also from a replica of another release, and gives the whole command.
    let code = code.map(|text| text.replace(tidewater_ledger::WAITS_FOR_SILENT, ""));
    // The words of one that has a format's braces are known only when it is printed.
    let lines = Vec::from_iter(code.flat_map(|text| commands(&text)).filter(|line| !line.contains('{')));
    assert!(lines.len() > 30);
    assert_eq!(Vec::from_iter(faults(&lines).map(|(line, error)| format!("{line}: {error}"))), [""; 0]);
}
