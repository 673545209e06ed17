"""A private certificate authority, and the certificates of controller hosts."""

import ipaddress
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from typing import NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

AUTHORITY_LIFETIME = timedelta(days=7300)
HOST_LIFETIME = timedelta(days=825)
"""The longest that every browser accepts from a private authority."""
CLOCK_TOLERANCE = timedelta(days=1)
PRIVATE_NETWORKS = ("10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "127.0.0.0/8")


class KeyPair(NamedTuple):
    """A certificate and its private key, as PEM."""

    certificate: bytes
    key: bytes


def create_authority() -> KeyPair:
    """Return a new authority for the addresses of private networks only.

    Browsers trust it, so its key must not be able to vouch for any other site.
    """
    key = ec.generate_private_key(ec.SECP256R1())
    return _sign_authority(key, _list_permitted_names((), ()))


def extend_authority(
    authority: KeyPair, addresses: Sequence[str], dns_names: Sequence[str]
) -> KeyPair:
    """Return `authority`, with a new certificate for its key if it lacks a name or any limit."""
    extensions = x509.load_pem_x509_certificate(authority.certificate).extensions
    constraints = (e.value for e in extensions if isinstance(e.value, x509.NameConstraints))
    permitted = [name for item in constraints for name in item.permitted_subtrees or ()]
    added = [name for name in _list_permitted_names(addresses, dns_names) if name not in permitted]
    return _sign_authority(_load_key(authority), permitted + added) if added else authority


def issue_certificate(authority: KeyPair, address: str, dns_names: Sequence[str]) -> KeyPair:
    """Return a server and client certificate for the controller and etcd member at `address`.

    It covers loopback too, over which etcd's JSON gateway may call its own member. Each of
    `dns_names` gets a further certificate for the same key, because a client refuses a whole
    certificate if its copy of the authority does not permit one of the names.
    """
    key = ec.generate_private_key(ec.SECP256R1())
    addresses = [x509.IPAddress(ipaddress.ip_address(text)) for text in (address, "127.0.0.1")]
    subject = f"Soapstone {address}"
    pairs = [_sign_host(authority, key, subject, addresses)]
    pairs += [_sign_host(authority, key, subject, [x509.DNSName(name)]) for name in dns_names]
    return KeyPair(b"".join(pair.certificate for pair in pairs), pairs[0].key)


def split_named_certificates(content: bytes) -> dict[str, bytes]:
    """Return the further certificates that `issue_certificate` put in `content`, by DNS name."""
    try:
        first, *others = x509.load_pem_x509_certificates(content)
    except ValueError:  # OpenSSL accepts more formats, which only other issuers write.
        return {}
    return {
        name.lower(): certificate.public_bytes(serialization.Encoding.PEM)
        for certificate in others
        if certificate.subject == first.subject
        for extension in certificate.extensions
        if isinstance(extension.value, x509.SubjectAlternativeName)
        for name in extension.value.get_values_for_type(x509.DNSName)
    }


def _sign_host(
    authority: KeyPair,
    key: ec.EllipticCurvePrivateKey,
    subject: str,
    names: Sequence[x509.GeneralName],
) -> KeyPair:
    authority_key = _load_key(authority)
    builder = _start_certificate(subject, key, is_authority=False)
    builder = builder.issuer_name(x509.load_pem_x509_certificate(authority.certificate).subject)
    for extension in (
        x509.SubjectAlternativeName(names),
        x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]),
        x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key()),
    ):
        builder = builder.add_extension(extension, critical=False)
    return _sign_certificate(builder, key, authority_key)


def _load_key(authority: KeyPair) -> ec.EllipticCurvePrivateKey:
    key = serialization.load_pem_private_key(authority.key, None)
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise ValueError("the authority's key is not an elliptic-curve key")
    return key


def _list_permitted_names(
    addresses: Sequence[str], dns_names: Sequence[str]
) -> list[x509.GeneralName]:
    """Return the names of an authority's name constraint.

    A constraint without any DNS name would permit all DNS names, so "invalid" is always listed.
    """
    networks = [ipaddress.ip_network(text) for text in PRIVATE_NETWORKS]
    networks += [
        ipaddress.ip_network(text)
        for text in addresses
        if not any(ipaddress.ip_address(text) in network for network in networks)
    ]
    domains = (name.removeprefix("*.") for name in ("invalid", *dns_names))
    return [*map(x509.IPAddress, networks), *map(x509.DNSName, domains)]


def _sign_authority(key: ec.EllipticCurvePrivateKey, names: list[x509.GeneralName]) -> KeyPair:
    builder = _start_certificate("Soapstone authority", key, is_authority=True)
    builder = builder.add_extension(x509.NameConstraints(names, None), critical=True)
    return _sign_certificate(builder.issuer_name(_build_name("Soapstone authority")), key, key)


def _build_name(text: str) -> x509.Name:
    """Return a subject without a common name, which etcd would take for a user name."""
    return x509.Name([x509.NameAttribute(NameOID.ORGANIZATION_NAME, text)])


def _start_certificate(
    subject: str, key: ec.EllipticCurvePrivateKey, is_authority: bool
) -> x509.CertificateBuilder:
    start = datetime.now(UTC) - CLOCK_TOLERANCE
    usage = x509.KeyUsage(
        digital_signature=True,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(_build_name(subject))
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(start)
        .not_valid_after(start + (AUTHORITY_LIFETIME if is_authority else HOST_LIFETIME))
        .add_extension(x509.BasicConstraints(ca=is_authority, path_length=None), critical=True)
        .add_extension(usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _sign_certificate(
    builder: x509.CertificateBuilder,
    key: ec.EllipticCurvePrivateKey,
    signing_key: ec.EllipticCurvePrivateKey,
) -> KeyPair:
    pem = serialization.Encoding.PEM
    key_format = serialization.PrivateFormat.PKCS8
    return KeyPair(
        builder.sign(signing_key, hashes.SHA256()).public_bytes(pem),
        key.private_bytes(pem, key_format, serialization.NoEncryption()),
    )
