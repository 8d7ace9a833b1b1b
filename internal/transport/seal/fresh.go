package seal

import (
	"encoding/binary"
	"slices"
)

// A snapshot of memory holds the state of every generator in software, the kernel's too. So a machine that is reverted or
// cloned may draw a key twice. That is harmless if both histories seal the same body with it, since they then send the same bytes.
//
// boundTo ensures that by a pass over the body. Bits from the processor's own generator do so with no pass:
//
//   - The body is fixed before the first bit is drawn, and until its last segment is sealed. The pass needs that too.
//   - That generator's state is in no memory or register. Histories that part before the draw therefore get
//     independent bits, of which two sets are equal with a chance of 2^-192.
//   - Histories that part during the draw or after it share some bits or all. But they also share the body.
//   - No bits are drawn ahead or kept, and a body that is sent again gets a new key.
//
// The bits only tell histories apart. They enter an HMAC under the key that was drawn as usual, so the result
// stays secret from whoever can predict or choose them.
//
// Faulty processors are known to report success with a constant, such as all ones after a suspend. Every draw is checked
// for that. If it fails, or the processor has no generator, the pass is made.
//
// A hypervisor that emulates the instruction from a seed or a recording can repeat its bits, as QEMU without KVM does
// when it is given -seed. There GODEBUG=cpu.rdrand=off restores the pass. See journal/design/keys-from-the-processor.md.

// generator returns a word of random bits, or false.
type generator func() (word uint64, ok bool)

// fresh returns bits that no other history of this process draws, unless the generator seems to be broken.
func (next generator) fresh() (bits [24]byte, ok bool) {
	var words [len(bits) / 8]uint64
	for i := range words {
		word, ok := next()
		isConstant := word == 0 || word == ^uint64(0) || slices.Contains(words[:i], word)
		if !ok || isConstant {
			return bits, false
		}
		words[i] = word
		binary.LittleEndian.PutUint64(bits[8*i:], word)
	}
	return bits, true
}
