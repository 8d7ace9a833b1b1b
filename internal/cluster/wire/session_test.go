package wire

import "testing"

func TestAReadNeedsEverySessionThatItsPrimaryNames(t *testing.T) {
	b, c := Session{Unit: 1, Joined: 1, Count: 1}, Session{Unit: 1, Joined: 1, Count: 2}
	for _, test := range []struct {
		named, followed Sessions
		good            bool
	}{
		{Sessions{b}, Sessions{b}, true},
		{Sessions{b}, Sessions{c, b}, true},
		{Sessions{b, c}, Sessions{c, b}, true},
		{Sessions{b}, Sessions{}, false},
		{Sessions{b, c}, Sessions{b}, false},
		{Sessions{b, c}, Sessions{{}, c}, false},
		{Sessions{b, c}, Sessions{b, b}, false},
	} {
		named, ok := ParseSessions(test.named.Append(nil))
		if !ok || named.Within(&test.followed) != test.good {
			t.Errorf("%+v: parsed as %v, %v", test, named, ok)
		}
	}
	for _, size := range []int{0, SessionSize - 1, SessionSize + 1, 3 * SessionSize} {
		if _, ok := ParseSessions(make([]byte, size)); ok {
			t.Errorf("%d bytes were taken for sessions", size)
		}
	}
}
