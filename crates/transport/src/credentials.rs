//! Turns the secret into TLS credentials.
//!
//! Every host derives the same certificate authority from the secret, and signs its own
//! certificate. So there is nothing else to hand out. Dates prove
//! nothing here, so certificates are checked against a fixed time, and a wrong clock does not matter.

use std::sync::Arc;
use std::time::Duration;

use rcgen::{
    BasicConstraints, Certificate, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, PKCS_ED25519,
};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::{PrivateKeyDer, PrivatePkcs8KeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use crate::{PassKey, Secret};

/// The name in every host's certificate. The secret is what is proved, not the address.
pub(crate) const CERTIFICATE_NAME: &str = "warpsim";
const WELL_FORMED: &str = "derived keys and certificates are well formed";

/// What a host proves itself with, and checks others against.
pub struct Credentials {
    authority: CertifiedIssuer<'static, KeyPair>,
    key: KeyPair,
    /// For the passes that hellos carry.
    pub passes: PassKey,
    /// For the hosts' spare ports.
    pub(crate) port_key: [u8; 32],
}

/// It always shows the beginning of 1970.
#[derive(Debug)]
struct StoppedClock;

impl TimeProvider for StoppedClock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::ZERO))
    }
}

/// Makes a certificate valid from then on, and so by any clock that Linux can be set to.
fn valid_always(mut params: CertificateParams) -> CertificateParams {
    params.not_before = rcgen::date_time_ymd(1970, 1, 1);
    params
}

fn key_pair(secret: &Secret, purpose: &str) -> KeyPair {
    // RFC 8410's wrapping of an Ed25519 seed.
    const PKCS8: [u8; 16] = [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];
    let der = PrivatePkcs8KeyDer::from([&PKCS8[..], &secret.key(purpose)].concat());
    KeyPair::from_pkcs8_der_and_sign_algo(&der, &PKCS_ED25519).expect(WELL_FORMED)
}

impl Credentials {
    /// The same for the same secret.
    pub fn derive(secret: &Secret) -> Self {
        let mut params = valid_always(CertificateParams::default());
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.distinguished_name.push(DnType::CommonName, "warpsim run");
        let authority =
            CertifiedIssuer::self_signed(params, key_pair(secret, "authority")).expect(WELL_FORMED);
        Self {
            authority,
            key: key_pair(secret, "host"),
            passes: PassKey(secret.key("passes")),
            port_key: secret.key("ports"),
        }
    }

    /// For a server that is known by these names.
    pub fn certificate(&self, names: Vec<String>) -> Certificate {
        let mut params =
            valid_always(CertificateParams::new(names).expect("the hosts file has only ASCII names"));
        params.distinguished_name.push(DnType::CommonName, CERTIFICATE_NAME);
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        params.signed_by(&self.key, &self.authority).expect(WELL_FORMED)
    }

    /// The two sides of a link. Each insists on the other's certificate.
    pub fn tls(&self) -> (ClientConfig, ServerConfig) {
        let versions = &[&rustls::version::TLS13];
        let mut roots = RootCertStore::empty();
        roots.add(self.authority.der().clone()).expect(WELL_FORMED);
        let roots = Arc::new(roots);
        let chain = vec![self.certificate(vec![CERTIFICATE_NAME.into()]).der().clone()];
        let key = || PrivateKeyDer::Pkcs8(self.key.serialize_der().into());
        let crypto = Arc::new(aws_lc_rs::default_provider());
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), crypto.clone());
        let client = ClientConfig::builder_with_details(crypto.clone(), Arc::new(StoppedClock))
            .with_protocol_versions(versions)
            .and_then(|client| {
                client.with_root_certificates(roots).with_client_auth_cert(chain.clone(), key())
            })
            .expect(WELL_FORMED);
        let mut server = ServerConfig::builder_with_details(crypto, Arc::new(StoppedClock))
            .with_protocol_versions(versions)
            .map(|server| server.with_client_cert_verifier(verifier.build().expect(WELL_FORMED)))
            .and_then(|server| server.with_single_cert(chain, key()))
            .expect(WELL_FORMED);
        server.send_tls13_tickets = 0;
        (client, server)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_certificate_that_is_not_always_valid_is_another_versions() {
        let Credentials { authority, key, .. } = Credentials::derive(&Secret::generate());
        let (old, mut roots) =
            (CertificateParams::default().signed_by(&key, &authority).unwrap(), RootCertStore::empty());
        roots.add(authority.der().clone()).unwrap();
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.into(), aws_lc_rs::default_provider().into());
        let verdict = verifier.build().unwrap().verify_client_cert(
            old.der(),
            &[],
            StoppedClock.current_time().unwrap(),
        );
        assert_eq!(crate::dial::mismatch_of(&verdict.unwrap_err()), crate::Mismatch::Protocol);
    }
}
