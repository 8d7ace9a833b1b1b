package seal

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"causeway/internal/cluster"
)

// Lanes is how many sequences of streams a pairing keeps apart. Within one, a stream cannot open after a later one.
const Lanes = 2

const (
	processSize = 8
	halfSize    = sha256.Size
	saltSize    = 16
	serialSize  = 8
	macSize     = 16
	// GreetingSize is the length of a Greeting.
	GreetingSize = processSize + halfSize
)

// Keyring is one process's pairings.
type Keyring struct {
	self    string
	process [processSize]byte
	master  [32]byte
	serial  atomic.Uint64 // of the last stream that this process opened, to anybody

	reverted func(peer string)

	mu       sync.RWMutex
	pairings map[string]*Pairing
	counters map[string]*counter
}

// NewKeyring returns the keyring of a process that has just started.
// It calls putBack, with no lock held, when a peer shows a count that this process has forgotten.
func NewKeyring(self string, revert func(peer string)) *Keyring {
	k := &Keyring{self: self, reverted: revert, pairings: map[string]*Pairing{}, counters: map[string]*counter{}}
	rand.Read(k.process[:])
	rand.Read(k.master[:])
	return k
}

// Greeting returns what to tell an authenticated peer, and nobody else: a name for this process, and its half
// of their secret. It is the same for every holder of that certificate, so handshakes that cross agree on the secret.
func (k *Keyring) Greeting(peer cluster.Credential) string {
	return string(k.process[:]) + k.half(peer)
}

func (k *Keyring) half(peer cluster.Credential) string {
	return string(derive(k.master[:], "half", []byte(peer.Name), []byte(peer.Serial)))
}

// Process returns the part of a greeting that tells its process from others. That is no secret, and outlasts a renewed certificate.
func Process(greeting string) string { return greeting[:min(len(greeting), processSize)] }

// Process returns the Process of this keyring's greetings.
func (k *Keyring) Process() string { return string(k.process[:]) }

// Pair takes the greeting of an authenticated peer, and reports whether it is one.
// Another process, or another certificate at either end, replaces the pairing.
func (k *Keyring) Pair(peer cluster.Credential, greeting string) bool {
	if len(greeting) != GreetingSize || peer.Name == k.self {
		return false
	}
	first, second := k.Greeting(peer), greeting
	if peer.Name < k.self {
		first, second = second, first
	}
	secret := derive([]byte(first+second), "secret")
	contact := k.Contact(peer.Name, Process(greeting))
	k.mu.Lock()
	defer k.mu.Unlock()
	if p := k.pairings[peer.Name]; p == nil || !hmac.Equal(p.secret, secret) {
		p = &Pairing{keyring: k, peer: peer, process: Process(greeting), secret: secret, contact: contact}
		draw(p.salt[:])
		k.pairings[peer.Name] = p
	}
	return true
}

// With returns the pairing with the last process of that name to have shaken hands, or nil.
func (k *Keyring) With(peer string) *Pairing {
	k.mu.RLock()
	defer k.mu.RUnlock()
	return k.pairings[peer]
}

// Pairing is what this process shares with one other. It outlasts their connections.
type Pairing struct {
	keyring *Keyring
	peer    cluster.Credential
	process string
	secret  []byte
	contact *Contact

	mu sync.Mutex
	// marks has the highest serial number that was accepted under salt. The two last exactly as long as each other.
	salt  [saltSize]byte
	marks [Lanes]uint64
	// peerSalt comes from the peer's last voucher. Until there is one, the peer refuses our tickets.
	peerSalt [saltSize]byte
}

// Credential returns the peer's certificate.
func (p *Pairing) Credential() cluster.Credential { return p.peer }

// Process is the Process of the peer's greeting.
func (p *Pairing) Process() string { return p.process }

// Contact returns the dealings with that process.
func (p *Pairing) Contact() *Contact { return p.contact }

// Vouch returns proof that this process has seen the subject. It also tells the peer our salt, and shows it its count.
func (p *Pairing) Vouch(subject []byte) []byte {
	count := p.contact.Theirs()
	told := slices.Concat(p.salt[:], count[:])
	return append(told, p.voucherMAC(p.keyring.self, told, subject)...)
}

// Believe reports whether the peer made this voucher for this subject. If so, Open can follow.
func (p *Pairing) Believe(subject, voucher []byte) bool {
	const told = saltSize + CountSize
	if len(voucher) != told+macSize || !hmac.Equal(voucher[told:], p.voucherMAC(p.peer.Name, voucher[:told], subject)) {
		return false
	}
	if !p.contact.Check(Count(voucher[saltSize:])) {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	copy(p.peerSalt[:], voucher)
	return true
}

func (p *Pairing) voucherMAC(maker string, told, subject []byte) []byte {
	return derive(p.secret, "voucher", []byte(maker), told, subject)[:macSize]
}

// Open returns the keys of a new stream along a path, and the ticket from which the peer gets the same.
func (p *Pairing) Open(lane uint8, path []byte) (_ Keys, ticket []byte) {
	serial := binary.BigEndian.AppendUint64(nil, p.keyring.serial.Add(1))
	p.mu.Lock()
	defer p.mu.Unlock()
	mac, out, back := p.stream(p.keyring.self, p.peerSalt[:], serial, lane, path)
	return p.contact.keys(out, back), slices.Concat(serial, mac)
}

// Accept returns the keys of the stream that a ticket opens. It refuses a ticket that the
// peer did not make for this lane and path, and one that is no newer than the last.
func (p *Pairing) Accept(lane uint8, path, ticket []byte) (_ Keys, ok bool) {
	if len(ticket) != serialSize+macSize || lane >= Lanes {
		return Keys{}, false
	}
	mac, out, back := p.stream(p.peer.Name, p.salt[:], ticket[:serialSize], lane, path)
	serial := binary.BigEndian.Uint64(ticket)
	p.mu.Lock()
	defer p.mu.Unlock()
	if !hmac.Equal(ticket[serialSize:], mac) || serial <= p.marks[lane] {
		return Keys{}, false
	}
	p.marks[lane] = serial
	return p.contact.keys(back, out), true
}

// stream returns a stream's MAC, and its secrets from the opener and to it.
func (p *Pairing) stream(opener string, salt, serial []byte, lane uint8, path []byte) (mac, out, back []byte) {
	root := derive(p.secret, "stream", []byte(opener), salt, serial, []byte{lane}, path)
	return derive(root, "ticket")[:macSize], derive(root, "out"), derive(root, "back")
}
