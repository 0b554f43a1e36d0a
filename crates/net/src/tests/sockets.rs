//! Real sockets on loopback.

use crate::{Socket, UdpSocket};

#[test]
fn an_address_that_the_kernel_refuses_leaves_segmentation_offload_on() {
    let [sender, receiver] = [(); 2].map(|()| UdpSocket::bind(([127, 0, 0, 1], 0).into()).unwrap());
    // Loopback hands over in one piece what was sent in one piece.
    let pieces = || {
        sender.send(receiver.local_addr().unwrap(), &[1; 4000], 1000).unwrap();
        let mut lengths = Vec::new();
        while lengths.iter().sum::<usize>() < 4000 {
            receiver.receive(&mut |_, batch, _| lengths.push(batch.len())).unwrap();
        }
        lengths
    };
    assert_eq!(pieces(), [4000]);
    for batch in [&[1; 5][..], &[1; 4000]] {
        assert!(sender.send(([127, 0, 0, 1], 0).into(), batch, 1000).is_err());
        assert_eq!(pieces(), [4000]);
    }
}
