// Package seal has every use of a cipher on a link, apart from TLS itself.
//
// Two processes that have shaken hands once are paired (pairing.go). From then on either can
// open a stream to the other through any relays, with no handshake, and the stream's bytes
// travel in sealed records (records.go). So do a direct connection's, under keys from its own TLS handshake.
// On any connection, a large body is sealed under a key
// of its own (body.go), so that it need not be encrypted again for each link that it crosses.
// Any two processes exchange signed counts (counts.go), which show if one is reverted with its memory.
//
// The primitives are the standard library's HMAC-SHA-256 and AES-128, and AES-128-GCM from package gcm.
// A body is sealed with AEGIS-128X2 instead, from package aegis, if whoever seals it and whoever opens it both can.
// Each says so inside TLS, and each frame names its suite inside the connection's cipher, so nobody between them can choose it.
// A body's key depends on its suite, so no key serves both ciphers.
//
// # What a relay cannot do
//
// A relay is a node with a valid certificate, which has shaken hands with both ends. It may
// drop, delay, change, repeat or invent any frame. It learns who talks to whom, when and how much.
//
// It cannot read or forge. A pairing's secret is made of one half from each process. A half is sent
// only inside TLS, and only to a holder of the certificate that it was made for. So a certificate that has
// leaked opens nothing once it is replaced. Every key, ticket and voucher is an HMAC under that secret,
// of a purpose, a sender and a subject.
//
// It cannot replay a stream. A stream's keys depend on the opener's serial number and on the acceptor's
// salt. The acceptor takes a serial number only if it is above its mark. The salt is drawn
// with the mark and is forgotten with it, so whatever makes an acceptor lose a mark, such as
// a restart or a second process of the opener's name, also makes every earlier ticket useless.
//
// It cannot replay, drop, swap or reflect within a stream. Each direction has its own key, a record's
// tag covers its number, and the first record that does not open ends the stream.
//
// No nonce is used twice under one key. An opener never repeats a serial number, an acceptor
// never takes one twice under one salt, and a body's key seals one body. A process that is reverted with
// its memory does repeat serial numbers and forget marks, so each sender also draws a salt for its own records.
// It also repeats the record numbers of its open connections, and perhaps what it draws. So a record's nonce depends on the text too
// (digest.go). So does a body's key (body.go).
// Whoever has recorded both histories learns only which records are the same in both.
//
// # Limits
//
// A body's key is only as secret as the cipher around it. A body that is passed on unopened keeps
// its key, so it is as private as the least private connection that the key crosses.
//
// TLS takes a record's number for its nonce, and so does a process of level 6. There a snapshot of memory can still repeat
// a few nonces. A link uses TLS only for its two greetings, whose secret part is the same in both histories.
//
// A pairing lasts until either process ends or shows a new certificate. Whoever reads a process's memory can therefore open the
// streams that it had since it started, though not its direct links. Package link
// refuses a pairing whose certificate is revoked or has expired.
package seal

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"causeway/internal/transport/seal/gcm"
)

const (
	keySize = gcm.KeySize
	// Overhead is how much longer sealing makes a record or a segment.
	Overhead = 16
)

// derive returns an HMAC of a purpose and its fields. Each has its length in front, so no two lists are read alike.
func derive(key []byte, purpose string, fields ...[]byte) []byte {
	message := append([]byte{byte(len(purpose))}, purpose...)
	for _, field := range fields {
		message = append(binary.BigEndian.AppendUint32(message, uint32(len(field))), field...)
	}
	h := hmac.New(sha256.New, key)
	h.Write(message)
	return h.Sum(nil)
}

// draw fills at least 8 bytes at random. A snapshot of memory has the generator's state too, so the time is mixed in.
func draw(b []byte) {
	rand.Read(b)
	binary.LittleEndian.PutUint64(b, binary.LittleEndian.Uint64(b)^uint64(time.Now().UnixNano()))
}

func newAES(key []byte) cipher.Block {
	block, err := aes.NewCipher(key[:keySize])
	if err != nil {
		panic(err) // only for a key of another size
	}
	return block
}

func newGCM(key []byte) cipher.AEAD { return gcm.New((*[keySize]byte)(key)) }
