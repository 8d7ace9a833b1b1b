package placement

import (
	"testing"

	"causeway/internal/cluster"
)

const nextLevel = cluster.NewestLevel + 1

func (f *fixture) restartOn(id cluster.NodeID, oldest, newest cluster.Level) Command {
	c := f.restart(id)
	c.Join.Release = cluster.Release{Oldest: oldest, Newest: newest}
	return c
}

func TestNoNodeIsAMemberAtALevelThatItLacks(t *testing.T) {
	f := newFixture(t, 2, 2, 2)
	const now = cluster.NewestLevel
	f.refuse(f.restartOn(1, nextLevel, nextLevel+1), "put its last release back")
	for id := range cluster.NodeID(3) {
		f.must(f.restartOn(id+1, now, nextLevel))
	}
	f.must(f.restartOn(4, now, now))
	f.refuse(Command{Level: nextLevel}, f.Name(4))

	f.must(Command{Remove: f.Name(4)})
	before := f.Epoch()
	f.must(Command{Level: nextLevel})
	if d, news := f.Delta(1, before); !news || d.Level != nextLevel {
		t.Errorf("a server is told of level %d (news: %v)", d.Level, news)
	}
	f.refuse(f.restartOn(1, now, now), "install the release that the others run")

	late, err := Decode((&Command{}).EncodeAt(now)) // it was proposed before the raise
	if err != nil {
		t.Fatal(err)
	}
	f.Apply(late)
	if f.Level() != nextLevel || f.Snapshot()[0] != byte(nextLevel) {
		t.Errorf("the level is %d, and the snapshot's %d", f.Level(), f.Snapshot()[0])
	}
}
