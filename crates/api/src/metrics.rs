//! The API's own metrics.

use std::{
    collections::BTreeMap,
    fmt::Write,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use tidewater_client::wire::Cause;
use tidewater_rules::Refusal;

use crate::quota::{Quotas, Resource};

pub(crate) struct Metrics {
    submitted: AtomicU64,
    calls: Mutex<BTreeMap<&'static str, u64>>,
    errors: Mutex<Vec<(Cause, u64)>>,
}

impl Default for Metrics {
    fn default() -> Metrics {
        // An alert takes the rate of this cause, and would miss the first errors of a series that began with them.
        let errors = Mutex::new(vec![(Cause::Refused(Refusal::AllowanceSpent), 0)]);
        Metrics { submitted: AtomicU64::default(), calls: Mutex::default(), errors }
    }
}

impl Metrics {
    pub fn submitted(&self, count: usize) {
        self.submitted.fetch_add(count as u64, Relaxed);
    }

    pub fn call(&self, method: &'static str) {
        *self.calls.lock().unwrap().entry(method).or_default() += 1;
    }

    pub fn error(&self, cause: Cause) {
        let mut errors = self.errors.lock().unwrap();
        match errors.iter_mut().find(|(known, _)| *known == cause) {
            Some((_, count)) => *count += 1,
            None => errors.push((cause, 1)),
        }
    }

    /// Appends them in the Prometheus text format.
    pub fn render(&self, quotas: &Quotas, is_ready: bool, admission_fails: bool, out: &mut String) {
        let _ = writeln!(out, "# HELP tidewater_ready 1 while /readyz passes.\n# TYPE tidewater_ready gauge");
        let _ = writeln!(out, "tidewater_ready {}", u8::from(is_ready));
        let mut family = |name: &str, kind: &str, help: &str, samples: Vec<(String, u64)>| {
            let _ = writeln!(out, "# HELP tidewater_api_{name} {help}\n# TYPE tidewater_api_{name} {kind}");
            for (labels, value) in samples {
                let _ = writeln!(out, "tidewater_api_{name}{labels} {value}");
            }
        };
        for resource in Resource::ALL {
            let help = "What all clients use of the limit of the same name.";
            family(resource.name(), "gauge", help, vec![(String::new(), quotas.used(resource))]);
        }
        let help = "1 while the application for admission is down, slow or wrong.";
        family("admission_fails", "gauge", help, vec![(String::new(), admission_fails.into())]);
        let submitted = vec![(String::new(), self.submitted.load(Relaxed))];
        family("submitted_total", "counter", "Transactions that passed the API's checks.", submitted);
        let calls = self.calls.lock().unwrap().iter().map(|(name, n)| (format!("{{method=\"{name}\"}}"), *n)).collect();
        family("calls_total", "counter", "JSON-RPC calls.", calls);
        let label = |cause: &Cause| format!("{{cause={}}}", serde_json::json!(cause));
        let errors = self.errors.lock().unwrap().iter().map(|(cause, n)| (label(cause), *n)).collect();
        family("errors_total", "counter", "Errors and refusals sent to clients.", errors);
    }
}
