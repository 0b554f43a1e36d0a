//! `--set KEY=VALUE`.

use anyhow::{Context, Result, bail, ensure};
use toml::{Table, Value};

/// The keys whose values are lists of tables.
const LISTS: [&str; 2] = ["fault", "hog"];

/// Applies one setting. `KEY` is a dotted path or one of a few short names.
///
/// `fault.2.for_s` is a key of the second fault, and `fault.for_s` of them all. Hogs are named in the same way.
pub fn apply(scenario: &mut Table, setting: &str) -> Result<()> {
    let Some((key, value)) = setting.split_once('=') else { bail!("it is not of the form KEY=VALUE") };
    let (key, value) = match key.trim() {
        "rate" | "traffic.rate" if !value.contains('[') => ("traffic.rate", format!("[[0, {value}]]")),
        "rate" => ("traffic.rate", value.into()),
        "duration" => ("duration_s", value.into()),
        "gateways" => ("cluster.gateways", value.into()),
        "followers" => ("cluster.followers", value.into()),
        key => (key, value.into()),
    };
    let Some((list, key)) = key.split_once('.').filter(|(list, _)| LISTS.contains(list)) else {
        overlay(scenario, &table_of(key, &value)?);
        return Ok(());
    };
    let entries = scenario.get_mut(list).and_then(Value::as_array_mut);
    let entries = entries.with_context(|| format!("the scenario has no [[{list}]]"))?;
    let (chosen, key) = match key.split_once('.') {
        Some((number, key)) => {
            let number: usize = number.parse().unwrap_or(0);
            ensure!((1..=entries.len()).contains(&number), "the {list}s are numbered from 1 to {}", entries.len());
            (&mut entries[number - 1..number], key)
        }
        None => (&mut entries[..], key),
    };
    let top = table_of(key, &value)?;
    chosen.iter_mut().filter_map(Value::as_table_mut).for_each(|entry| overlay(entry, &top));
    Ok(())
}

/// A shell takes the quotes off a word, so a value that is not TOML is a string.
fn table_of(key: &str, value: &str) -> Result<Table> {
    let value = value.trim();
    let value = value.parse().unwrap_or_else(|_| Value::from(value));
    format!("{key} = {value}").parse().context("the key is not TOML")
}

/// Replaces the values of `base` that `top` has too, table by table.
pub fn overlay(base: &mut Table, top: &Table) {
    for (key, value) in top {
        match (base.get_mut(key), value) {
            (Some(Value::Table(below)), Value::Table(above)) => overlay(below, above),
            _ => drop(base.insert(key.clone(), value.clone())),
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::scenario::{Action, tests::small};

    #[test]
    fn keys_of_faults_and_hogs_can_be_set() {
        let fault = "[[fault]]\nat_s = 1\ntarget = 'leader'\naction = 'kill'\n";
        let tables = format!("{fault}{fault}[[hog]]\nat_s = 1\nrate = 5\npayload_bytes = 9\n");
        let settings =
            ["fault.for_s=2", "fault.2.action=stutter", "hog.1.fresh_keys=true", "network.loss_by_send=true"];
        let scenario = small(&tables, &settings).unwrap();
        let faults: Vec<_> = scenario.faults.iter().map(|fault| (fault.action, fault.for_s)).collect();
        assert_eq!(faults, [(Action::Kill, Some(2.0)), (Action::Stutter, Some(2.0))]);
        assert!(scenario.hogs[0].fresh_keys && scenario.network.loss_by_send);
        for (setting, cause) in [("fault.0.count=2", "from 1 to 2"), ("hog.rte=2", "rte"), ("seed=x", "seed")] {
            let error = format!("{:#}", small(&tables, &[setting]).unwrap_err());
            assert!(error.contains(cause), "{setting}: {error}");
        }
    }
}
