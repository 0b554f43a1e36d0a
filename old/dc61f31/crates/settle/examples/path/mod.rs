//! Loss, and a delay each way, for the connections that one end dials.

use std::{pin::Pin, sync::Arc, time::Duration};

use tidewater_ledger_client::{Direction, Gate, quic::AsyncUdpSocket};
use tidewater_netem::{Conditions, quic::Impaired};
use tidewater_rules::PublicKey;

pub struct Path(pub Conditions, pub Duration);

impl Gate for Path {
    fn pass(&self, _: Option<PublicKey>, _: Direction) -> Pin<Box<dyn Future<Output = ()> + Send + '_>> {
        Box::pin(async {})
    }

    fn wrap(&self, _: PublicKey, socket: Arc<dyn AsyncUdpSocket>) -> Arc<dyn AsyncUdpSocket> {
        Impaired::wrap(socket, Conditions { seed: rand::random(), ..self.0 }, self.1)
    }
}
