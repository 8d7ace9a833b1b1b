// Package chap derives workstations' CHAP secrets from one key, so that gateways keep no list of them.
//
// A user name does the work of a certificate, and its secret that of the signature. It has the client's
// name, which access lists go by, and the last revocation of that name before it was issued.
package chap

import (
	"crypto/hmac"
	"crypto/md5"
	"crypto/rand"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"hash"
	"strings"

	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
)

// TargetUser is what every gateway calls itself in mutual CHAP.
const TargetUser = "causeway"

// Key is a cluster's. Whoever has it can pass for any client over iSCSI.
type Key [32]byte

// NewKey makes a random key.
func NewKey() *Key {
	var k Key
	_, _ = rand.Read(k[:]) // it never fails
	return &k
}

// LoadKey reads what Save wrote.
func LoadKey(path string) (*Key, error) {
	return pki.ReadPrivate(path, func(text []byte) (*Key, error) {
		raw, err := hex.DecodeString(strings.TrimSpace(string(text)))
		if err != nil || len(raw) != len(Key{}) {
			return nil, fmt.Errorf("%s is not a CHAP key: copy the file that `causeway credential chap` made", path)
		}
		return (*Key)(raw), nil
	})
}

// Save writes a file that only its owner can read.
func (k *Key) Save(path string) error { return pki.WritePrivate(path, fmt.Appendf(nil, "%x\n", k[:])) }

// Secrets returns a user's secret, and the one with which targets answer that user.
// Each has 96 bits in 16 characters: RFC 7143 asks for no less, and Windows takes no more.
func (k *Key) Secrets(user string) (initiator, target string) {
	mac := hmac.New(sha256.New, k[:])
	mac.Write([]byte(user))
	both := base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
	return both[:16], both[16:32]
}

// User returns the user name of a client that was last revoked so, or never.
func User(name string, last cluster.RevokedName) string {
	if last.Epoch == 0 {
		return name
	}
	return name + "+" + last.Mark()
}

// CredentialOf returns what a user name says of its client.
func CredentialOf(user string) (cluster.Credential, error) {
	name, mark, _ := strings.Cut(user, "+")
	credential := cluster.ParseMark(name, mark).Shown()
	credential.Role = cluster.Client
	return credential, pki.CheckName(name)
}

// Algorithms are the values of CHAP_A. Windows and libiscsi know only the first.
var Algorithms = map[string]func() hash.Hash{"5": md5.New, "6": sha1.New, "7": sha256.New}

// Response answers a challenge, as in RFC 1994.
func Response(algorithm string, id byte, secret string, challenge []byte) []byte {
	h := Algorithms[algorithm]()
	h.Write(append([]byte{id}, secret...))
	h.Write(challenge)
	return h.Sum(nil)
}
