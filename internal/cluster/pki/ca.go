package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"
	"net"
	"slices"
	"time"

	"causeway/internal/cluster"
)

const (
	// DefaultLifetime is how long Issue's credentials last.
	DefaultLifetime = 5 * 365 * 24 * time.Hour
	caLifetime      = 30 * 365 * 24 * time.Hour
	// backdate lets a new certificate work on a machine whose clock is behind.
	backdate = 48 * time.Hour
)

// CA is a cluster's certificate authority. No running node needs it.
type CA struct {
	pair *tls.Certificate
}

// NewCA makes the authority of a new cluster.
func NewCA() (*CA, error) {
	pair, err := sign(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "Causeway CA " + rand.Text()[:8]},
		IsCA:                  true,
		MaxPathLenZero:        true,
		BasicConstraintsValid: true,
		KeyUsage:              x509.KeyUsageCertSign,
	}, caLifetime, nil)
	return &CA{pair}, err
}

// LoadCA reads a file written by Save.
func LoadCA(path string) (*CA, error) {
	pair, err := readPair(path)
	if err != nil {
		return nil, err
	}
	if !pair.Leaf.IsCA {
		return nil, fmt.Errorf("%s holds a credential, not a certificate authority: make one with `causeway credential init`", path)
	}
	return &CA{pair}, nil
}

// Save writes the authority's certificate and key to one PEM file that only its owner can read.
func (ca *CA) Save(path string) error { return writePair(path, ca.pair) }

// Certificate returns the authority's own certificate.
func (ca *CA) Certificate() *x509.Certificate { return ca.pair.Leaf }

// Issue makes credentials with a new key. Nodes know each other by identity
// alone; hosts are the names and addresses that NBD clients and browsers check.
func (ca *CA) Issue(id cluster.Identity, hosts ...string) (*Credentials, error) {
	return ca.IssueFor(DefaultLifetime, id, hosts...)
}

// IssueFor is Issue with a chosen lifetime.
func (ca *CA) IssueFor(lifetime time.Duration, id cluster.Identity, hosts ...string) (*Credentials, error) {
	return ca.IssueAfter(cluster.RevokedName{}, lifetime, id, hosts...)
}

// IssueAfter is IssueFor for a name that has been revoked, whose mark the
// subject's serialNumber attribute then carries. See cluster.RevokedName.
func (ca *CA) IssueAfter(revoked cluster.RevokedName, lifetime time.Duration, id cluster.Identity, hosts ...string) (*Credentials, error) {
	if err := checkIdentity(id); err != nil {
		return nil, err
	}
	if lifetime <= 0 || time.Now().Add(lifetime).After(ca.pair.Leaf.NotAfter) {
		return nil, fmt.Errorf("a credential must expire between now and %s, when its authority does: give another lifetime", ca.pair.Leaf.NotAfter.Format(time.DateOnly))
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: id.Name, OrganizationalUnit: []string{string(id.Role)}},
		BasicConstraintsValid: true,
		// QEMU before 10.1 insists on key encipherment, whatever the key's type.
		KeyUsage:    x509.KeyUsageDigitalSignature | x509.KeyUsageKeyEncipherment,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if revoked.Epoch != 0 {
		template.Subject.SerialNumber = revoked.Mark()
	}
	if id.Role != cluster.Client && !slices.Contains(cluster.OperatorRoles, id.Role) {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	for _, host := range hosts {
		if err := CheckHost(host); err != nil {
			return nil, err
		}
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	pair, err := sign(template, lifetime, ca.pair)
	if err != nil {
		return nil, err
	}
	return newCredentials(pair, ca.pair.Leaf)
}

// sign gives the template a new key and signs it, with that key if parent is nil.
func sign(template *x509.Certificate, lifetime time.Duration, parent *tls.Certificate) (*tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template.SerialNumber, _ = new(big.Int).SetString(cluster.NewSerial(), 16) // it is hexadecimal
	template.NotBefore, template.NotAfter = time.Now().Add(-backdate), time.Now().Add(lifetime)
	if parent == nil {
		parent = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, parent.Leaf, key.Public(), parent.PrivateKey)
	if err != nil {
		return nil, err
	}
	leaf, err := x509.ParseCertificate(der)
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf}, err
}
