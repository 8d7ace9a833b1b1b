package seal

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"time"
)

// A process that is put back to a snapshot of its memory never starts again, so nothing in it shows that it has
// forgotten what it did since. Only its peers know. So it counts what it sends to each peer, and signs the count.
// The peer keeps the highest, and shows it back. A count that bears the process's signature, and that it
// has not issued, proves that it has another history.
//
// No healthy process meets such a proof: its counts never fall, and only it has their key. A peer can forget,
// repeat or invent counts, which can at most hide a snapshot.
//
// A process that was put back goes on sending, into dead connections, and so issues the forgotten numbers again.
// Two rules keep that from hiding anything. Each count has a salt, which differs between the histories.
// And no number is issued more than countWindow beyond the last that was shown back.

const (
	// CountSize is the length of a Count.
	CountSize    = countedSize + 12
	countedSize  = 8 + 4
	countWindow  = 64
	maxProcesses = 1024 // of one name, since workstations may share a credential
)

// Count is a number, a salt and a MAC of the two. The zero Count stands for none.
type Count [CountSize]byte

func (c *Count) number() uint64 { return binary.LittleEndian.Uint64(c[:]) }

func (c *Count) salt() uint32 { return binary.LittleEndian.Uint32(c[8:]) }

// Brief tells a count from the others that its process has issued to that peer, in either history.
func (c *Count) Brief() uint64 { return c.number()<<32 | uint64(c.salt()) }

// counter is the counts that this process has exchanged with all processes of one name.
// It is never dropped: one that started again would find the old counts ahead of it.
type counter struct {
	keyring *Keyring
	peer    string
	key     cipher.Block
	born    time.Time

	mu sync.Mutex
	// shown <= issued <= shown+countWindow, so salts has the salt of every count that was not shown back.
	issued, shown uint64
	salts         [countWindow]uint32
	block         [aes.BlockSize]byte // scratch space
	contacts      map[string]*Contact // by process
	uses          uint64
}

// Contact is this process's dealings with one other process.
type Contact struct {
	*counter
	theirs  Count  // the highest that it has sent
	lastUse uint64 // in counter.uses
}

// Contact returns the dealings with a process of an authenticated peer.
func (k *Keyring) Contact(peer, process string) *Contact {
	c := k.counterFor(peer)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.contacts[process] == nil {
		c.makeRoom()
		c.contacts[process] = &Contact{counter: c}
	}
	contact := c.contacts[process]
	contact.use()
	return contact
}

// Recall returns the count to show to a peer whose process is not known yet: that of the last one to be heard.
func (k *Keyring) Recall(peer string) Count {
	c := k.counterFor(peer)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, contact := range c.contacts {
		if contact.lastUse == c.uses {
			return contact.theirs
		}
	}
	return Count{}
}

func (k *Keyring) counterFor(peer string) *counter {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.counters[peer] == nil {
		key := newAES(derive(k.master[:], "count", []byte(peer)))
		k.counters[peer] = &counter{keyring: k, peer: peer, key: key, born: time.Now(), contacts: map[string]*Contact{}}
	}
	return k.counters[peer]
}

// makeRoom forgets the process that has been silent for longest.
func (c *counter) makeRoom() {
	if len(c.contacts) < maxProcesses {
		return
	}
	oldest, lastUse := "", c.uses
	for process, contact := range c.contacts {
		if contact.lastUse <= lastUse {
			oldest, lastUse = process, contact.lastUse
		}
	}
	delete(c.contacts, oldest)
}

func (c *Contact) use() {
	c.uses++
	c.lastUse = c.uses
}

// sign needs c.mu. A block cipher is a MAC of messages that fit in one block.
func (c *counter) sign(number uint64, salt uint32) (signed Count) {
	binary.LittleEndian.PutUint64(signed[:], number)
	binary.LittleEndian.PutUint32(signed[8:], salt)
	clear(c.block[copy(c.block[:], signed[:countedSize]):])
	c.key.Encrypt(c.block[:], c.block[:])
	copy(signed[countedSize:], c.block[:])
	return signed
}

// Next returns the two counts that go in front of the next bytes for the other process.
func (c *Contact) Next() (ours, theirs Count) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.issued < c.shown+countWindow {
		c.issued++
		c.salts[c.issued%countWindow] = rand.Uint32() ^ uint32(time.Since(c.born)) // the generator is put back too
	}
	return c.sign(c.issued, c.salts[c.issued%countWindow]), c.theirs
}

// Theirs returns the count to show to the other process.
func (c *Contact) Theirs() Count {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.theirs
}

// Keep takes a count of the other process's own.
func (c *Contact) Keep(theirs Count) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.use()
	if theirs.number() > c.theirs.number() {
		c.theirs = theirs
	}
}

// Check takes a count that the other process shows back. If that proves this one
// to have been put back, it tells the keyring's owner, and returns false.
func (c *Contact) Check(ours Count) (ok bool) {
	if !c.forgot(ours) {
		return true
	}
	c.keyring.putBack(c.peer)
	return false
}

func (c *counter) forgot(ours Count) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	number := ours.number()
	ahead := number > c.issued
	tooOldToTell := !ahead && (number == 0 || c.issued-number >= countWindow)
	if tooOldToTell || !ahead && c.salts[number%countWindow] == ours.salt() {
		c.shown = max(c.shown, number)
		return false
	}
	signed := c.sign(number, ours.salt())
	return hmac.Equal(signed[:], ours[:])
}
