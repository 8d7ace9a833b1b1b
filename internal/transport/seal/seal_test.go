package seal

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"causeway/internal/cluster"
)

var path = []byte("g1 s2 s1")

func credential(name string) cluster.Credential {
	return cluster.Credential{Identity: cluster.Identity{Name: name}, Serial: name}
}

// meet is a handshake, followed by an echo each way.
func meet(t testing.TB, a, b *Keyring) (ab, ba *Pairing) {
	t.Helper()
	if !a.Pair(credential(b.self), b.Greeting(credential(a.self))) || !b.Pair(credential(a.self), a.Greeting(credential(b.self))) {
		t.Fatal("a half was refused")
	}
	ab, ba = a.With(b.self), b.With(a.self)
	if !ab.Believe(path, ba.Vouch(path)) || !ba.Believe(path, ab.Vouch(path)) {
		t.Fatal("a voucher was refused")
	}
	return ab, ba
}

func streamKeys(t testing.TB, from, to *Pairing) (opener, acceptor Keys) {
	t.Helper()
	opener, ticket := from.Open(0, path)
	acceptor, ok := to.Accept(0, path, ticket)
	if !ok {
		t.Fatal("a ticket was refused")
	}
	return opener, acceptor
}

// tape is a connection that reads what was written to it.
type tape struct{ bytes *bytes.Buffer }

func (t tape) Next(space []byte) ([]byte, error) {
	_, err := io.ReadFull(t.bytes, space)
	return space, err
}

func (t tape) Room(n int) []byte {
	t.bytes.Write(make([]byte, n))
	return t.bytes.Bytes()[t.bytes.Len()-n:]
}

// records seals each message, and returns what went on the wire for it.
func records(k Keys, messages ...string) (sealed [][]byte) {
	wire := new(bytes.Buffer)
	c := k.Secure(tape{bytes: wire})
	for _, m := range messages {
		_, _ = c.Write([]byte(m))
		sealed = append(sealed, bytes.Clone(wire.Next(wire.Len())))
	}
	return sealed
}

// heard returns all that a reader gets from these bytes, even if it tries again after an error.
func heard(k Keys, wire ...[]byte) string {
	c := k.Secure(tape{bytes: bytes.NewBuffer(slices.Concat(wire...))})
	first, _ := io.ReadAll(c)
	again, _ := io.ReadAll(c)
	return string(first) + string(again)
}

func TestATicketIsGoodOnceAndOnlyForItsStream(t *testing.T) {
	gs, sg := meet(t, NewKeyring("g1", nil), NewKeyring("s1", nil))
	_, early := gs.Open(0, path)
	_, bulk := gs.Open(1, path)
	_, ticket := gs.Open(0, path)
	refused := func(what string, p *Pairing, lane uint8, path, ticket []byte) {
		t.Helper()
		if _, ok := p.Accept(lane, path, ticket); ok {
			t.Errorf("accepted a ticket %s", what)
		}
	}
	refused("on another lane", sg, 1, path, ticket)
	refused("on a lane that does not exist", sg, Lanes, path, ticket)
	refused("on another path", sg, 0, []byte("g1 s3 s1"), ticket)
	refused("that was sent back to its maker", gs, 0, path, ticket)
	for i := range ticket {
		changed := bytes.Clone(ticket)
		changed[i] ^= 1
		refused("with a changed bit", sg, 0, path, changed)
		refused("that was cut short", sg, 0, path, ticket[:i])
	}
	if _, ok := sg.Accept(0, path, ticket); !ok {
		t.Fatal("the bad tickets spoilt the good one")
	}
	refused("twice", sg, 0, path, ticket)
	refused("after a later one", sg, 0, path, early)
	if _, ok := sg.Accept(1, path, bulk); !ok {
		t.Error("one lane's ticket spoilt another's")
	}
}

func TestNoTicketOutlastsItsPairing(t *testing.T) {
	for name, change := range map[string]func(g, s *Keyring) (*Keyring, *Keyring){
		"the acceptor restarts": func(g, _ *Keyring) (*Keyring, *Keyring) { return g, NewKeyring("s1", nil) },
		"the opener restarts":   func(_, s *Keyring) (*Keyring, *Keyring) { return NewKeyring("g1", nil), s },
		"a twin of the opener comes and goes": func(g, s *Keyring) (*Keyring, *Keyring) {
			meet(t, NewKeyring("g1", nil), s)
			return g, s
		},
	} {
		g, s := NewKeyring("g1", nil), NewKeyring("s1", nil)
		gs, _ := meet(t, g, s)
		_, ticket := gs.Open(0, path)
		g, s = change(g, s)
		gs, sg := meet(t, g, s)
		if _, ok := sg.Accept(0, path, ticket); ok {
			t.Errorf("%s: an old ticket was accepted", name)
		}
		streamKeys(t, gs, sg)
	}
}

func TestAnotherHandshakeKeepsThePairing(t *testing.T) {
	g, s := NewKeyring("g1", nil), NewKeyring("s1", nil)
	gs, sg := meet(t, g, s)
	_, ticket := gs.Open(0, path)
	meet(t, g, s)
	if _, ok := s.With("g1").Accept(0, path, ticket); !ok || s.With("g1") != sg {
		t.Error("the pairing was replaced")
	}
}

func TestLeakedCertificatesOpenNothingOnceTheyAreRenewed(t *testing.T) {
	oldG, oldS := credential("g1"), credential("s1")
	newG, newS := oldG, oldS
	newG.Serial, newS.Serial = "g1 renewed", "s1 renewed"
	for _, now := range [][2]cluster.Credential{{newG, newS}, {newG, oldS}, {oldG, newS}} {
		g, s := NewKeyring("g1", nil), NewKeyring("s1", nil)
		leaked, _ := meet(t, g, s) // a holder of both certificates can fetch both halves, and so knows as much
		g.Pair(now[1], s.Greeting(now[0]))
		s.Pair(now[0], g.Greeting(now[1]))
		gs, sg := g.With("s1"), s.With("g1")
		if leaked.Believe(path, sg.Vouch(path)) || gs.Credential() != now[1] || sg.Credential() != now[0] {
			t.Errorf("with %v, the old secret or credential is still in use", now)
		}
		if !gs.Believe(path, sg.Vouch(path)) || gs.Process() != leaked.Process() {
			t.Errorf("with %v, the two processes no longer know each other", now)
		}
		streamKeys(t, gs, sg)
	}
}

// An opener's keys are new even if a twin of the acceptor has made it forget the pairing.
func TestNoKeysAreUsedTwice(t *testing.T) {
	g, s := NewKeyring("g1", nil), NewKeyring("s1", nil)
	seen := map[string]bool{}
	for range 3 {
		gs, sg := meet(t, g, s)
		for _, ends := range [][2]*Pairing{{gs, sg}, {gs, sg}, {sg, gs}} {
			opener, acceptor := streamKeys(t, ends[0], ends[1])
			for _, k := range []Keys{opener, acceptor} {
				sealed := string(records(k, "the same words")[0])
				if seen[sealed] {
					t.Fatal("two streams sealed the same words alike")
				}
				seen[sealed] = true
			}
		}
		meet(t, g, NewKeyring("s1", nil))
	}
}

func TestANodeThatHasMetBothEndsCannotStandInForEither(t *testing.T) {
	g, s, relay := NewKeyring("g1", nil), NewKeyring("s1", nil), NewKeyring("s2", nil)
	gs, sg := meet(t, g, s)
	_, rg := meet(t, g, relay)
	rs, _ := meet(t, relay, s)
	if g.half(credential("s1")) == g.half(credential("s2")) {
		t.Error("two peers were given one half")
	}
	if gs.Believe(path, rg.Vouch(path)) || gs.Believe(path, gs.Vouch(path)) || gs.Believe([]byte("another probe"), sg.Vouch(path)) || gs.Believe(path, nil) {
		t.Error("a false voucher was believed")
	}
	_, ticket := rs.Open(0, path)
	if _, ok := sg.Accept(0, path, ticket); ok {
		t.Error("the relay's ticket passed for the gateway's")
	}
	streamKeys(t, gs, sg)
}

func TestBadHalvesPairNobody(t *testing.T) {
	k := NewKeyring("s1", nil)
	if k.Pair(credential("g1"), "") || k.Pair(credential("g1"), "short") || k.Pair(credential("s1"), k.Greeting(credential("s1"))) || k.With("g1") != nil {
		t.Error("paired")
	}
}

func TestOnlyTheRecordsBeforeAChangeAreRead(t *testing.T) {
	gs, sg := meet(t, NewKeyring("g1", nil), NewKeyring("s1", nil))
	opener, acceptor := streamKeys(t, gs, sg)
	other, _ := streamKeys(t, gs, sg)
	r := records(opener, "one ", "two ", "three")
	for name, c := range map[string]struct {
		wire [][]byte
		want string
	}{
		"unchanged":           {r, "one two three"},
		"dropped":             {[][]byte{r[0], r[2]}, "one "},
		"repeated":            {[][]byte{r[0], r[0], r[1]}, "one "},
		"swapped":             {[][]byte{r[1], r[0], r[2]}, ""},
		"reflected":           {records(acceptor, "one "), ""},
		"from another stream": {records(other, "one "), ""},
	} {
		if got := heard(acceptor, c.wire...); got != c.want {
			t.Errorf("%s: read %q, want %q", name, got, c.want)
		}
	}
	for i := range 8 * len(r[1]) {
		changed := bytes.Clone(r[1])
		changed[i/8] ^= 1 << (i % 8)
		if got := heard(acceptor, r[0], changed, r[1], r[2]); got != "one " {
			t.Fatalf("with bit %d changed: read %q", i, got)
		}
	}
	if bytes.Contains(r[2], []byte("three")) {
		t.Error("a record can be read without its key")
	}
}

func TestAStreamOutlastsItsFirstKey(t *testing.T) {
	gs, sg := meet(t, NewKeyring("g1", nil), NewKeyring("s1", nil))
	opener, acceptor := streamKeys(t, gs, sg)
	wire := tape{bytes: new(bytes.Buffer)}
	from, to := opener.Secure(wire).(*conn), acceptor.Secure(wire).(*conn)
	var ciphers []any
	for i := range recordsPerKey + 2 {
		got := []byte{0}
		_, _ = from.Write([]byte{byte(i)})
		if _, err := to.Read(got); err != nil || got[0] != byte(i) {
			t.Fatalf("record %d: %v, %v", i, got, err)
		}
		if !slices.Contains(ciphers, any(from.out.aead)) {
			ciphers = append(ciphers, from.out.aead)
		}
	}
	if len(ciphers) != 2 {
		t.Errorf("%d keys were used", len(ciphers))
	}
}

func TestASegmentOpensOnlyInItsPlace(t *testing.T) {
	plain := []byte("a frame of film")
	for suite := range BestSuite() + 1 {
		key, other, got := NewBodyKey(suite, plain), NewBodyKey(suite, plain), make([]byte, len(plain))
		sealed := key.Cipher(suite).Seal(nil, 3, plain)
		if key.Cipher(suite).Open(got, 2, sealed) == nil || other.Cipher(suite).Open(got, 3, sealed) == nil {
			t.Errorf("suite %d opened in another place, or under another key", suite)
		}
		if suite != GCM && key.Cipher(GCM).Open(got, 3, sealed) == nil {
			t.Errorf("suite %d opened as GCM", suite)
		}
		if err := key.Cipher(suite).Open(got, 3, sealed); err != nil || !bytes.Equal(got, plain) || bytes.Contains(sealed, plain) {
			t.Errorf("suite %d gave %q, %v", suite, got, err)
		}
	}
}

// FuzzRecords changes a stream on its way. The reader may get less than was written, but nothing else.
func FuzzRecords(f *testing.F) {
	gs, sg := meet(f, NewKeyring("g1", nil), NewKeyring("s1", nil))
	opener, acceptor := streamKeys(f, gs, sg)
	long := make([]byte, 2*maxRecord+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(long)
	messages := []string{"a", string(long), "end"}
	wire, plain := slices.Concat(records(opener, messages...)...), "a"+string(long)+"end"
	f.Add(uint16(0), uint16(0), []byte{})
	f.Add(uint16(19), uint16(2), []byte{0xff, 0xff})
	f.Add(uint16(0), uint16(2), []byte{0, 0})
	f.Fuzz(func(t *testing.T, at, dropped uint16, added []byte) {
		from, to := min(int(at), len(wire)), min(int(at)+int(dropped), len(wire))
		got := heard(acceptor, wire[:from], added, wire[to:])
		if len(got) > len(plain) || got != plain[:len(got)] || bytes.Equal(wire[from:to], added) && got != plain {
			t.Errorf("read %d bytes, which are not what was written", len(got))
		}
	})
}
