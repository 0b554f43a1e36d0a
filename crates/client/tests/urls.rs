//! Malformed URLs.

use std::path::Path;

use tidewater_client::{Client, Rpc, read_genesis};

#[tokio::test]
async fn one_founders_malformed_url_is_left_out() {
    let mut genesis = read_genesis(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../vectors/genesis.json")).unwrap();
    genesis.gateways[0].api = "http://127.0.0.1:80100".into();
    assert_eq!(Client::gateway_urls(&genesis).count(), genesis.gateways.len() - 1);
    Client::new(genesis, [""; 0]).unwrap();
}

#[test]
fn the_error_shows_no_part_of_a_password_or_a_query() {
    for url in
        ["http://host:80100/?key=a@secret", "http://user:secret?secret@host:80100", "http://u:secret@h:80100?secret"]
    {
        let error = Rpc::new(url).err().unwrap().to_string();
        assert!(!error.contains("secret"), "{error}");
    }
}

#[test]
fn a_password_that_would_pass_for_a_port_and_a_path_is_refused_and_not_printed() {
    for password in ["12/secret", "12#secret", "a@b/secret"] {
        let error = tidewater_client::Rpc::new(&format!("http://alice:{password}@gw.invalid")).err().unwrap();
        assert!(!error.to_string().contains("secret"), "{error}");
    }
}
