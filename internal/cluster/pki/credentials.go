package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"time"

	"causeway/internal/cluster"
)

// Credentials are one holder's key and certificate, and the authority that it
// trusts. The identity and the authority never change; Reload replaces the
// rest. They are safe for concurrent use.
type Credentials struct {
	id    cluster.Identity
	ca    *x509.Certificate
	roots *x509.CertPool
	pair  atomic.Pointer[tls.Certificate]
}

func newCredentials(pair *tls.Certificate, ca *x509.Certificate) (*Credentials, error) {
	id, err := IdentityOf(pair.Leaf)
	if err != nil {
		return nil, err
	}
	if err := pair.Leaf.CheckSignatureFrom(ca); err != nil {
		return nil, fmt.Errorf("the certificate is not from the authority beside it (%w): issue it again", err)
	}
	c := &Credentials{id: id, ca: ca, roots: x509.NewCertPool()}
	c.roots.AddCert(ca)
	c.pair.Store(pair)
	return c, nil
}

// Load reads a file written by Save. It accepts an expired certificate; see CheckDates.
func Load(path string) (*Credentials, error) {
	pair, err := readPair(path)
	if err != nil {
		return nil, err
	}
	if len(pair.Certificate) != 2 {
		return nil, fmt.Errorf("%s is not a credential (a certificate, its authority's and a key): make one with `causeway credential issue`", path)
	}
	ca, err := x509.ParseCertificate(pair.Certificate[1])
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	pair.Certificate = pair.Certificate[:1]
	c, err := newCredentials(pair, ca)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

// Save writes the certificate, the authority's certificate and the key to one
// PEM file that only its owner can read. One file can be replaced atomically,
// so a running node never sees a new certificate with an old key.
func (c *Credentials) Save(path string) error { return writePair(path, c.pair.Load(), c.ca.Raw) }

// SaveForNBD writes the three files that QEMU and libnbd look for in a client's directory.
func (c *Credentials) SaveForNBD(dir string) error {
	pair := c.pair.Load()
	key, err := encodeKey(pair)
	if err != nil {
		return err
	}
	return errors.Join(
		WritePrivate(filepath.Join(dir, "ca-cert.pem"), encodeCertificates(c.ca.Raw)),
		WritePrivate(filepath.Join(dir, "client-cert.pem"), encodeCertificates(pair.Leaf.Raw)),
		WritePrivate(filepath.Join(dir, "client-key.pem"), key))
}

// Reload takes a renewed certificate from the file, for handshakes from now
// on, and reports whether it was new. After an error the old one stays in use.
func (c *Credentials) Reload(path string) (bool, error) {
	next, err := Load(path)
	switch {
	case err != nil:
		return false, err
	case next.Certificate().Equal(c.Certificate()):
		return false, nil
	case next.id != c.id:
		return false, fmt.Errorf("%s now names %s %s, not %s %s: put the right credential back", path, next.id.Role, next.id.Name, c.id.Role, c.id.Name)
	case !next.ca.Equal(c.ca):
		return false, fmt.Errorf("%s is now from another cluster's authority: put the right credential back", path)
	}
	if err := next.CheckDates(); err != nil {
		return false, err
	}
	c.pair.Store(next.pair.Load())
	return true, nil
}

// CheckDates reports a certificate that peers would refuse as expired or not yet valid.
func (c *Credentials) CheckDates() error {
	cert := c.Certificate()
	if now := time.Now(); now.Before(cert.NotBefore) || now.After(cert.NotAfter) {
		return fmt.Errorf("the credential of %s is valid only from %s to %s: check this machine's clock, or run `causeway credential renew %s`",
			c.id.Name, cert.NotBefore.Format(time.RFC3339), cert.NotAfter.Format(time.RFC3339), c.id.Name)
	}
	return nil
}

// Identity returns the holder's name and role.
func (c *Credentials) Identity() cluster.Identity { return c.id }

// Certificate returns the certificate now in use.
func (c *Credentials) Certificate() *x509.Certificate { return c.pair.Load().Leaf }

// Authority returns the certificate of the cluster's CA.
func (c *Credentials) Authority() *x509.Certificate { return c.ca }

// Hosts returns the host names and addresses that the certificate was issued for.
func (c *Credentials) Hosts() []string {
	cert := c.Certificate()
	hosts := append([]string{}, cert.DNSNames...)
	for _, ip := range cert.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	return hosts
}

// baseTLS has no session tickets, so every connection proves a certificate afresh.
func baseTLS() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519, tls.CurveP256},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// ServerTLS returns a new configuration that admits any holder of this
// cluster's credentials. The caller decides what the peer's identity may do.
func (c *Credentials) ServerTLS() *tls.Config {
	config := baseTLS()
	config.ClientAuth = tls.RequireAndVerifyClientCert
	config.ClientCAs = c.roots
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.pair.Load(), nil }
	return config
}

// ClientTLS returns a new configuration that talks only to want. An empty
// name accepts any holder of the role.
func (c *Credentials) ClientTLS(want cluster.Identity) *tls.Config {
	config := baseTLS()
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.pair.Load(), nil }
	// The standard check is by host name, which says nothing about a node
	// reached through a relay. VerifyConnection checks the chain and identity instead.
	config.InsecureSkipVerify = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		cert := state.PeerCertificates[0]
		if _, err := cert.Verify(x509.VerifyOptions{Roots: c.roots}); err != nil {
			return err
		}
		got, err := IdentityOf(cert)
		if err != nil {
			return err
		}
		if got.Role != want.Role || want.Name != "" && got.Name != want.Name {
			return fmt.Errorf("reached %s %s instead of %s %s: check the address", got.Role, got.Name, want.Role, want.Name)
		}
		return nil
	}
	return config
}
