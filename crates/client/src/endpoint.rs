//! Where a node's API is, and how to connect to it.

use hyper::Uri;
use hyper_rustls::{ConfigBuilderExt, HttpsConnector, HttpsConnectorBuilder};
use rustls::{ClientConfig, RootCertStore};
use std::sync::Arc;

use crate::{Dialler, Error};

/// A URL to which the API's paths can be appended.
#[derive(Debug, Clone)]
pub(crate) struct Endpoint(Arc<str>);

impl Endpoint {
    /// From `HOST:PORT`, or from a URL, which may have a path.
    pub fn parse(address: &str) -> Result<Self, Error> {
        let is_url = address.contains("://");
        let url = if is_url { address.trim_end_matches('/').to_owned() } else { format!("http://{address}") };
        let is_fit = url.parse().is_ok_and(|uri: Uri| {
            matches!(uri.scheme_str(), Some("http" | "https")) && (is_url || uri.port().is_some())
        });
        // What follows the host, or comes before it, may be a secret.
        let shown = address.split(['?', '#']).next().and_then(|it| it.rsplit('@').next()).unwrap_or_default();
        let [user, query] = [&['@'][..], &['?', '#']].map(|marks| address.contains(marks));
        let shown = format!("{}{shown}{}", if user { "…@" } else { "" }, if query { "?…" } else { "" });
        (is_fit && !url.contains(['@', '?', '#'])).then(|| Self(url.into())).ok_or(Error::Address(shown))
    }

    pub fn url(&self) -> &str {
        &self.0
    }

    /// `HOST:PORT`, unless the URL has TLS or a path, which only a proxy serves.
    pub fn plain_host_and_port(&self) -> Option<&str> {
        self.0.strip_prefix("http://").filter(|rest| !rest.contains('/'))
    }

    /// As short as it can be written.
    pub fn address(&self) -> &str {
        self.0.strip_prefix("http://").filter(|rest| rest.contains(':')).unwrap_or(&self.0)
    }

    /// The system's certificates are read only if they will be needed, since a container may have none.
    pub fn connector(&self, dialler: Dialler) -> Result<HttpsConnector<Dialler>, Error> {
        #[allow(deprecated, reason = "ring has no post-quantum key exchange, but the links use it already")]
        let tls = ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
        let tls = tls.with_safe_default_protocol_versions().expect("ring has the default versions");
        let tls = match self.0.starts_with("https://") {
            true => tls.with_native_roots().map_err(Error::Certificates)?,
            false => tls.with_root_certificates(RootCertStore::empty()),
        };
        let builder = HttpsConnectorBuilder::new().with_tls_config(tls.with_no_client_auth());
        Ok(builder.https_or_http().enable_http1().wrap_connector(dialler))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_is_a_host_and_port_or_a_url() {
        for (given, url, address) in [
            ("[::1]:7401", "http://[::1]:7401", "[::1]:7401"),
            ("http://relay:7401/", "http://relay:7401", "relay:7401"),
            ("http://relay", "http://relay", "http://relay"),
            ("https://relay.example/tidewire/", "https://relay.example/tidewire", "https://relay.example/tidewire"),
        ] {
            let endpoint = Endpoint::parse(given).unwrap();
            assert_eq!((endpoint.url(), endpoint.address()), (url, address));
        }
        for wrong in ["", "relay", "ftp://relay:21", "https://", "https://ada@relay", "https://relay/?a", "a b:1"] {
            assert!(Endpoint::parse(wrong).is_err(), "{wrong}");
        }
        for secret in ["https://ada:horse@relay", "https://relay/?token=horse"] {
            assert!(!Endpoint::parse(secret).unwrap_err().to_string().contains("horse"));
        }
    }
}
