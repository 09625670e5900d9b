//! TLS with the certificates that `etcdctl` takes. By itself, rustls would refuse two common kinds: a user's of X.509 version 1,
//! and a server's that is itself among the authorities.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, InconsistentKeys, RootCertStore,
    SignatureScheme,
};

use super::grpc::Answer;

fn crypto() -> Arc<CryptoProvider> {
    Arc::new(aws_lc_rs::default_provider())
}

fn certificates(pem: &[u8]) -> Answer<Vec<CertificateDer<'static>>> {
    let all = CertificateDer::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>()?;
    if all.is_empty() { Err("there is no certificate in PEM format".into()) } else { Ok(all) }
}

/// A user's certificate and key. The certificate is for the server to judge.
pub fn identity(pem: &[u8]) -> Answer<CertifiedKey> {
    let key = crypto().key_provider.load_private_key(PrivateKeyDer::from_pem_slice(pem)?)?;
    let identity = CertifiedKey::new(certificates(pem)?, key);
    match identity.keys_match() {
        Err(Error::InconsistentKeys(InconsistentKeys::KeyMismatch)) => {
            Err("the key is not the certificate's".into())
        }
        _ => Ok(identity),
    }
}

/// With no authorities, it trusts the system's.
pub fn config(authorities: Option<Authorities>, identity: Option<CertifiedKey>) -> Answer<ClientConfig> {
    let verifier: Arc<dyn ServerCertVerifier> = match authorities {
        Some(authorities) => Arc::new(authorities),
        None => Arc::new(rustls_platform_verifier::Verifier::new(crypto())?),
    };
    let builder = ClientConfig::builder_with_provider(crypto()).with_safe_default_protocol_versions()?;
    let builder = builder.dangerous().with_custom_certificate_verifier(verifier);
    let mut config = match identity {
        Some(identity) => builder.with_client_cert_resolver(Arc::new(SingleCertAndKey::from(identity))),
        None => builder.with_no_client_auth(),
    };
    config.alpn_protocols = vec![b"h2".into()];
    Ok(config)
}

/// Trusts the servers whose certificates these have signed, and those that have one of these very certificates.
#[derive(Debug)]
pub struct Authorities {
    certificates: Vec<CertificateDer<'static>>,
    usual: Arc<WebPkiServerVerifier>,
}

impl Authorities {
    pub fn from_pem(pem: &[u8]) -> Answer<Self> {
        let (certificates, mut roots) = (certificates(pem)?, RootCertStore::empty());
        certificates.iter().try_for_each(|certificate| roots.add(certificate.clone()))?;
        Ok(Self {
            certificates,
            usual: WebPkiServerVerifier::builder_with_provider(roots.into(), crypto()).build()?,
        })
    }
}

/// Who has signed a certificate, and how, does not matter if that very certificate is trusted.
fn is_about_its_issuer(refusal: &CertificateError) -> bool {
    match refusal {
        CertificateError::UnknownIssuer | CertificateError::UnsupportedSignatureAlgorithmContext { .. } => {
            true
        }
        CertificateError::Other(why) => {
            matches!(why.0.downcast_ref(), Some(webpki::Error::CaUsedAsEndEntity))
        }
        _ => false,
    }
}

impl ServerCertVerifier for Authorities {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        chain: &[CertificateDer],
        name: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        match self.usual.verify_server_cert(own, chain, name, ocsp, now) {
            // Its dates have been checked by then, but not its name.
            Err(Error::InvalidCertificate(why))
                if is_about_its_issuer(&why) && self.certificates.contains(own) =>
            {
                verify_server_name(&own.try_into()?, name).map(|()| ServerCertVerified::assertion())
            }
            verdict => verdict,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.usual.supported_verify_schemes()
    }
}
