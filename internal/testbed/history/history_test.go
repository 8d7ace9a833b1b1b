package history

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
)

var errFailed = errors.New("failed")

func kindOf(err error) Kind {
	if v, ok := errors.AsType[*Violation](err); ok {
		return v.Kind
	}
	return ""
}

// play records a script on block 0. Its steps, with a to z naming requests:
//
//	a+1  writer 1 begins write a     a0  writer 1 begins zeroing     a?  a read begins
//	a.   a is acknowledged           a!  a fails                     a=b read a returns b's data, or zeros for 0
func play(mode Mode, shared bool, script string) error {
	h := New(mode)
	v := h.Volume("v", shared)
	ops, data := map[byte]*Op{}, map[byte][]byte{'0': zeros[:]}
	for _, s := range strings.Fields(script) {
		name := s[0]
		if ops[name] == nil {
			ops[name], data[name] = new(Op), make([]byte, blockSize)
		}
		switch op := ops[name]; s[1] {
		case '+':
			writer, _ := strconv.Atoi(s[2:])
			v.Write(op, Writer(writer), data[name], 0)
		case '0':
			v.Zero(op, 1, 0, blockSize)
		case '?':
			v.Read(op, data[name], 0)
		case '.':
			op.End(nil)
		case '!':
			op.End(errFailed)
		case '=':
			copy(data[name], data[s[2]])
			op.End(nil)
		}
	}
	return h.Check()
}

func TestScripts(t *testing.T) {
	const fine = Kind("")
	for _, c := range []struct {
		name, script string
		shared       bool
		full, light  Kind
	}{
		{"read your write", "r? r=0 a+1 a. s? s=a", false, fine, fine},
		{"old or new during a write", "a+1 a. b+1 r? r=a s? s=b b.", false, fine, fine},
		{"overlapping writes in either order", "a+1 b+1 a. b. r? r=a", false, fine, fine},
		{"a slow read", "a+1 a. r? b+1 b. r=a", false, fine, fine},
		{"failed write lands late", "a+1 a. b+1 b! r? r=a s? s=b", false, fine, fine},
		{"failed write never lands", "a+1 a. b+1 b! r? r=a", false, fine, fine},
		{"unanswered write lands", "a+1 r? r=a", false, fine, fine},
		{"failed write lands just before the next", "a+1 a! b+1 r? r=0 s? s=a b. t? t=b", false, fine, fine},
		{"failed write lands on one that overlapped it", "a+1 b+1 a! b. r? r=b s? s=a", false, fine, fine},
		{"failed write lands on another sharer's", "a+1 a! b+2 b. r? r=b s? s=a", true, fine, fine},
		{"failed write lands on an earlier writer's", "a+2 a! b+1 b. r? r=a", false, fine, fine},
		{"failed zeroing lands late", "a+1 a. z0 z! r? r=a s? s=0", false, fine, fine},
		{"two failed zeroings land in turn", "z0 z! y0 y! a+2 a. r? r=0 b+2 b. s? s=0", true, fine, fine},

		{"lost write", "a+1 a. r? r=0", false, Stale, Stale},
		{"stale read", "a+1 a. b+2 b. r? r=a", true, Stale, Stale},
		{"lost zeroing", "a+1 a. z0 z. r? r=a", false, Stale, Stale},
		{"late write on its writer's", "a+1 a! b+1 b. r? r=a", false, Stale, Stale},
		{"late write on a later writer's", "a+1 a! b+2 b. r? r=a", false, Stale, Stale},
		{"late zeroing", "z0 z! b+1 b. r? r=0", false, Stale, Stale},
		{"late write on its writer's, shared", "a+1 a! b+1 b. r? r=a", true, NotLinearizable, fine},
		{"late zeroing, shared", "z0 z! b+1 b. r? r=0", true, NotLinearizable, fine},
		{"late write before the next is acknowledged", "a+1 a! b+1 r? r=b s? s=a b.", false, NotLinearizable, fine},
		{"unanswered write on a later writer's", "a+1 b+2 b. r? r=a", false, NotLinearizable, fine},
		{"new then old", "a+1 a. b+1 r? r=b s? s=a b.", false, NotLinearizable, fine},
		{"copies diverge", "a+1 b+2 a. b. r? r=a s? s=b", true, NotLinearizable, fine},
		{"write lands twice", "a+1 r? r=a b+2 b. s? s=b t? t=a a.", true, NotLinearizable, fine},
		{"failed zeroing lands twice", "z0 z! a+2 a. r? r=0 b+2 b. s? s=0", true, NotLinearizable, fine},
		{"failed zeroing lands twice, far apart", "z0 z! a+2 a. r? r=0 b+2 b. s? s=b c+2 c. t? t=0", true, NotLinearizable, fine},
		{"failed write is undone", "a+1 a! r? r=a s? s=0", false, NotLinearizable, fine},
	} {
		for mode, want := range map[Mode]Kind{Full: c.full, Light: c.light} {
			if err := play(mode, c.shared, c.script); kindOf(err) != want {
				t.Errorf("%s, mode %d: got %v, want %q", c.name, mode, err, want)
			}
		}
	}
}

func TestAWriteGivenUpWithItsConnectionMayNotLandOnTheSameClientsNext(t *testing.T) {
	for _, shared := range []bool{false, true} {
		v := New(Full).Volume("v", shared)
		first := v.Reconnect(0)
		if other := v.Reconnect(0); other == first {
			t.Errorf("shared %v: two clients are both writer %d", shared, first)
		}
		if err := play(Full, shared, fmt.Sprintf("a+%d a! b+%d b. r? r=a", first, v.Reconnect(first))); err == nil {
			t.Errorf("shared %v: the late write was allowed", shared)
		}
	}
}

func TestDamagedBlocks(t *testing.T) {
	written := func(v *Volume, offset int64) []byte {
		var op Op
		p := make([]byte, 2*blockSize)
		v.Write(&op, 1, p, offset)
		op.End(nil)
		return p
	}
	for _, c := range []struct {
		name   string
		want   Kind
		damage func(p, older []byte)
	}{
		{"whole", "", func(_, _ []byte) {}},
		{"one old sector", Torn, func(p, older []byte) { copy(p[512:1024], older[512:]) }},
		{"one zero sector", Torn, func(p, _ []byte) { clear(p[:512]) }},
		{"last bit", Torn, func(p, _ []byte) { p[len(p)-1] ^= 0x80 }},
		{"label bit", Torn, func(p, _ []byte) { p[20] ^= 1 }},
		{"neighbour", Misplaced, func(p, _ []byte) { copy(p, p[blockSize:]) }},
		{"other volume", Misplaced, func(p, _ []byte) { copy(p, written(New(Full).Volume("w", false), 0)) }},
		{"second block old", Stale, func(p, older []byte) { copy(p[blockSize:], older[blockSize:]) }},
		{"never sent", Invented, func(p, _ []byte) {
			l, _ := parse(blockAt(p, 0))
			l.seq++
			l.fill(blockAt(p, 0))
		}},
	} {
		for _, mode := range []Mode{Full, Light} {
			t.Run(fmt.Sprint(c.name, mode), func(t *testing.T) {
				h := New(mode)
				v := h.Volume("v", false)
				older, p := written(v, 0), written(v, 0)
				var op Op
				v.Read(&op, p, 0)
				c.damage(p, older)
				op.End(nil)
				if err := h.Check(); kindOf(err) != c.want {
					t.Errorf("got %v, want %q", err, c.want)
				}
			})
		}
	}
}
