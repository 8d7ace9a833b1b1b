package pki

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
)

// Signer is the key of an authority or a credential.
type Signer struct{ key crypto.Signer }

// LoadSigner reads the file of either.
func LoadSigner(path string) (*Signer, error) {
	pair, err := readPair(path)
	if err != nil {
		return nil, err
	}
	return &Signer{pair.PrivateKey.(crypto.Signer)}, nil
}

// Sign signs a text, which must begin with words of the caller's own, so that it cannot be a certificate or part of a handshake.
func (s *Signer) Sign(text string) ([]byte, error) {
	return crypto.SignMessage(s.key, rand.Reader, []byte(text), crypto.SHA256)
}

// IsSignedBySelfOrAuthority reports whether a text was signed with the key now in use, or the authority's.
func (c *Credentials) IsSignedBySelfOrAuthority(text string, signature []byte) bool {
	signedBy := func(cert *x509.Certificate) bool {
		return cert.CheckSignature(x509.ECDSAWithSHA256, []byte(text), signature) == nil
	}
	return signedBy(c.ca) || signedBy(c.Certificate())
}
