//! A node's URL.

use std::{fmt, io};

use hyper::Uri;
use tokio::net::TcpStream;

/// `http://host:port`, with an optional path prefix.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Address {
    pub authority: String,
    pub prefix: String,
}

impl Address {
    pub fn parse(url: &str) -> io::Result<Address> {
        let bad = |why: &str| io::Error::new(io::ErrorKind::InvalidInput, format!("bad node URL {url:?}: {why}"));
        let uri: Uri = url.parse().map_err(|_| bad("expected http://HOST:PORT"))?;
        if !matches!(uri.scheme_str(), None | Some("http" | "ws")) {
            return Err(bad("only http:// is supported"));
        }
        let host = uri.host().ok_or_else(|| bad("it has no host"))?;
        if uri.port().is_none() && uri.authority().is_some_and(|authority| authority.as_str() != host) {
            return Err(bad("expected http://HOST:PORT"));
        }
        let authority = format!("{host}:{}", uri.port_u16().unwrap_or(80));
        Ok(Address { authority, prefix: uri.path().trim_end_matches('/').into() })
    }

    pub async fn connect(&self) -> io::Result<TcpStream> {
        let socket = TcpStream::connect(&self.authority).await?;
        socket.set_nodelay(true)?;
        Ok(socket)
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "http://{}{}", self.authority, self.prefix)
    }
}
