package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
)

// maxFileSize is far above any real credential, and stops a wrong path from being read whole.
const maxFileSize = 1 << 20

// readPair reads certificates and a key from one PEM file.
func readPair(path string) (*tls.Certificate, error) {
	return ReadPrivate(path, func(data []byte) (*tls.Certificate, error) {
		pair, err := tls.X509KeyPair(data, data)
		if err != nil {
			return nil, fmt.Errorf("%s does not hold a certificate with its key (%w): copy it again", path, err)
		}
		return &pair, nil
	})
}

// ReadPrivate parses a file that holds a key, and refuses one that other users have access to.
func ReadPrivate[Key any](path string, parse func([]byte) (*Key, error)) (*Key, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(io.LimitReader(f, maxFileSize))
	if err != nil {
		return nil, err
	}
	key, err := parse(bytes.TrimPrefix(data, []byte("\uFEFF")))
	if err == nil && !isPrivate(f, info.Mode()) {
		return nil, fmt.Errorf("%s holds a private key and is open to other users: %s", path, makePrivate)
	}
	return key, err
}

func writePair(path string, pair *tls.Certificate, chain ...[]byte) error {
	key, err := encodeKey(pair)
	if err != nil {
		return err
	}
	return WritePrivate(path, bytes.Join([][]byte{encodeCertificates(pair.Leaf.Raw), encodeCertificates(chain...), key}, nil))
}

func encodeCertificates(ders ...[]byte) []byte {
	var out []byte
	for _, der := range ders {
		out = append(out, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	return out
}

func encodeKey(pair *tls.Certificate) ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), err
}

// WritePrivate atomically replaces a file with one that only its owner can
// read, making its directory if need be.
func WritePrivate(path string, data []byte) error {
	dir := filepath.Dir(path)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	f, err := os.CreateTemp(dir, ".new-*")
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(f.Name()) }()
	_, err = f.Write(data)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), path); err != nil {
		return err
	}
	if runtime.GOOS == "windows" { // which syncs no directory
		return nil
	}
	directory, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
