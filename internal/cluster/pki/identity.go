// Package pki is the cluster's certificate authority and the credentials that
// it issues. A certificate fixes its holder's name (the common name) and role
// (the organisational unit), and peers trust nothing else about each other.
package pki

import (
	"crypto/x509"
	"fmt"
	"net"
	"regexp"
	"slices"

	"causeway/internal/cluster"
)

// Roles lists the roles that a certificate can carry.
var Roles = append([]cluster.Role{cluster.Manager, cluster.Server, cluster.Gateway, cluster.Client}, cluster.OperatorRoles...)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// hostPattern wants a letter in the last label, so that a mistyped IP address is not taken for a name.
var hostPattern = regexp.MustCompile(`^([\w-]{1,63}\.)*[\w-]*[A-Za-z][\w-]*\.?$`)

// CheckHost accepts a DNS name or an IP address.
func CheckHost(host string) error {
	if net.ParseIP(host) == nil && !hostPattern.MatchString(host) {
		return fmt.Errorf("%q is not a host name or IP address: write it like gw1.example.com or 10.0.0.1", host)
	}
	return nil
}

// CheckName refuses a name that could not safely be a file name, a metric
// label and an item in a comma list.
func CheckName(name string) error {
	if name == cluster.Nobody {
		return fmt.Errorf("%s is what access lists call nobody: choose another name", name)
	}
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%q is not a valid name: use 1 to 63 letters, digits, '.', '_' or '-', starting with a letter or digit", name)
	}
	return nil
}

func checkIdentity(id cluster.Identity) error {
	if !slices.Contains(Roles, id.Role) {
		return fmt.Errorf("%q is not a role: use manager, server, gateway, client, viewer, helpdesk or admin", id.Role)
	}
	return CheckName(id.Name)
}

// IdentityOf returns the name and role in a certificate. It does not verify it.
func IdentityOf(cert *x509.Certificate) (cluster.Identity, error) {
	units := cert.Subject.OrganizationalUnit
	if cert.IsCA || len(units) != 1 {
		return cluster.Identity{}, fmt.Errorf("certificate %q names no role: issue one with `causeway credential issue`", cert.Subject)
	}
	id := cluster.Identity{Name: cert.Subject.CommonName, Role: cluster.Role(units[0])}
	if err := checkIdentity(id); err != nil {
		return cluster.Identity{}, err
	}
	return id, nil
}

// CredentialOf returns all that revocations go by. It does not verify the certificate.
func CredentialOf(cert *x509.Certificate) (cluster.Credential, error) {
	id, err := IdentityOf(cert)
	after := cluster.ParseMark(id.Name, cert.Subject.SerialNumber)
	return cluster.Credential{Identity: id, Serial: Serial(cert), After: after.Epoch, Cluster: after.Cluster, Earlier: after.Earlier}, err
}

// Serial returns the serial number as it appears in revocation lists: lower-case hexadecimal.
func Serial(cert *x509.Certificate) string { return cert.SerialNumber.Text(16) }
