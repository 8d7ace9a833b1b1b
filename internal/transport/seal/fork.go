package seal

import "slices"

// Fork returns a copy of the keyring, as a snapshot of the process's memory has it. Only tests have a use for one.
func (k *Keyring) Fork(revert func(peer string)) *Keyring {
	fork := NewKeyring(k.self, revert)
	fork.process, fork.master = k.process, k.master
	fork.serial.Store(k.serial.Load())
	k.mu.RLock()
	defer k.mu.RUnlock()
	for peer, from := range k.counters {
		to := fork.counterFor(peer)
		from.mu.Lock()
		to.issued, to.shown, to.salts, to.uses = from.issued, from.shown, from.salts, from.uses
		for process, contact := range from.contacts {
			to.contacts[process] = &Contact{counter: to, theirs: slices.Clone(contact.theirs), lastUse: contact.lastUse}
			to.contacts[process].numbered.Store(contact.numbered.Load())
		}
		from.mu.Unlock()
	}
	for peer, p := range k.pairings {
		p.mu.Lock()
		fork.pairings[peer] = &Pairing{
			keyring: fork, peer: p.peer, process: p.process, secret: p.secret, contact: fork.Contact(peer, p.process),
			salt: p.salt, marks: p.marks, peerSalt: p.peerSalt,
		}
		p.mu.Unlock()
	}
	return fork
}
