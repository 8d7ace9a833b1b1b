package seal

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A process that is reverted to a snapshot of its memory never starts again, so nothing in it shows that it has
// forgotten what it did since. Only its peers know. So it counts what it sends to each peer, and signs the count.
// The peer keeps the highest, and shows it back. A count that bears the process's signature, and that it
// has not issued, proves that it has another history.
//
// No healthy process meets such a proof: its counts never fall, and only it has their key. A peer can forget,
// repeat or invent counts, which can at most hide a snapshot.
//
// A process that was reverted goes on sending, into dead connections, and so issues the forgotten numbers again.
// Two rules keep that from hiding anything. Each count has a salt, which differs between the histories.
// And no number is issued more than countWindow beyond the last that was shown back.
//
// It may also reach the peer with a higher number, on a connection that the forgotten history left alone. That must not replace
// the proof. So a count replaces only the one that it follows on its connection, which the sender has shown that it
// remembers. The peer keeps up to countWindow others, and shows each on every connection, before any higher one.

const (
	// CountSize is the length of a Count.
	CountSize   = countedSize + 12
	countedSize = 8 + 4
	countWindow = 64
	// keptSalts is two windows, since a greeting shows only the highest count, and so opens the next window before the others are shown.
	keptSalts    = 2 * countWindow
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
	salts         [keptSalts]uint32
	block         [aes.BlockSize]byte // scratch space
	contacts      map[string]*Contact // by process
	uses          uint64
}

// Contact is this process's dealings with one other process.
type Contact struct {
	*counter
	theirs  []keptCount // lowest first
	lastUse uint64      // in counter.uses
	// numbered is set if one of the two processes is of level 6, and so takes a record's number for its nonce.
	numbered atomic.Bool
	suite    atomic.Uint32
}

type keptCount struct {
	Count
	came Mark
}

// Mark is a moment in a Contact's dealings. The zero Mark is before them all.
type Mark uint64

// highest needs c.mu.
func (c *Contact) highest() Count {
	if len(c.theirs) == 0 {
		return Count{}
	}
	return c.theirs[len(c.theirs)-1].Count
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
			return contact.highest()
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

// makeSpace forgets the process that has been silent for longest.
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

// Next returns the counts that go in front of a connection's next bytes: this process's own, and the other's to show back, in
// their order. Those are the highest, and all that have come since the connection's mark. It moves the mark, and reuses space.
func (c *Contact) Next(shown *Mark, space []Count) (ours Count, theirs []Count) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.issued < c.shown+countWindow {
		c.issued++
		c.salts[c.issued%keptSalts] = rand.Uint32() ^ uint32(time.Since(c.born)) // the generator is reverted too
	}
	theirs = space[:0]
	for _, kept := range c.theirs[:max(len(c.theirs)-1, 0)] {
		if kept.came > *shown {
			theirs = append(theirs, kept.Count)
		}
	}
	*shown = Mark(c.uses)
	return c.sign(c.issued, c.salts[c.issued%keptSalts]), append(theirs, c.highest())
}

// Theirs returns the count to show to the other process where there is room for only one.
func (c *Contact) Theirs() Count {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.highest()
}

// Keep takes a count of the other process's own, and the Brief of the one before it on its connection, or zero.
func (c *Contact) Keep(theirs Count, follows uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.use()
	c.theirs = slices.DeleteFunc(c.theirs, func(kept keptCount) bool {
		tooOldToTell := kept.number()+keptSalts <= theirs.number()
		return tooOldToTell || kept.Brief() == follows || kept.Count == theirs
	})
	at, _ := slices.BinarySearchFunc(c.theirs, theirs.number(), func(kept keptCount, n uint64) int { return cmp.Compare(kept.number(), n) })
	c.theirs = slices.Insert(c.theirs, at, keptCount{theirs, Mark(c.uses)})
	if len(c.theirs) > countWindow {
		c.theirs = slices.Delete(c.theirs, 0, 1)
	}
}

// Check takes a count that the other process shows back. If that proves this one
// to have been reverted, it tells the keyring's owner, and returns false.
func (c *Contact) Check(ours Count) (ok bool) {
	if !c.forgot(ours) {
		return true
	}
	c.keyring.reverted(c.peer)
	return false
}

func (c *counter) forgot(ours Count) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	number := ours.number()
	ahead := number > c.issued
	tooOldToTell := !ahead && (number == 0 || c.issued-number >= keptSalts)
	if tooOldToTell || !ahead && c.salts[number%keptSalts] == ours.salt() {
		c.shown = max(c.shown, number)
		return false
	}
	signed := c.sign(number, ours.salt())
	return hmac.Equal(signed[:], ours[:])
}
