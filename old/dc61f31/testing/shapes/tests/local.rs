//! `shapes local` on a few processes. It asserts counts, and no time.

use std::{fs, process::Command};

#[test]
fn each_node_reports_and_transactions_are_answered_under_loss() {
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let plan = "direct --shape direct --hubs 4 --carry-quiet 8\nlanes --shape lanes\n";
    fs::write(dir.path().join("plan"), plan).unwrap();
    let arguments = "local --plan plan --nodes 16 --dir out -- --seconds 1 --rate 500 --loss 0.2 --fake-sync-ms 1";
    let mut shapes = Command::new(env!("CARGO_BIN_EXE_shapes"));
    let output = shapes.current_dir(dir.path()).args(arguments.split(' ')).output().unwrap();
    let table = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success(), "{table}");
    let rows: Vec<Vec<&str>> = table.lines().map(|line| line.split_whitespace().collect()).collect();
    for run in ["direct", "lanes"] {
        let row = rows.iter().find(|row| row.first() == Some(&run)).expect(&table);
        let cell = |heading| row[rows[0].iter().position(|other| *other == heading).unwrap()].parse::<f64>().unwrap();
        assert!(cell("nodes") == 16.0 && cell("p50").is_finite() && cell("lost%") > 10.0, "{table}");
    }
}
